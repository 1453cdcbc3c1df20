package dev.abreast.replication.raft;

import java.util.function.LongSupplier;

/**
 * A machine's clock, with its jumps ahead taken gradually. Revision time never goes back, so a jump
 * that is soon undone would otherwise freeze it for as long as the jump was wide.
 *
 * <p>It gains a second in each second at first, and that rate doubles every minute. So a jump that
 * lasts 10 s costs about as long, and one of a day, as after a machine was suspended, is made up in
 * ten minutes. A new process believes the clock at once. Any thread may call.
 */
final class SlewedClock {
  /** Steps up to this size are taken at once. */
  private static final long STEP_MILLIS = 1_000;

  private static final double DOUBLING_MILLIS = 60_000;

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;

  /** The time less the monotonic clock, as last believed. */
  private long offsetMillis;

  /** The latest time given so far. A clock that was set back may return there at once. */
  private long latestMillis = Long.MIN_VALUE;

  private boolean isAhead;
  private long aheadSinceMillis;

  SlewedClock(LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
    offsetMillis = wallMillis.getAsLong() - monotonicMillis.getAsLong();
  }

  synchronized long millis() {
    long wall = wallMillis.getAsLong();
    long now = monotonicMillis.getAsLong();
    if (!isAhead) {
      aheadSinceMillis = now;
      offsetMillis = Math.max(now + offsetMillis, latestMillis) - now;
    }
    double growth = Math.log(2) / DOUBLING_MILLIS;
    double gain = isAhead ? Math.expm1(growth * (now - aheadSinceMillis)) / growth : 0;
    long expected = now + offsetMillis;
    isAhead = wall - expected > STEP_MILLIS + gain;
    if (!isAhead) {
      offsetMillis = wall - now;
    }
    long time = isAhead ? expected + (long) gain : wall;
    latestMillis = Math.max(latestMillis, time);
    return time;
  }
}
