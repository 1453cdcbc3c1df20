package dev.abreast.replication.feed;

import dev.abreast.graph.Head;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Progress;
import java.util.Collections;
import java.util.List;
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
 *
 * <p>That point is a place in the log, and not only a revision. Otherwise a follower that has yet
 * to apply an entry would seem to agree with a leader that has wrongly refused it.
 */
final class HistoryVote {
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
   * @param index the head holds the log at least up to here
   */
  record Testimony(Address voter, Head head, long index) {}

  private final Address self;
  private final BlockRing ring;
  private boolean inDoubt;

  /** How far a follower must have come for its agreement to count. No dissent lies past it. */
  private @Nullable Progress disputed;

  HistoryVote(Address self, BlockRing ring, boolean inDoubt) {
    this.self = self;
    this.ring = ring;
    this.inDoubt = inDoubt;
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  /**
   * Weighs what was said before the request that a majority has just confirmed.
   *
   * @param own how far the leader has come by now
   */
  Verdict judge(List<Testimony> heard, List<Address> voters, Progress own) {
    List<Testimony> jurors = heard.stream().filter(t -> voters.contains(t.voter())).toList();
    List<Testimony> dissent = jurors.stream().filter(t -> contradicts(t, own)).toList();
    if (!inDoubt && dissent.isEmpty()) {
      return Verdict.UPHELD;
    }
    Progress point = disputedPoint(dissent, own);

    int majority = voters.size() / 2 + 1;
    long agreeing = jurors.stream().filter(t -> !dissent.contains(t) && agrees(t, point)).count();
    inDoubt = agreeing + (voters.contains(self) ? 1 : 0) < majority;
    if (!inDoubt) {
      return Verdict.UPHELD;
    }
    List<Head> heads = dissent.stream().map(Testimony::head).toList();
    if (heads.stream().anyMatch(head -> Collections.frequency(heads, head) >= majority)) {
      return Verdict.OUTVOTED;
    }
    return dissent.isEmpty() ? Verdict.UNPROVEN : Verdict.HUNG;
  }

  /**
   * Whether the follower is known to hold what the leader's history does not, or to have made fewer
   * revisions of the same log.
   */
  boolean contradicts(Testimony testimony, Progress own) {
    Head head = testimony.head();
    return (ring.reaches(head.revision()) && !ring.passesThrough(head))
        || (testimony.index() >= own.index() && head.revision() < own.revision());
  }

  private Progress disputedPoint(List<Testimony> dissent, Progress own) {
    Progress before = disputed;
    if (before != null && dissent.stream().noneMatch(t -> isPast(t, before))) {
      return before;
    }
    disputed = own;
    return own;
  }

  private static boolean isPast(Testimony testimony, Progress point) {
    return testimony.index() > point.index() || testimony.head().revision() > point.revision();
  }

  private boolean agrees(Testimony testimony, Progress point) {
    long revision = testimony.head().revision();
    return testimony.index() >= point.index()
        && revision >= point.revision()
        && ring.reaches(revision);
  }
}
