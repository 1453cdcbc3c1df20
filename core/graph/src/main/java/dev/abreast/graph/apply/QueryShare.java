package dev.abreast.graph.apply;

import dev.abreast.graph.Verdicts;
import dev.abreast.model.Failure;

/**
 * The share of the cluster's time that the long queries of commits get, and each subject's part of
 * it. Any thread may call it.
 */
public final class QueryShare {
  /** What any commit may take. */
  public static final long FREE_STEPS = LogShare.FREE_STEPS;

  static final long MOST_DEBT = 200_000;

  private final LogShare share;
  private final SubjectDebts subjects;

  /** A leader's own, which no other node knows of. */
  public QueryShare() {
    this(new LogShare(new byte[0], MOST_DEBT), new SubjectDebts());
  }

  QueryShare(LogShare share, SubjectDebts subjects) {
    this.share = share;
    this.subjects = subjects;
  }

  /** Lets time pass, for a leader's own. */
  public synchronized void pass(long millis) {
    share.notePause(millis);
    subjects.pay(millis);
  }

  /** Whether a commit of this subject gets only the free steps now. */
  public synchronized boolean isHeldBack(long subject) {
    return share.isUsedUp() || subjects.waitMillis(subject, MOST_DEBT) > 0;
  }

  public void spend(long subject, long steps) {
    if (steps >= FREE_STEPS) {
      synchronized (this) {
        share.spend(steps);
        subjects.spend(subject, steps);
      }
    }
  }

  /** What to answer for an {@code overloaded}: it says how long to wait, and blames no change. */
  public synchronized Failure waiting(Failure overloaded, long subject) {
    return overloaded.message().equals(Verdicts.NEEDED.message())
        ? Verdicts.NEEDED
        : new Failure(overloaded.code(), overloaded.message())
            .retryAfter(Math.max(share.waitMillis(), subjects.waitMillis(subject, MOST_DEBT)));
  }
}
