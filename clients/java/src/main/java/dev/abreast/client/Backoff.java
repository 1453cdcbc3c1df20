package dev.abreast.client;

import java.util.random.RandomGenerator;

/** Waits that double with each failure, drawn at random so that clients do not act in step. */
record Backoff(long firstMillis, long mostMillis) {
  static final Backoff RECONNECT = new Backoff(50, 2000);

  /** Short, so that writes resume soon after an election. */
  static final Backoff RETRY = new Backoff(25, 400);

  /** The wait after {@code earlierFailures} failures in a row and one more. */
  long delayMillis(int earlierFailures, RandomGenerator random) {
    return 1 + random.nextLong(Math.min(mostMillis, firstMillis << Math.min(earlierFailures, 20)));
  }
}
