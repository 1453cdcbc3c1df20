package dev.abreast.server.port;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a node's connections hold of long requests that have no share of the {@link
 * MessageMemory}. Each holds little, but there may be many thousands. Safe for any thread.
 */
final class Beginnings {
  private final long limitBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  Beginnings(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void add(long bytes) {
    totalBytes.addAndGet(bytes);
  }

  /**
   * Whether a long request needs a share at once. Slow ones do first, so that they leave room for
   * those that soon give it back. The last quarter is for those that wait.
   */
  boolean isShort(boolean forSlowRequest) {
    return totalBytes.get() > (forSlowRequest ? limitBytes / 2 : limitBytes / 4 * 3);
  }

  /** Whether a slow request of any size may go on with no share, and add so much. */
  boolean isAmple(long moreBytes) {
    return totalBytes.get() + moreBytes <= limitBytes / 4;
  }

  /** Whether no more may wait. */
  boolean isFull() {
    return totalBytes.get() > limitBytes;
  }
}
