package dev.abreast.bench.measure;

/** The measured part of a run: from the end of the warm-up until the last commit is due. */
public final class Window {
  private volatile long from = Long.MAX_VALUE;
  private volatile long to = Long.MAX_VALUE;

  public void open(long nanos) {
    from = nanos;
  }

  public void close(long nanos) {
    to = Math.max(from, nanos);
  }

  public long from() {
    return from;
  }

  /** {@link Long#MAX_VALUE} until the window closes. */
  public long to() {
    return to;
  }

  public double seconds() {
    return (double) (to - from) / Clock.NANOS_PER_SECOND;
  }

  /** A count per second of the window. */
  public double rate(long count) {
    return to == from ? 0 : Math.round(10 * count / seconds()) / 10.0;
  }

  boolean contains(long nanos) {
    return nanos >= from && nanos <= to;
  }

  /** How much of an interval lies inside. */
  long overlap(long startNanos, long endNanos) {
    long start = Math.max(startNanos, from);
    long end = Math.min(endNanos, to);
    return end > start ? end - start : 0;
  }

  /** The whole milliseconds from the opening to a time, or 0 for an earlier one. */
  int millisAt(long nanos) {
    return nanos < from ? 0 : (int) ((nanos - from) / Clock.NANOS_PER_MILLI);
  }
}
