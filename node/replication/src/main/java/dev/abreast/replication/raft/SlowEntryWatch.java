package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names an entry that is slow to apply, and makes the proof that {@link SetAside} needs durable
 * meanwhile. An entry that takes all memory ends the process with no chance to do either.
 */
final class SlowEntryWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SlowEntryWatch.class);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /**
   * Below this feature level nothing bounds an entry's memory, and a heap fills within a second.
   */
  private static final int BOUNDED_LEVEL = 3;

  private static final long UNBOUNDED_PATIENCE_NANOS = MILLISECONDS.toNanos(200);

  private final RaftDisk disk;
  private final StateMachine machine;

  /** The entry that is being applied, or 0. */
  private long index;

  private long sinceNanos;
  private boolean isNamed;

  SlowEntryWatch(RaftDisk disk, StateMachine machine) {
    this.disk = disk;
    this.machine = machine;
  }

  synchronized void begin(long entry, long nowNanos) {
    index = entry;
    sinceNanos = nowNanos;
  }

  synchronized void end() {
    if (isNamed) {
      disk.log().keepEndFlushedNoLonger();
    }
    index = 0;
    isNamed = false;
  }

  /** To be called a few times a second, on a thread that may wait for the disk. */
  synchronized void tick() throws IOException {
    long patience = machine.level() < BOUNDED_LEVEL ? UNBOUNDED_PATIENCE_NANOS : PATIENCE_NANOS;
    if (index != 0
        && !isNamed
        && System.nanoTime() - sinceNanos >= patience
        && index > disk.appliedMark().index()) {
      isNamed = true;
      LOG.info(
          "Still applying log entry {}. If it halts every voter, see `abreast set-aside --help`.",
          index);
      disk.sealAppliedMark();
    }
  }
}
