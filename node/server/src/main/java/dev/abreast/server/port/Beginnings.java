package dev.abreast.server.port;

/**
 * What all of a node's connections hold of long requests that have no share of the {@link
 * MessageMemory}. Each holds little, but there may be many thousands. Safe for any thread.
 */
final class Beginnings {
  private final BufferAccount.Allowance allowance;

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

  /** Whether no more may wait. */
  boolean isFull() {
    return allowance.usedBytes() > allowance.limitBytes();
  }
}
