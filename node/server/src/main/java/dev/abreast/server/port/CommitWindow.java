package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds one connection's open commits, and decides whether further ones wait or are refused.
 *
 * <p>They normally wait unread, which slows a loader down to the cluster's speed. But a surge
 * doesn't slow down. Its commits would wait for ever longer, and the leader, which sees only those
 * in the window, would refuse none. A pong queues behind them, so pongs tell how long they wait and
 * how fast they were sent. Once a surge's queue stands, a commit that finds the window full is
 * refused. A backlog at the usual rate is left to drain, which refusals would only slow down.
 *
 * <p>The connection's socket thread owns it.
 */
final class CommitWindow {
  private static final int SIZE = 8192;

  /**
   * A commit with queries counts as this many. A leader works on no more of them at once, so the
   * rest would only lengthen its queue, until a burst of one writer's got everyone refused.
   */
  static final int WEIGHT_OF_QUERIES = SIZE / 2048;

  /** The client's rate is measured over at least this much of its own time. */
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(1000);

  /** A client has a usual rate once it has sent two windows, over this long, with room for all. */
  private static final long LEAST_CALM_NANOS = MILLISECONDS.toNanos(2000);

  private static final long MOST_CALM_NANOS = MILLISECONDS.toNanos(30_000);
  private static final double SURGE = 1.4;
  private static final long LATE_NANOS = MILLISECONDS.toNanos(500);

  /** A queue that is late for less is a burst. */
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(2000);

  /** Commits wait again after so long with no refusal. */
  private static final long UNNEEDED_NANOS = MILLISECONDS.toNanos(2000);

  private int open;

  /**
   * Of the sample that is being taken. It began with a ping that was sent then, and took so long.
   */
  private long sampleWeight;

  private long sampleStartNanos;
  private long sampleDelayNanos;
  private boolean sampleWasFull;

  /** The sums of the recent samples in which no commit waited. */
  private long calmWeight;

  private long calmNanos;
  private boolean isSurging;
  private boolean isLate;
  private long lateSinceNanos;
  private boolean isShedding;
  private long neededNanos;

  CommitWindow(long nowNanos) {
    sampleStartNanos = nowNanos;
  }

  boolean isEmpty() {
    return open == 0;
  }

  boolean isFull() {
    return open >= SIZE;
  }

  void add(int weight) {
    open += weight;
    sampleWeight += weight;
    sampleWasFull |= isFull();
  }

  void remove(int weight) {
    open -= weight;
  }

  /** Whether commits that find it full are refused. */
  boolean sheds(long nowNanos) {
    isShedding &= nowNanos - neededNanos < UNNEEDED_NANOS;
    return isShedding;
  }

  void onRefused(int weight, long nowNanos) {
    sampleWeight += weight;
    sampleWasFull = true;
    neededNanos = nowNanos;
  }

  /**
   * Only a ping that was sent after the first late pong can show a standing queue. So a burst that
   * was sent all at once never does, however long it takes.
   */
  void onPong(long delayNanos, long nowNanos) {
    long sentNanos = nowNanos - delayNanos;
    if (sentNanos - sampleStartNanos >= SAMPLE_NANOS) {
      endSample(sentNanos, delayNanos);
    }
    lateSinceNanos = isLate ? lateSinceNanos : nowNanos;
    isLate = delayNanos >= LATE_NANOS;
    if (isSurging && isLate && nowNanos - lateSinceNanos >= Math.max(delayNanos, STANDING_NANOS)) {
      isShedding = true;
      neededNanos = nowNanos;
    }
  }

  private void endSample(long sentNanos, long delayNanos) {
    long nanos = sentNanos - sampleStartNanos;
    boolean hasUsualRate = calmWeight >= 2 * SIZE && calmNanos >= LEAST_CALM_NANOS;
    boolean isFaster =
        hasUsualRate && (double) sampleWeight / nanos > SURGE * calmWeight / calmNanos;
    if (!sampleWasFull && delayNanos < LATE_NANOS) {
      isSurging &= isFaster;
      learn(nanos);
    } else if (isFaster && delayNanos > sampleDelayNanos) {
      // A client that catches up is faster too, but its wait doesn't grow.
      isSurging = true;
    }
    sampleWeight = 0;
    sampleStartNanos = sentNanos;
    sampleDelayNanos = delayNanos;
    sampleWasFull = isFull();
  }

  /** A sample that spans a pause says nothing of the client's pace. */
  private void learn(long nanos) {
    if (nanos < 2 * SAMPLE_NANOS) {
      calmWeight += sampleWeight;
      calmNanos += nanos;
    }
    if (calmNanos > MOST_CALM_NANOS) {
      calmWeight /= 2;
      calmNanos /= 2;
    }
  }
}
