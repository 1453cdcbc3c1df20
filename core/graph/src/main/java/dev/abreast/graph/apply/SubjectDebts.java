package dev.abreast.graph.apply;

import static dev.abreast.graph.Envelope.NO_SUBJECT;
import static dev.abreast.graph.apply.LogShare.STEPS_PER_MILLI;

import dev.abreast.graph.memory.Bytes;

/**
 * What each console's subject owes of one {@link LogShare}. While others want that time too, the
 * subjects together pay off less than the log does, so the log's own debt drains.
 */
final class SubjectDebts {
  /**
   * Time is split into this many parts for each subject in debt. While it is contested, there is
   * one more, which they all leave.
   */
  private static final int PARTS_OF_TIME = 3;

  /**
   * For how long it is contested, once a long commit has come while another subject was in debt.
   */
  private static final long CONTEST_MILLIS = 60_000;

  private final SubjectTally debts = new SubjectTally();
  private long contestLeftMillis;

  void read(Bytes in) {
    contestLeftMillis = in.readLong();
    debts.read(in);
  }

  void write(Bytes out) {
    debts.write(out.writeLong(contestLeftMillis));
  }

  void pay(long passedMillis) {
    contestLeftMillis = Math.max(0, contestLeftMillis - passedMillis);
    for (long steps = passedMillis * STEPS_PER_MILLI; debts.size() > 0; ) {
      long each = Math.min(steps * PARTS_OF_TIME / parts(), debts.smallest());
      if (each == 0) {
        return;
      }
      steps -= each * parts() / PARTS_OF_TIME;
      debts.takeFromEach(each);
    }
  }

  private long parts() {
    return (long) PARTS_OF_TIME * debts.size() + (contestLeftMillis > 0 ? 1 : 0);
  }

  /** A commit that was held back stops at exactly the free steps, and counts as long too. */
  void spend(long subject, long steps) {
    if (steps < LogShare.FREE_STEPS) {
      return;
    }
    if (debts.size() > (debts.of(subject) > 0 ? 1 : 0)) {
      contestLeftMillis = CONTEST_MILLIS;
    }
    if (subject != NO_SUBJECT) {
      debts.add(subject, steps - LogShare.FREE_STEPS);
    }
  }

  long largestBesides(long subject) {
    return debts.largestBesides(subject);
  }

  /** Until its debt is down to {@code mostDebt}, or 0 if it is. */
  long waitMillis(long subject, long mostDebt) {
    long excess = Math.max(0, debts.of(subject) - mostDebt);
    return Math.ceilDiv(excess * parts(), PARTS_OF_TIME * STEPS_PER_MILLI);
  }
}
