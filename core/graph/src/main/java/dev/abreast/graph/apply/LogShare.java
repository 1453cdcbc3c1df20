package dev.abreast.graph.apply;

import dev.abreast.graph.memory.Bytes;

/**
 * Keeps one kind of work to a share of the log's time, so that a flood of it can't hold up other
 * commits. Steps past a small allowance are a debt, which the log's own clock pays off. While it is
 * high, a commit gets only the allowance.
 */
final class LogShare {
  /** What any commit may take. It costs about as much as a hundred plain changes. */
  static final long FREE_STEPS = 2000;

  static final long STEPS_PER_MILLI = 1000;

  private final long mostDebt;

  private long debt;
  private long ageMillis;

  LogShare(byte[] saved, long mostDebt) {
    this.mostDebt = mostDebt;
    if (saved.length > 0) {
      Bytes in = new Bytes(0).wrap(saved);
      debt = in.readLong();
      ageMillis = in.readLong();
    }
  }

  /** Empty while nothing is owed, as then the time doesn't matter. */
  byte[] encode() {
    return debt == 0 ? new byte[0] : new Bytes().writeLong(debt).writeLong(ageMillis).toArray();
  }

  /** Lets time pass, on the clock of the {@link RetryTable}. */
  void age(long nowMillis) {
    pay(nowMillis - ageMillis);
    ageMillis = nowMillis;
  }

  /** Lets time pass which that clock has left out. */
  void notePause(long millis) {
    pay(millis);
  }

  private void pay(long millis) {
    debt = Math.max(0, debt - Math.clamp(millis, 0, debt) * STEPS_PER_MILLI);
  }

  boolean isUsedUp() {
    return isUsedUpWithout(0);
  }

  /** The same, if a part of the debt didn't count. */
  boolean isUsedUpWithout(long part) {
    return debt - part > mostDebt;
  }

  void spend(long steps) {
    debt += Math.max(0, steps - FREE_STEPS);
  }

  /** Until a long commit may run again. */
  long waitMillis() {
    return waitMillisWithout(0);
  }

  long waitMillisWithout(long part) {
    return 1 + Math.max(0, debt - part - mostDebt) / STEPS_PER_MILLI;
  }
}
