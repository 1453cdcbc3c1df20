package dev.abreast.replication.feed;

import dev.abreast.graph.Block;
import dev.abreast.model.Failure;
import dev.abreast.replication.feed.Message.Attach;
import dev.abreast.replication.feed.Message.ChangeVoter;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Progress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The feed on a voter: the root of a tree. Its blocks come from Raft, which also names the leader.
 */
public final class VoterFeed extends Feed {
  private final Consensus consensus;

  /**
   * A new one for each spell as the leader, so that one spell's commits settle before the next's.
   */
  private volatile @Nullable Leadership leadership;

  private final RateLimitedAction lookout;
  private long nextDialNanos;
  private long servedNanos;
  private long logIndex;

  public VoterFeed(
      Environment environment, FeedHost host, FeedOptions options, Consensus consensus) {
    super(environment, host, options);
    this.consensus = consensus;
    lookout = new RateLimitedAction(environment, this::lookForForeignVoters);
    nextDialNanos = environment.nanoTime();
  }

  /** The graph has applied this block. */
  public void onBlock(Block block) {
    ring.add(block);
    downstream.onBlocks();
    checkProgress();
    Leadership spell = leadership;
    if (spell != null) {
      spell.onBlocks();
    }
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
    if (gate != null) {
      return gate;
    }
    String symptom = super.waitingFor();
    Leadership spell = leadership;
    String doubt = spell == null ? null : spell.doubt();
    return symptom != null && doubt != null ? doubt : symptom;
  }

  @Override
  @Nullable Address leader() {
    return consensus.leader();
  }

  @Override
  void changeOwnVoters(ChangeVoter change, Consumer<@Nullable Failure> answer) {
    consensus.changeVoter(change.voter(), change.votes(), answer);
  }

  @Override
  List<Address> votersWithoutLeader() {
    return consensus.leader() == null ? consensus.loggedVoters() : List.of();
  }

  @Override
  boolean servesFollower(Address voter) {
    Leadership spell = leadership;
    return role() == Role.LEADER && spell != null && spell.knows(voter);
  }

  @Override
  boolean isLeaderBusy() {
    Leadership spell = leadership;
    return spell == null ? super.isLeaderBusy() : spell.isBusy();
  }

  @Override
  void onTick() {
    super.onTick();
    Leadership spell = leadership;
    if (spell != null) {
      spell.onTick();
    }
    Parent parent = parent();
    if (parent == null || parent.place().usable()) {
      servedNanos = environment.nanoTime();
    } else if (environment.nanoTime() - servedNanos >= Timing.LOST) {
      // The leader's name may have led to another voter, and a new link looks it up again.
      parent.connection().close("it does not lead");
    }
    if (verified()
        && freshness.silenceNanos() >= Timing.BEHIND
        && lookout.nanosSinceRun() >= Timing.SILENT) {
      lookout.runNow();
    }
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
  long logIndex() {
    Progress applied = consensus.progress();
    if (applied.revision() <= ring.head().revision()) {
      logIndex = applied.index();
    }
    return logIndex;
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
      if (leadership == null) {
        leadership = new Leadership(this, consensus);
      }
      return leadership;
    }
    Leadership ended = leadership;
    if (ended != null) {
      ended.end();
      drain(ended);
      leadership = null;
    }
    if (parent == null && leader != null && environment.nanoTime() - nextDialNanos >= 0) {
      nextDialNanos = environment.nanoTime() + Timing.TICK / 2;
      Connection connection = Connection.dial(environment, leader);
      servedNanos = environment.nanoTime();
      setParent(new Parent(this, leader, connection));
      connection.send(new Attach(options.self()));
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

  /** Raft finds no leader, which may be because another cluster has the other voters' addresses. */
  private void lookForForeignVoters() {
    for (Address voter : voters()) {
      if (!voter.equals(options.self())) {
        Connection probe = Connection.dial(environment, voter);
        probe.handWith(
            new Connection.Handler() {
              @Override
              public void onMessage(Message message) {}

              @Override
              public void onClose(String reason) {
                if (probe.isForeign()) {
                  onForeignNode(voter, reason);
                }
              }
            });
        environment.schedule(Timing.BEHIND, () -> probe.close("it has been looked at"));
      }
    }
  }
}
