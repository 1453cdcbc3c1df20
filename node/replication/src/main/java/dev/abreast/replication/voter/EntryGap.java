package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.feed.BatchGap;

/**
 * How long commits gather for an entry that is not full. Each entry costs every voter a flush and
 * several threads' wake-ups, and every node a round of its views, however few commits it holds.
 *
 * <p>A leader with crowded cores waits longer, but only while commits keep coming. Writers that
 * each await an answer have soon sent all that they will, and would only be slowed. So a long pause
 * ends the wait, and the more waits have had pauses lately, the more entries go without one.
 */
final class EntryGap {
  static final long LEAST_NANOS = MILLISECONDS.toNanos(1);

  private static final BatchGap GAP = new BatchGap(LEAST_NANOS, MILLISECONDS.toNanos(5));
  private static final int MOST_SHORT_GAPS = 32;

  private long entryNanos;
  private long arrivalNanos;
  private long longestPauseNanos;
  private long gatheredBytes;
  private long gapNanos = LEAST_NANOS;

  /** How many short gaps follow the next long one that has a pause in it. */
  private int backOff;

  private int shortGapsLeft;

  EntryGap(long nowNanos) {
    entryNanos = nowNanos;
    arrivalNanos = nowNanos;
  }

  void onEntry(long nowNanos) {
    longestPauseNanos = Math.max(longestPauseNanos, nowNanos - arrivalNanos);
    if (shortGapsLeft > 0) {
      shortGapsLeft--;
    } else if (gapNanos > LEAST_NANOS && longestPauseNanos > gapNanos / 3) {
      shortGapsLeft = backOff;
      backOff = Math.clamp(2L * backOff, 1, MOST_SHORT_GAPS);
    } else {
      backOff /= 2;
    }
    entryNanos = nowNanos;
    arrivalNanos = nowNanos;
    gatheredBytes = 0;
    longestPauseNanos = 0;
  }

  /**
   * How much longer the commits that have gathered must wait, which may be less than nothing.
   *
   * @param leastNanos a gap that holds in any case, of {@link #LEAST_NANOS} or more
   */
  long waitNanos(long bytes, long leastNanos, double coresInUse, long nowNanos) {
    if (bytes != gatheredBytes) {
      gatheredBytes = bytes;
      longestPauseNanos = Math.max(longestPauseNanos, nowNanos - arrivalNanos);
      arrivalNanos = nowNanos;
    }
    gapNanos = shortGapsLeft > 0 ? LEAST_NANOS : GAP.nanos(coresInUse);
    // Crowded cores make a steady stream uneven, so a pause must be longer there to count.
    long untilPause = arrivalNanos - entryNanos + gapNanos / 2;
    return entryNanos + Math.max(leastNanos, Math.min(gapNanos, untilPause)) - nowNanos;
  }
}
