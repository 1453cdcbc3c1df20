package dev.abreast.replication.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.abreast.graph.Head;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The entries after a voter's checkpoint that it has applied before, up to its {@link Witness}. */
public final class WitnessedLog {
  private final RaftDisk disk;

  private WitnessedLog(RaftDisk disk) {
    this.disk = disk;
  }

  /** Shows them to a machine that holds the disk's checkpoint, if the disk has them all. */
  static void show(RaftDisk disk, StateMachine machine) throws IOException {
    long start = disk.checkpointPosition().index();
    long last = disk.witness().entry().index();
    var log = new WitnessedLog(disk);
    if (log.mayBeAmbiguousUpTo(start, machine)) {
      disk.witness().setAmbiguousIndex(start);
    }
    if (start < last && last <= disk.position().index()) {
      machine.prepareReplay(log);
    }
  }

  private boolean mayBeAmbiguousUpTo(long checkpointIndex, StateMachine machine) {
    // The log is empty if the checkpoint was copied or restored.
    long last = Math.min(checkpointIndex, disk.log().getLastLogIndex());
    try {
      return machine.mayBeAmbiguous(entries(disk.log().getFirstLogIndex(), last));
    } catch (UncheckedIOException _) {
      // This voter doesn't need those entries, so their damage must not stop it.
      return true;
    }
  }

  /** Notes that only the witness tells where they led. A checkpoint then takes their place. */
  public void markAmbiguous() {
    disk.witness().setAmbiguousIndex(disk.witness().entry().index());
  }

  /** Those that are for the state machine. */
  public Stream<ByteBuffer> entries() {
    return entries(disk.checkpointPosition().index() + 1, disk.witness().entry().index());
  }

  private Stream<ByteBuffer> entries(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(this::read)
        .filter(RaftDisk::isForMachine)
        .map(entry -> entry.getData().slice());
  }

  private LogEntry read(long index) {
    try {
      return requireNonNull(disk.log().read(index));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The revision that they led to when they were first applied. */
  public long revision() {
    return disk.witness().revision();
  }

  /** The digest of that revision. */
  public long digest() {
    return disk.witness().digest();
  }

  /** Whether they led here when they were first applied. */
  public boolean ledTo(Head head) {
    return disk.witness().saw(head);
  }

  /** Loads the checkpoint that they follow into an empty machine, if there is one. */
  public void loadStart(StateMachine machine) throws IOException {
    disk.loadCheckpointAgain(machine);
  }
}
