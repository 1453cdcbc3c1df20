package dev.abreast.replication.feed;

import dev.abreast.graph.Block;
import dev.abreast.replication.feed.Message.Attach;
import dev.abreast.replication.peer.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feed on a voter: the root of a tree. Its blocks come from Raft, which also names the leader.
 */
public final class VoterFeed extends Feed {
  private final Consensus consensus;

  /**
   * A new one for each spell as the leader, so that one spell's commits settle before the next's.
   */
  private @Nullable Upstream ownRaft;

  private long nextDialNanos;

  public VoterFeed(Environment environment, Host host, FeedOptions options, Consensus consensus) {
    super(environment, host, options);
    this.consensus = consensus;
    nextDialNanos = environment.nanoTime();
  }

  /** The graph has applied this block. */
  public void onBlock(Block block) {
    ring.add(block);
    downstream.onBlocks();
    freshness.checkApplied();
  }

  /** The leader may have changed. */
  public void onConsensusChange() {
    nextDialNanos = environment.nanoTime();
    review();
  }

  @Override
  public Role role() {
    return options.self().equals(consensus.leader()) ? Role.LEADER : Role.FOLLOWER;
  }

  @Override
  public List<Address> voters() {
    return consensus.voters();
  }

  @Override
  public @Nullable String waitingFor() {
    String gate = consensus.waitingFor();
    return gate != null ? gate : super.waitingFor();
  }

  @Override
  int depth() {
    return 0;
  }

  @Override
  int fanOut() {
    return options.voterFanOut();
  }

  @Override
  long inflowGapNanos() {
    return 0;
  }

  @Override
  List<Address> path() {
    return List.of(options.self());
  }

  @Override
  boolean isRooted() {
    return true;
  }

  @Override
  @Nullable Upstream chooseUpstream() {
    Address leader = consensus.leader();
    Parent parent = parent();
    if (parent != null && leader != null && !leader.equals(parent.address())) {
      setParent(null);
      parent = null;
    }
    if (options.self().equals(leader)) {
      if (ownRaft == null) {
        ownRaft = new OwnRaft();
      }
      return ownRaft;
    }
    if (ownRaft != null) {
      drain(ownRaft);
      ownRaft = null;
    }
    if (parent == null && leader != null && environment.nanoTime() - nextDialNanos >= 0) {
      nextDialNanos = environment.nanoTime() + Timing.TICK / 2;
      Connection connection = Connection.dial(environment, leader);
      setParent(new Parent(this, leader, connection));
      connection.send(new Attach());
    }
    return leader != null && parent != null && parent.isUsable() ? parent : null;
  }

  @Override
  void onBlocks(Parent from, List<Block> blocks) {
    from.connection().close("it sent blocks to a voter");
  }

  @Override
  long unappliedBytes() {
    return 0;
  }

  private final class OwnRaft implements Upstream {
    @Override
    public void forward(long id, List<byte[]> commits) {
      consensus.submit(commits, outcomes -> forwarder.onOutcomes(id, outcomes));
    }

    @Override
    public void confirm(long id, boolean urgent) {
      consensus.confirm(revision -> freshness.onConfirmed(id, revision));
    }
  }
}
