package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of a stopped voter's log an entry that halts it, and all that follow.
 *
 * <p>A commit is acknowledged only once its entry has been applied, and each voter refuses if it
 * may have applied this one. The voters need not compare notes. To the {@link RestartRules}, one
 * that has dropped the entry is an old disk, which gets it back from any that has not. So the entry
 * goes only if every voter that held it has shown that it never applied it.
 */
public final class SetAside implements Closeable {
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final RaftDisk disk;

  /** Reads the folder, and checks its checkpoint by loading it into the machine. */
  public SetAside(DataFolder folder, StateMachine machine) throws IOException {
    disk = new RaftDisk(folder, machine, failure::set);
  }

  /**
   * The highest index that this voter may have applied.
   *
   * @throws IOException if it can't prove any
   */
  public long appliedIndex() throws IOException {
    if (disk.damage() != null) {
      throw new IOException(disk.damage() + ", so this voter can't prove what it has applied");
    }
    if (disk.appliedMark().index() == AppliedMark.UNKNOWN) {
      throw new IOException(
          disk.folder().path()
              + " can't prove what it has applied: it is not a voter's, or its machine lost power"
              + " while it ran, or an older release wrote it");
    }
    return Math.max(disk.appliedMark().index(), disk.checkpointPosition().index());
  }

  public long lastIndex() {
    return disk.position().index();
  }

  /** The state machine's entry at this index, or null if the log holds none there. */
  public @Nullable ByteBuffer entry(long index) throws IOException {
    LogEntry entry = disk.log().read(index);
    return entry == null || LogRecord.isConfiguration(entry) || ControlEntry.is(entry.getData())
        ? null
        : entry.getData().slice();
  }

  /**
   * Ends the log before this index.
   *
   * @return the file that now holds the entry, or null if the log did not reach it
   * @throws IOException if this voter may have applied the entry
   */
  public @Nullable Path dropFrom(long index) throws IOException {
    long applied = appliedIndex();
    if (index <= applied) {
      throw new IOException(
          ("this voter may have applied the log up to entry %d, so entry %d may hold acknowledged"
                  + " commits, and can't be set aside")
              .formatted(applied, index));
    }
    if (index > lastIndex()) {
      return null;
    }
    ByteBuffer entry = entry(index);
    if (entry == null) {
      throw new IOException(
          "entry " + index + " holds no commits, so it is not what halts a voter");
    }
    Path copy = disk.folder().path().resolve("set-aside-entry-" + index);
    Disk.replace(copy, entry);
    disk.repair();
    if (!disk.log().truncateSuffix(index - 1)) {
      throw new IOException(Objects.requireNonNull(failure.get()).getMessage(), failure.get());
    }
    return copy;
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
