package dev.abreast.replication.feed;

import dev.abreast.graph.decide.ConsoleLag;

/**
 * What a node tells the leader's flow control of its consoles. One that stays late in spite of that
 * is slow for other reasons, so it holds back no more commits until it has been prompt again.
 */
final class OwnLag {
  static final long PATIENCE = 15_000 * Timing.MILLISECOND;

  /** So few consoles are not worth refusing everybody's commits. */
  private static final int FEW_GROUPS = 60;

  private long promptNanos;

  OwnLag(long nowNanos) {
    promptNanos = nowNanos;
  }

  ConsoleLag report(long nowNanos, int groups, long lagMillis) {
    long countedMillis = groups < FEW_GROUPS ? 0 : lagMillis;
    if (countedMillis <= ConsoleLag.LATE_MILLIS) {
      promptNanos = nowNanos;
    }
    return ConsoleLag.of(groups, nowNanos - promptNanos < PATIENCE ? countedMillis : 0);
  }
}
