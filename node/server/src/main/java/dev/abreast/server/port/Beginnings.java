package dev.abreast.server.port;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a node's connections hold of long requests that have no share of the {@link
 * MessageMemory}. Each holds little, but there may be many thousands. Safe for any thread.
 */
final class Beginnings {
  private final BufferAccount.Allowance allowance;
  private final AtomicLong heldBackBytes = new AtomicLong();

  Beginnings(BufferAccount.Allowance allowance) {
    this.allowance = allowance;
  }

  void add(long bytes) {
    allowance.add(bytes);
  }

  /**
   * Whether a long request needs a share at once. Slow ones do first, so that they leave room for
   * those that soon give it back. The last quarter is for those that wait.
   */
  boolean isShort(boolean forSlowRequest) {
    long used = allowance.usedBytes();
    return used > allowance.limitBytes() / 4 * 3
        || (forSlowRequest && used > allowance.mostBytes / 2);
  }

  /** Whether a slow request of any size may go on with no share, and add so much. */
  boolean isAmple(long moreBytes) {
    return allowance.usedBytes() + moreBytes
        <= Math.min(allowance.mostBytes / 4, allowance.limitBytes() / 2);
  }

  /** Notes how much of what was added belongs to requests that were stopped at their very start. */
  void addHeldBack(long bytes) {
    heldBackBytes.addAndGet(bytes);
  }

  /**
   * Whether one more request may wait. Other uses may take the room of requests that have already
   * been read, but those that are held back keep their quarter.
   */
  boolean hasPlaceToWait() {
    return !isFull()
        || (allowance.usedBytes() <= allowance.mostBytes
            && heldBackBytes.get() <= allowance.mostBytes / 4);
  }

  boolean isFull() {
    return allowance.usedBytes() > allowance.limitBytes();
  }
}
