package dev.abreast.bench.measure;

/**
 * Converts another process's times to this one's, without trusting either machine's wall clock.
 *
 * <p>A message that left at remote time L and arrived at local time T shows that the offset is at
 * most T - L. The least such bound is used, so a latency can be overstated by the quickest one-way
 * trip, and is never understated. An old bound loosens slowly, since the clocks tick at slightly
 * different rates. So messages that queue for seconds shift no time by much.
 */
public final class RemoteClock {
  /** The clocks are taken to differ in rate by less than one part in this many. */
  private static final long DRIFT = 2000;

  private long bound = Long.MAX_VALUE;
  private long boundAtNanos;

  public void observe(long sentRemoteNanos, long receivedLocalNanos) {
    long aged = bound == Long.MAX_VALUE ? bound : bound + (sentRemoteNanos - boundAtNanos) / DRIFT;
    bound = Math.min(aged, receivedLocalNanos - sentRemoteNanos);
    boundAtNanos = sentRemoteNanos;
  }

  /** What to add to a remote time. Needs one observation first. */
  public long offsetNanos() {
    return bound;
  }
}
