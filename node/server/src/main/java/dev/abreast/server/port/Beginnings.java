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

  /** Whether a long request needs a share at once. The rest of the room is for those that wait. */
  boolean isShort() {
    return totalBytes.get() > limitBytes / 4;
  }

  /** Whether no more may wait. */
  boolean isFull() {
    return totalBytes.get() > limitBytes;
  }
}
