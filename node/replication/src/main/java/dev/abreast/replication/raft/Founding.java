package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.Checkpoints;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new cluster from a stopped node's folder. The folder ends up with a new cluster id, no
 * log, and a checkpoint at {@link LogPosition#FOUNDING} that names no voters: those it is next
 * started with become the cluster's, and get the checkpoint as any voter that is behind would.
 */
public final class Founding {
  private Founding() {}

  /**
   * Gives the machine the folder's checkpoint, and every entry after it that can be read.
   *
   * @param checked whether to throw a {@link ReplayDiffersException} if the entries lead elsewhere
   *     than they did when the voter applied them
   * @return why the end of the log could not be read, or null if all of it could
   */
  public static @Nullable String replay(DataFolder folder, StateMachine machine, boolean checked)
      throws IOException {
    String trouble = folder.path() + " holds no data";
    try (Checkpoint latest = folder.checkpoints().latest()) {
      // Any log here belongs to what went before: a voter's time, or an interrupted founding.
      if (latest != null
          && (RaftDisk.labelOf(latest) == null || !latest.clusterId().equals(folder.clusterId()))) {
        machine.load(latest);
        return null;
      }
    } catch (DamagedFileException e) {
      // An older checkpoint and the log may make up for it.
      trouble = e.getMessage();
    }
    try (RaftDisk disk = new RaftDisk(folder, machine, machine::onFatal)) {
      if (folder.clusterId() == null || disk.position().equals(LogPosition.NONE)) {
        throw new IOException(
            Objects.requireNonNullElse(disk.damage(), trouble)
                + ". Recover from another node's folder, or restore a backup");
      }
      for (long i = disk.checkpointPosition().index() + 1; i <= disk.position().index(); i++) {
        LogEntry entry = Objects.requireNonNull(disk.log().read(i));
        if (!LogRecord.isConfiguration(entry) && !ControlEntry.is(entry.getData())) {
          machine.apply(entry.getData().slice(), null, () -> {}, () -> {});
          if (checked) {
            disk.witness().check(LogPosition.of(entry), machine.head());
          }
        }
      }
      return disk.damage();
    }
  }

  /** Makes this state the start of a new cluster, and returns that cluster's id. */
  public static String found(DataFolder folder, Checkpoints.Body state) throws IOException {
    String clusterId = ControlEntry.newClusterId();
    SnapshotMeta label =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(LogPosition.FOUNDING.term())
            .setLastIncludedIndex(LogPosition.FOUNDING.index())
            .build();
    folder.checkpoints().write(clusterId, label.toByteArray(), state);
    // Until the last step the checkpoint's id differs from the folder's, and no voter starts on it.
    Path files = Disk.createFolder(RaftDisk.filesOf(folder));
    for (Path file : Disk.list(files, ".*")) {
      Files.delete(file);
    }
    try (VoteFile vote = RaftDisk.openVote(folder)) {
      vote.vote(LogPosition.FOUNDING.term(), "");
      vote.setWhole(true);
    }
    folder.reassign(clusterId);
    return clusterId;
  }
}
