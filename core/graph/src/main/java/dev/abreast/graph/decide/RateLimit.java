package dev.abreast.graph.decide;

import java.util.HashMap;
import java.util.Map;

/**
 * A token bucket for commits. An origin that has sent little may overdraw it, so a flood from one
 * connection costs the others nothing. A commit takes one token, or more if it is large. One thread
 * at a time may use it.
 */
final class RateLimit {
  private static final int BYTES_A_TOKEN = 1024;

  /** The bucket holds this much of a second's tokens, and may be overdrawn by twice as many. */
  private static final double BURST_SECONDS = 0.2;

  /** However large they are. A loader that waits for each answer seldom sends more. */
  private static final int LEAST_COMMITS_A_SECOND = 50;

  private static final long WINDOW_MILLIS = 1000;
  private static final int MOST_ORIGINS = 10_000;

  /** The tokens that each origin has taken in this window. */
  private final Map<Long, Long> taken = new HashMap<>();

  private double rate = FlowControl.NO_LIMIT;
  private double tokens;
  private long filledMillis;
  private long windowStartMillis;
  private int originsInLastWindow;

  static long tokensFor(byte[] commit) {
    return Math.max(1, commit.length / BYTES_A_TOKEN);
  }

  /** Tokens a second. */
  double rate() {
    return rate;
  }

  void setRate(double next, long nowMillis) {
    if (next == FlowControl.NO_LIMIT) {
      taken.clear();
    } else if (rate == FlowControl.NO_LIMIT) {
      tokens = BURST_SECONDS * next;
      filledMillis = nowMillis;
    } else {
      fill(nowMillis);
    }
    rate = next;
  }

  boolean admits(long origin, long nowMillis) {
    if (rate == FlowControl.NO_LIMIT) {
      return true;
    }
    fill(nowMillis);
    double halfShare = rate / 2 / Math.max(1, Math.max(originsInLastWindow, taken.size()));
    boolean isModest = taken.getOrDefault(origin, 0L) < halfShare;
    return tokens > (isModest ? -2 * BURST_SECONDS * rate : 0);
  }

  /** A commit's cost has a ceiling, so that a huge one shuts nobody out. */
  void take(long origin, long count) {
    if (rate != FlowControl.NO_LIMIT) {
      tokens -= Math.min((double) count, rate / LEAST_COMMITS_A_SECOND);
      if (taken.size() < MOST_ORIGINS || taken.containsKey(origin)) {
        taken.merge(origin, count, Long::sum);
      }
    }
  }

  private void fill(long nowMillis) {
    long millis = Math.max(0, nowMillis - filledMillis);
    tokens = Math.min(BURST_SECONDS * rate, tokens + rate * millis / 1000);
    filledMillis += millis;
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      windowStartMillis = nowMillis;
      originsInLastWindow = taken.size();
      taken.clear();
    }
  }
}
