package dev.abreast.replication.feed;

import dev.abreast.graph.decide.ConsoleLag;

/**
 * What a node tells the leader's flow control of its consoles. One that stays late in spite of that
 * is slow for other reasons, so it holds back no more commits until it has been prompt again.
 */
final class OwnLag {
  static final long PATIENCE = 15_000 * Timing.MILLISECOND;

  private long promptNanos;

  OwnLag(long nowNanos) {
    promptNanos = nowNanos;
  }

  ConsoleLag report(long nowNanos, int groups, long lagMillis) {
    if (groups == 0 || lagMillis <= ConsoleLag.LATE_MILLIS) {
      promptNanos = nowNanos;
    }
    return ConsoleLag.of(groups, nowNanos - promptNanos < PATIENCE ? lagMillis : 0);
  }
}
