package dev.abreast.replication.feed;

import dev.abreast.graph.Head;
import dev.abreast.replication.peer.Address;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one spell of a leader, whose history is the cluster's. Raft compares only logs, so
 * it would let a voter lead whose graph has gone wrong.
 *
 * <p>Each follower says where its history ends whenever it asks for the leader's revision. The
 * leader is in doubt from the first that contradicts it until a majority of the voters, itself
 * included, agrees with it past that point. A leader that has not been compared with another since
 * it loaded its graph begins in doubt. In doubt it takes no commits, so all followers come to rest
 * at the end of one log, where their heads can be compared with each other too.
 */
final class HistoryVote {
  private static final long AT_FIRST_HEARING = -1;

  enum Verdict {
    /** A majority shares the leader's history, so whoever contradicts it is wrong. */
    UPHELD,
    /** Too few have shown the leader's history to be theirs, and none contradicts it. */
    UNPROVEN,
    /** Some contradict the leader, and neither side has a majority. */
    HUNG,
    /** A majority shares another history. */
    OUTVOTED
  }

  /**
   * Where a follower's history ended when it last said so.
   *
   * @param head null from a follower of 0.2.0, which can't say, and is taken to agree unless
   *     another dissents
   */
  record Testimony(@Nullable Address voter, @Nullable Head head) {}

  private final Address self;
  private final BlockRing ring;
  private boolean inDoubt;

  /** While in doubt, the revision that a follower must have reached for its agreement to count. */
  private long disputedRevision = AT_FIRST_HEARING;

  HistoryVote(Address self, BlockRing ring, boolean inDoubt) {
    this.self = self;
    this.ring = ring;
    this.inDoubt = inDoubt;
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  /** Weighs what was said before the request that a majority has just confirmed. */
  Verdict judge(List<Testimony> heard, List<Address> voters) {
    long own = ring.head().revision();
    List<Testimony> jurors =
        heard.stream().filter(t -> t.voter() == null || voters.contains(t.voter())).toList();
    List<Head> dissent =
        jurors.stream().filter(this::contradicts).map(HistoryVote::headOf).toList();
    if (!inDoubt && dissent.isEmpty()) {
      return Verdict.UPHELD;
    }
    if (!inDoubt) {
      disputedRevision = dissent.stream().mapToLong(Head::revision).max().orElseThrow();
    }
    disputedRevision = disputedRevision == AT_FIRST_HEARING ? own : Math.min(own, disputedRevision);

    int majority = voters.size() / 2 + 1;
    long agreeing =
        jurors.stream()
            .filter(t -> t.head() == null ? dissent.isEmpty() : agrees(headOf(t)))
            .count();
    inDoubt = agreeing + (voters.contains(self) ? 1 : 0) < majority;
    if (!inDoubt) {
      return Verdict.UPHELD;
    }
    if (dissent.stream().anyMatch(head -> Collections.frequency(dissent, head) >= majority)) {
      return Verdict.OUTVOTED;
    }
    return dissent.isEmpty() ? Verdict.UNPROVEN : Verdict.HUNG;
  }

  /** Whether the follower is known to hold what the leader's history does not. */
  boolean contradicts(Testimony testimony) {
    Head head = testimony.head();
    return head != null && ring.reaches(head.revision()) && !ring.passesThrough(head);
  }

  private boolean agrees(Head head) {
    return head.revision() >= disputedRevision
        && ring.reaches(head.revision())
        && ring.passesThrough(head);
  }

  private static Head headOf(Testimony testimony) {
    return Objects.requireNonNull(testimony.head());
  }
}
