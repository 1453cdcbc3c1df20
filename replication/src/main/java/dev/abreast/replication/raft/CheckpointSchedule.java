package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Says when a checkpoint is due: when the log since the last one is as large as that checkpoint,
 * which bounds both the disk used and the bytes written, or would take too long to apply again
 * after a restart. Any thread may call it.
 */
final class CheckpointSchedule {
  private static final long REPLAY_NANOS = SECONDS.toNanos(10);
  private static final long RETRY_NANOS = SECONDS.toNanos(10);

  /**
   * While a voter fetches the checkpoint, the log that it will need next may grow this much more.
   */
  private static final int PATIENCE = 4;

  private final long leastLogBytes;

  /** Differs between voters, so that a majority's disks are seldom busy at once. */
  private final double stagger = ThreadLocalRandom.current().nextDouble(1, 1.3);

  private long checkpointBytes;
  private long logBytes;
  private long applyNanos;
  private long notBeforeNanos = System.nanoTime();
  private boolean writing;
  private long written;

  CheckpointSchedule(long leastLogBytes) {
    this.leastLogBytes = leastLogBytes;
  }

  synchronized void onApplied(int entryBytes, long nanos) {
    logBytes += LogRecord.HEADER_BYTES + entryBytes;
    applyNanos += nanos;
  }

  /** The log so far is covered by a checkpoint, just loaded or about to be written. */
  synchronized void onCut() {
    logBytes = 0;
    applyNanos = 0;
  }

  synchronized void onCheckpoint(long bytes) {
    checkpointBytes = bytes;
  }

  /** Whether to begin one now. After true, {@link #end} must follow. */
  synchronized boolean begin(boolean urgent, boolean beingFetched) {
    double due =
        Math.max(
            (double) logBytes / Math.max(leastLogBytes, checkpointBytes),
            (double) applyNanos / REPLAY_NANOS);
    boolean wanted = urgent || due >= stagger * (beingFetched ? PATIENCE : 1);
    if (writing || !wanted || System.nanoTime() - notBeforeNanos < 0) {
      return false;
    }
    writing = true;
    return true;
  }

  synchronized void end(boolean succeeded) {
    writing = false;
    if (succeeded) {
      written++;
    } else {
      applyNanos = PATIENCE * REPLAY_NANOS;
      notBeforeNanos = System.nanoTime() + RETRY_NANOS;
    }
  }

  synchronized long written() {
    return written;
  }
}
