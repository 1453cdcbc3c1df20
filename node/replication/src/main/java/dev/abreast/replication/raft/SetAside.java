package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of a stopped voter's log an entry that halts it, and all that follow.
 *
 * <p>A commit is acknowledged only once its entry has been applied, and each voter refuses if it
 * may have applied this one. One that agrees only leaves a {@link SetAsideMark}. Its log stays
 * whole until its next start, when a {@link SetAsideCheck} finds that every voter has agreed.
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
   * Agrees that the log may end before this index.
   *
   * @param acceptLoss whether to do so with no proof, unless the entry is known to have been
   *     applied
   * @return the file that now holds a copy of the entry, or null if the log does not reach it
   * @throws IOException if this voter may have applied the entry
   */
  public @Nullable Path mark(long index, boolean acceptLoss) throws IOException {
    long applied =
        acceptLoss
            ? Math.max(disk.checkpointPosition().index(), disk.witness().entry().index())
            : appliedIndex();
    if (index <= applied) {
      throw new IOException(
          ("this voter may have applied the log up to entry %d, so entry %d may hold acknowledged"
                  + " commits, and can't be set aside")
              .formatted(applied, index));
    }
    Path copy = null;
    List<Address> voters = List.of();
    if (index <= lastIndex()) {
      ByteBuffer entry = entry(index);
      if (entry == null) {
        throw new IOException(
            "entry " + index + " holds no commits, so it is not what halts a voter");
      }
      copy = disk.folder().path().resolve("set-aside-entry-" + index);
      Disk.replace(copy, entry);
      voters = votersFrom(index);
    }
    disk.appliedMark().dropIfUnknown();
    new SetAsideMark(index, disk.appliedMark().index(), voters).write(disk.folder());
    return copy;
  }

  /**
   * Ends the log before the mark's entry, unless it does already, or the checkpoint is past it.
   *
   * @return false if the entry stays, since the proof that the mark was made on is gone
   */
  boolean dropFrom(SetAsideMark mark) throws IOException {
    if (disk.appliedMark().index() != mark.applied()) {
      return false;
    }
    long index = mark.index();
    if (index > disk.checkpointPosition().index() && index <= lastIndex()) {
      disk.repair();
      if (!disk.log().truncateSuffix(index - 1)) {
        throw new IOException(Objects.requireNonNull(failure.get()).getMessage(), failure.get());
      }
    }
    return true;
  }

  /** The voters at this index, and those that later entries name. */
  private List<Address> votersFrom(long index) throws IOException {
    Set<Address> voters = new LinkedHashSet<>();
    for (long i = lastIndex(); i > disk.checkpointPosition().index(); i--) {
      LogEntry entry = Objects.requireNonNull(disk.log().read(i));
      if (LogRecord.isConfiguration(entry)) {
        voters.addAll(Membership.of(entry).everyone());
        if (i < index) {
          return List.copyOf(voters);
        }
      }
    }
    SnapshotMeta label = Objects.requireNonNull(disk.checkpointLabel());
    voters.addAll(Membership.of(label).everyone());
    return List.copyOf(voters);
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
