package dev.abreast.replication.feed;

import dev.abreast.graph.decide.DiskRoom;
import dev.abreast.replication.feed.HistoryVote.Testimony;
import dev.abreast.replication.feed.Message.Disputed;
import dev.abreast.replication.feed.Message.Outvoted;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Epochs;
import dev.abreast.replication.raft.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One spell as the leader, whose way upstream is its own Raft. It confirms a revision only while
 * its {@link HistoryVote} upholds its history.
 */
final class Leadership implements Upstream {
  static final String DISPUTED =
      "The voters' graphs differ, and no majority of them agrees: start any voter that is down";

  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  /** A request that a majority has confirmed, and what the followers had said before it. */
  private record Hearing(long id, long revision, Map<Child, Testimony> heard) {}

  private final Feed feed;
  private final Consensus consensus;
  private final HistoryVote historyVote;
  private final ServiceCheck service;

  /** Those whose revision has not reached the ring yet. */
  private final ArrayDeque<Hearing> hearings = new ArrayDeque<>();

  private final Set<Address> knownVoters;
  private boolean over;
  private boolean hangs;
  private volatile @Nullable String doubt;

  Leadership(Feed feed, Consensus consensus) {
    this.feed = feed;
    this.consensus = consensus;
    knownVoters = new HashSet<>(consensus.voters());
    historyVote = new HistoryVote(feed.options.self(), feed.ring, !feed.freshness.isCorroborated());
    service = new ServiceCheck(feed.options.self(), feed.environment.nanoTime());
  }

  /** Why it takes no commits, if that may last. Any thread may ask. */
  @Nullable String doubt() {
    return doubt;
  }

  /**
   * Whether a node has been a voter during this spell. One that was just removed may hold the
   * newest epoch. Any other that follows may belong to a later cluster, which has outgrown the disk
   * that this leader was put back to, so it is told nothing and has no say.
   */
  boolean knows(Address node) {
    knownVoters.addAll(consensus.voters());
    return knownVoters.contains(node);
  }

  void end() {
    over = true;
  }

  @Override
  public boolean takesCommits() {
    return !historyVote.isInDoubt();
  }

  @Override
  public void forward(long id, List<byte[]> commits, Runnable gone) {
    gone.run();
    consensus.submit(commits, outcomes -> feed.forwarder.onOutcomes(id, outcomes));
  }

  @Override
  public void confirm(long id, boolean urgent) {
    Map<Child, Testimony> heard = feed.downstream.testimonies();
    consensus.confirm(revision -> {
      hearings.add(new Hearing(id, revision, heard));
      onBlocks();
    });
  }

  /** Whether it is slow to answer only because it applies slow commits. */
  boolean isBusy() {
    return !hangs
        && feed.freshness.unansweredNanos() >= Timing.SILENT
        && consensus.isApplyingAsLeader();
  }

  void onTick() {
    onBlocks();
    consensus.onReports(feed.consoleLag(), diskRoom());
    Progress own = consensus.progress();
    if (service.hasFailed(
        feed.environment.nanoTime(),
        own,
        feed.downstream.testimonies().values(),
        consensus.voters())) {
      LOG.warn(
          "For {} ms, a majority of the voters has been unable to reach this leader, or has been ahead of it, so another will lead. Check its firewall and its disk.",
          ServiceCheck.PATIENCE / Timing.MILLISECOND);
      consensus.resign();
    }
    boolean isStuck =
        Math.min(service.stillNanos(), feed.freshness.unansweredNanos()) >= Timing.LONGEST_ENTRY;
    if (isStuck && isBusy()) {
      LOG.warn("This leader has been applying log entry {} for a minute.", own.index() + 1);
    }
    hangs = isStuck;
  }

  private DiskRoom diskRoom() {
    List<Address> voters = consensus.voters();
    List<DiskRoom> heard = new ArrayList<>(List.of(feed.host.diskRoom()));
    for (Child follower : feed.downstream.testimonies().keySet()) {
      if (voters.contains(follower.address())) {
        heard.add(follower.diskRoom());
      }
    }
    return DiskRoom.ofMajority(heard, voters.size());
  }

  /** The ring may have grown. */
  void onBlocks() {
    while (!over
        && !hearings.isEmpty()
        && hearings.getFirst().revision() <= feed.ring.head().revision()) {
      conclude(hearings.remove());
    }
  }

  private void conclude(Hearing hearing) {
    List<Address> voters = consensus.voters();
    boolean wasInDoubt = historyVote.isInDoubt();
    Progress own = consensus.progress();
    switch (historyVote.judge(List.copyOf(hearing.heard().values()), voters, own)) {
      case UPHELD -> uphold(hearing, voters, own);
      case UNPROVEN -> doubt = "Waiting for a majority of the voters to reach this leader's graph";
      case HUNG -> dispute(hearing);
      case OUTVOTED -> feed.onDiverged("a majority of the voters agrees on another graph", voters);
    }
    if (wasInDoubt != historyVote.isInDoubt()) {
      feed.review();
    }
  }

  private void dispute(Hearing hearing) {
    doubt = DISPUTED;
    // By then, any follower that agrees has had its turn to say so.
    if (feed.freshness.unansweredNanos() >= Timing.BEHIND) {
      feed.freshness.distrust(DISPUTED);
      hearing.heard().keySet().forEach(follower -> follower.connection().send(new Disputed()));
    }
  }

  private void uphold(Hearing hearing, List<Address> voters, Progress own) {
    doubt = null;
    hearing
        .heard()
        .forEach((follower, testimony) -> {
          if (historyVote.contradicts(testimony, own)) {
            // From the old checkpoint it might well decide the same log in the same way.
            consensus.renewCheckpoint();
            follower.connection().send(new Outvoted(voters));
          }
        });
    long heard = Math.max(feed.host.epoch(), feed.downstream.highestEpoch());
    Confirmation answer =
        Confirmation.of(
            feed.ring.head(), Epochs.suiting(heard, voters.size()), consensus.clockMillis());
    feed.freshness.onConfirmed(hearing.id(), answer, voters.size() > 1);
  }
}
