package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Decides for how long a connection that streams commits is left unread, so that each read brings
 * several. A read wakes a socket thread, the feed's thread here and on the leader, and a decider,
 * and that costs more than a commit does. The gap is a small part of what commits take anyway, and
 * a client with only a few open has none. Its connection's socket thread owns it.
 */
final class ReadGap {
  static final int LEAST_OPEN_COMMITS = 32;

  /** The gap is this fraction of the time that the last commit took. */
  static final int PARTS = 8;

  /** A shorter one would gather nothing. */
  static final long LEAST_NANOS = MICROSECONDS.toNanos(400);

  static final long MOST_NANOS = MICROSECONDS.toNanos(2000);

  private int openCommits;
  private long lastCommitNanos;

  void onCommit() {
    openCommits++;
  }

  void onAnswer(long tookNanos) {
    openCommits--;
    lastCommitNanos = tookNanos;
  }

  /** The gap after a read, or 0. */
  long nanos() {
    long nanos = Math.min(lastCommitNanos / PARTS, MOST_NANOS);
    return openCommits >= LEAST_OPEN_COMMITS && nanos >= LEAST_NANOS ? nanos : 0;
  }
}
