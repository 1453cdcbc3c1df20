package dev.abreast.bench.measure;

/**
 * Converts another process's times to this one's, without trusting either machine's wall clock.
 *
 * <p>A message that left at remote time L and arrived at local time T shows that the offset is at
 * most T - L. The least such bound is used, so a latency can be overstated by the quickest one-way
 * trip, and is never understated. Old bounds expire, since the clocks tick at slightly different
 * rates.
 */
public final class RemoteClock {
  private static final long PERIOD_NANOS = Clock.NANOS_PER_SECOND;

  private long periodEnd = Long.MIN_VALUE;
  private long boundNow = Long.MAX_VALUE;
  private long boundBefore = Long.MAX_VALUE;

  public void observe(long sentRemoteNanos, long receivedLocalNanos) {
    if (sentRemoteNanos >= periodEnd) {
      periodEnd = sentRemoteNanos + PERIOD_NANOS;
      boundBefore = boundNow;
      boundNow = Long.MAX_VALUE;
    }
    boundNow = Math.min(boundNow, receivedLocalNanos - sentRemoteNanos);
  }

  /** What to add to a remote time. Needs one observation first. */
  public long offsetNanos() {
    return Math.min(boundNow, boundBefore);
  }
}
