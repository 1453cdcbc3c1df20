package dev.abreast.replication.raft;

import dev.abreast.model.Limits;

/**
 * How much of a node's heap commits may take on their way into the log. Each is held in several
 * copies, so the shares are small. A bound stops more only once it has been reached, so a commit of
 * any size gets through.
 */
public record CommitRoom(long heapBytes) {
  public static final CommitRoom OF_THIS_PROCESS = new CommitRoom(Runtime.getRuntime().maxMemory());

  /** One commit of the largest size leaves room for others. */
  private static final long LEAST_PENDING_BYTES = Limits.REQUEST_BYTES + (4L << 20);

  private static final long MOST_PENDING_BYTES = 64L << 20;

  /** For the commits that wait for their outcomes, whichever node they came from. */
  public long pendingBytes() {
    return Math.clamp(heapBytes / 32, LEAST_PENDING_BYTES, MOST_PENDING_BYTES);
  }

  /**
   * For the commits that wait for a place in the log, and again for the entries that wait to be
   * flushed or applied. The pending commits alone do not fill it, so Raft's own entries find room.
   */
  public long backlogBytes() {
    return pendingBytes() + 2L * Limits.REQUEST_BYTES;
  }

  /** For the entries that a leader has proposed and has yet to apply. */
  public long proposedBytes() {
    return heapBytes / 64;
  }

  /** For a leader's unanswered appends, to all followers together. */
  long appendBytes() {
    return heapBytes / 16;
  }
}
