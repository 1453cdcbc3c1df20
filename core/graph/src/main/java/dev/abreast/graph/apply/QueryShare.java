package dev.abreast.graph.apply;

import dev.abreast.graph.Envelope;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.Failure;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The share of the cluster's time that the long queries of commits get, and each subject's part of
 * it. On a leader, the free steps that commits take earn as many for those that are a little
 * longer. So these may take half of the time at any load, and are held back only when they would
 * take more. A leader also overlooks the largest debt of another subject, so nobody waits for what
 * one subject has spent. Any thread may call it.
 */
public final class QueryShare {
  /** What any commit may take. */
  public static final long FREE_STEPS = LogShare.FREE_STEPS;

  /** What a worker gives a commit. One that needs more is long, and those run one at a time. */
  public static final int SHORT_STEPS = QueryRun.STEPS_FOR_GUARDS;

  static final long MOST_DEBT = 200_000;

  private static final long MOST_EARNED = 2_000_000;

  private final boolean isLeaders;
  private final AtomicLong earned = new AtomicLong();
  private final LogShare share;
  private final SubjectDebts subjects;

  /** A leader's own, which no other node knows of. */
  public QueryShare() {
    this(new LogShare(new byte[0], MOST_DEBT), new SubjectDebts(), true);
  }

  /** The one that all voters count alike. */
  QueryShare(LogShare share, SubjectDebts subjects) {
    this(share, subjects, false);
  }

  private QueryShare(LogShare share, SubjectDebts subjects, boolean isLeaders) {
    this.isLeaders = isLeaders;
    this.share = share;
    this.subjects = subjects;
  }

  /** One that gives every commit only the free steps. */
  public static QueryShare usedUp() {
    var share = new QueryShare();
    share.spend(Envelope.NO_SUBJECT, 2 * MOST_DEBT);
    return share;
  }

  /** Lets time pass, for a leader's own. */
  public synchronized void pass(long millis) {
    share.notePause(millis);
    subjects.pay(millis);
  }

  /** Whether the long commits of all clients together have had their share for now. */
  public synchronized boolean isUsedUp() {
    return share.isUsedUp();
  }

  /**
   * Whether a commit of this subject gets only the free steps now.
   *
   * @param isShort whether it would get no more than {@link #SHORT_STEPS}
   */
  public boolean isHeldBack(long subject, boolean isShort) {
    boolean isEarned = isShort && earned.get() >= SHORT_STEPS;
    if (isEarned && subject == Envelope.NO_SUBJECT) {
      return false;
    }
    synchronized (this) {
      return (!isEarned && share.isUsedUp() && share.isUsedUpWithout(overlookedFor(subject)))
          || subjects.waitMillis(subject, MOST_DEBT) > 0;
    }
  }

  /** The share is still owed these steps, so in the long run it gives no more. */
  private long overlookedFor(long subject) {
    return isLeaders ? subjects.largestBesides(subject) : 0;
  }

  public void spend(long subject, long steps) {
    if (steps < FREE_STEPS) {
      if (isLeaders && earned.get() < MOST_EARNED) {
        earned.addAndGet(steps);
      }
      return;
    }
    synchronized (this) {
      if (steps <= SHORT_STEPS && earned.get() >= SHORT_STEPS) {
        earned.addAndGet(FREE_STEPS - steps);
      } else {
        share.spend(steps);
      }
      subjects.spend(subject, steps);
    }
  }

  /** What to answer for an {@code overloaded}: it says how long to wait, and blames no change. */
  public synchronized Failure waiting(Failure overloaded, long subject) {
    return overloaded.is(Verdicts.NEEDED)
        ? Verdicts.NEEDED
        : new Failure(overloaded.code(), overloaded.message())
            .retryAfter(
                Math.max(
                    share.waitMillisWithout(overlookedFor(subject)),
                    subjects.waitMillis(subject, MOST_DEBT)));
  }
}
