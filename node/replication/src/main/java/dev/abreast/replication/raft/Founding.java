package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Checkpoints;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Starts a new cluster from a stopped node's folder. The folder ends up with a new cluster id, no
 * log, and a checkpoint at {@link LogPosition#FOUNDING} that names no voters: those it is next
 * started with become the cluster's, and get the checkpoint as any voter that is behind would.
 */
public final class Founding {
  private Founding() {}

  /** Watches a replay. */
  @FunctionalInterface
  public interface Observer {
    /**
     * Is called after the checkpoint, and after each entry.
     *
     * @param isCommitted whether all that the machine holds is known to have committed
     * @return whether the replay may go on
     */
    boolean onState(boolean isCommitted);
  }

  /**
   * Gives the machine the folder's newest intact checkpoint, and every entry after it that can be
   * read and has not been set aside.
   *
   * @param checked whether to throw a {@link ReplayDiffersException} if the entries lead elsewhere
   *     than they did when the voter applied them
   * @return what the folder holds or held, and the machine may lack
   */
  public static List<String> replay(
      DataFolder folder, StateMachine machine, boolean checked, Observer observer)
      throws IOException {
    AtomicBoolean isLogOutdated = new AtomicBoolean();
    DamagedFileException damage =
        folder
            .checkpoints()
            .readNewestIntact(checkpoint -> {
              if (folder.clusterId() == null) {
                folder.reassign(checkpoint.clusterId());
              }
              // Any log here is from before: a voter's time, or an interrupted founding.
              if (RaftDisk.labelOf(checkpoint) == null
                  || !checkpoint.clusterId().equals(folder.clusterId())) {
                machine.load(checkpoint);
                isLogOutdated.set(true);
              }
            });
    List<String> leftOut = new ArrayList<>();
    boolean isMadeUpFor = false;
    if (isLogOutdated.get()) {
      var _ = observer.onState(true);
    } else {
      long firstDamaged = damage == null ? Long.MAX_VALUE : Checkpoints.numberOf(damage.file());
      try (RaftDisk disk = new RaftDisk(folder, machine, machine::onFatal, firstDamaged)) {
        leftOut.addAll(replayLog(disk, machine, checked, observer));
        isMadeUpFor = disk.damage() == null && !disk.log().last().equals(LogPosition.NONE);
      }
    }
    if (damage != null && !isMadeUpFor) {
      leftOut.addFirst(String.valueOf(damage.getMessage()));
    }
    return leftOut;
  }

  private static List<String> replayLog(
      RaftDisk disk, StateMachine machine, boolean checked, Observer observer) throws IOException {
    SetAsideMark mark = SetAsideMark.read(disk.folder());
    List<String> leftOut = new ArrayList<>();
    long first = disk.checkpointPosition().index() + 1;
    long committed = Math.max(first - 1, disk.witness().entry().index());
    for (long i = first;
        observer.onState(i - 1 <= committed) && i <= disk.position().index();
        i++) {
      if (mark != null && i == mark.index()) {
        leftOut.add("log entry " + i + " was set aside, with all that follow it");
        break;
      }
      LogEntry entry = Objects.requireNonNull(disk.log().read(i));
      if (!LogRecord.isConfiguration(entry) && !ControlEntry.is(entry.getData())) {
        machine.apply(entry.getData().slice(), null, () -> {}, () -> {});
        try {
          disk.witness().check(LogPosition.of(entry), machine.head());
        } catch (ReplayDiffersException e) {
          if (checked) {
            throw e;
          }
          leftOut.add("the log up to entry " + i + " led to other data when the voter applied it");
        }
      }
    }
    String damage = disk.damage();
    if (damage != null) {
      leftOut.add(damage);
    }
    return leftOut;
  }

  /** Makes this state the start of a new cluster, and returns that cluster's id. */
  public static String found(DataFolder folder, Checkpoints.Body state) throws IOException {
    String clusterId = ControlEntry.newClusterId();
    if (folder.clusterId() == null) {
      // Else a folder that is left half made would take the checkpoint's id, and pass for whole.
      folder.reassign(ControlEntry.newClusterId());
    }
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
    new BlockLog(folder).clear();
    try (VoteFile vote = RaftDisk.openVote(folder)) {
      vote.vote(LogPosition.FOUNDING.term(), "");
      vote.setWhole(true);
    }
    folder.reassign(clusterId);
    return clusterId;
  }
}
