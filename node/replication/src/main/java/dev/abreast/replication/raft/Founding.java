package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.model.ClusterIds;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Checkpoints;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.Forebears;
import dev.abreast.replication.storage.Voucher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new cluster from a stopped node's folder. The folder ends up with a new cluster id, no
 * log, and a checkpoint at {@link LogPosition#FOUNDING}. Unless that names voters, those it is next
 * started with become the cluster's. They get the checkpoint as any voter that is behind would.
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
   * What a replay found.
   *
   * @param leftOut what the folder holds or held, and the machine may lack
   * @param term that of the last entry that the machine holds, or 0 for a replica's checkpoint
   * @param witnessed a revision that the node had reached as a voter, or 0
   * @param isFounding whether the folder starts a cluster, and has logged nothing in it
   * @param isLogMissing whether a voter's checkpoint has no trace of the log that went on from it
   * @param voters how many voters the log names, or 0
   * @param hasVoterFiles whether the node has ever started as a voter
   * @param setAside the index of an entry that was set aside and that the machine holds, or 0
   */
  public record Replayed(
      List<String> leftOut,
      long term,
      long witnessed,
      boolean isFounding,
      boolean isLogMissing,
      int voters,
      boolean hasVoterFiles,
      long setAside) {}

  /** An entry that the operator has set aside has failed again, and left the machine unusable. */
  public static final class HaltedException extends IOException {
    private static final long serialVersionUID = 1;
    private final long index;

    HaltedException(long index, Throwable cause) {
      super("log entry " + index + " can't be applied", cause);
      this.index = index;
    }

    public long index() {
      return index;
    }
  }

  /** The index of the entry that this voter has set aside, or {@code Long.MAX_VALUE}. */
  public static long setAsideIndex(DataFolder folder) throws IOException {
    SetAsideMark mark = SetAsideMark.read(folder);
    return mark == null ? Long.MAX_VALUE : mark.index();
  }

  /**
   * Gives the machine the folder's newest intact checkpoint, and every entry after it that can be
   * read. That includes those which this voter has set aside, since another may have acknowledged
   * them.
   *
   * @param checked whether to throw a {@link ReplayDiffersException} if the entries lead elsewhere
   *     than they did when the voter applied them
   * @param halting the index of a set-aside entry to stop before, or {@code Long.MAX_VALUE}
   */
  public static Replayed replay(
      DataFolder folder, StateMachine machine, boolean checked, long halting, Observer observer)
      throws IOException {
    AtomicReference<@Nullable LogPosition> loaded = new AtomicReference<>();
    DamagedFileException damage =
        folder
            .checkpoints()
            .readNewestIntact(checkpoint -> {
              if (folder.clusterId() == null) {
                folder.reassign(checkpoint.clusterId());
              }
              // Any log here is from before: a voter's time, or an interrupted founding.
              SnapshotMeta label = RaftDisk.labelOf(checkpoint);
              if (label == null || !checkpoint.clusterId().equals(folder.clusterId())) {
                machine.load(checkpoint);
                loaded.set(label == null ? LogPosition.NONE : LogPosition.of(label));
              }
            });
    List<String> leftOut = new ArrayList<>();
    boolean isMadeUpFor = false;
    boolean isLogMissing = false;
    int voters = 0;
    long setAside = 0;
    boolean hasVoterFiles = Files.isDirectory(RaftDisk.filesOf(folder));
    // Opening a voter's files creates them, and the folder may go on as a replica's.
    LogPosition end =
        !hasVoterFiles && folder.checkpoints().isEmpty() ? LogPosition.NONE : loaded.get();
    if (end != null) {
      var _ = observer.onState(true);
    } else {
      long firstDamaged = damage == null ? Long.MAX_VALUE : Checkpoints.numberOf(damage.file());
      try (RaftDisk disk = new RaftDisk(folder, machine, machine::onFatal, firstDamaged)) {
        end = replayLog(disk, machine, checked, halting, observer, leftOut);
        isMadeUpFor = disk.damage() == null && !disk.log().last().equals(LogPosition.NONE);
        isLogMissing = isLogMissing(disk);
        Membership membership = disk.membership();
        voters = membership == null ? 0 : membership.everyone().size();
        long marked = setAsideIndex(folder);
        setAside = marked <= end.index() ? marked : 0;
      }
    }
    if (damage != null && !isMadeUpFor) {
      leftOut.addFirst(String.valueOf(damage.getMessage()));
    }
    try (Witness witness = new Witness(RaftDisk.filesOf(folder))) {
      return new Replayed(
          leftOut,
          end.term(),
          witness.revision(),
          end.equals(LogPosition.FOUNDING),
          isLogMissing,
          voters,
          hasVoterFiles,
          setAside);
    }
  }

  /** Returns how far it got. */
  private static LogPosition replayLog(
      RaftDisk disk,
      StateMachine machine,
      boolean checked,
      long halting,
      Observer observer,
      List<String> leftOut)
      throws IOException {
    if (checked) {
      disk.requireReleasedLog(machine);
    }
    if (disk.witness().entry().index() < setAsideIndex(disk.folder())) {
      WitnessedLog.show(disk, machine);
    }
    long marked = setAsideIndex(disk.folder());
    LogPosition end = disk.checkpointPosition();
    long committed = Math.max(end.index(), disk.witness().entry().index());
    while (observer.onState(end.index() <= committed) && end.index() < disk.position().index()) {
      long i = end.index() + 1;
      if (i == halting) {
        leftOut.add(
            "log entry "
                + i
                + ", which was set aside as one that can't be applied, and all that follow it");
        break;
      }
      LogEntry entry = Objects.requireNonNull(disk.log().read(i));
      end = LogPosition.of(entry);
      if (!LogRecord.isConfiguration(entry) && !ControlEntry.is(entry.getData())) {
        try {
          machine.apply(entry.getData().slice(), null, () -> {}, () -> {});
        } catch (RuntimeException | Error e) {
          if (i < marked) {
            throw e;
          }
          throw new HaltedException(i, e);
        }
        try {
          disk.witness().check(end, machine.head());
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
    return end;
  }

  /** A log may be empty after a checkpoint, but then the vote and the log's end are there. */
  private static boolean isLogMissing(RaftDisk disk) throws IOException {
    LogPosition checkpoint = disk.checkpointPosition();
    if (checkpoint.equals(LogPosition.NONE) || !disk.log().last().equals(LogPosition.NONE)) {
      return false;
    }
    boolean hasRun =
        LogPosition.FOUNDING.isBelow(checkpoint) || disk.vote().term() > checkpoint.term();
    return !disk.vote().isWhole() || (hasRun && LogEnd.read(RaftDisk.filesOf(disk.folder())) == 0);
  }

  /** Makes this state the start of a new cluster, and returns that cluster's id. */
  public static String found(DataFolder folder, Checkpoints.Body state) throws IOException {
    return found(folder, state, List.of());
  }

  /** The same, for a cluster of these voters. */
  public static String found(DataFolder folder, Checkpoints.Body state, List<Address> voters)
      throws IOException {
    String former = folder.clusterId();
    String digits = ControlEntry.newClusterId();
    String clusterId = former == null ? digits : ClusterIds.successor(former, digits);
    if (former == null) {
      // Else a folder that is left half made would take the checkpoint's id, and pass for whole.
      folder.reassign(ControlEntry.newClusterId());
    }
    SnapshotMeta label =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(LogPosition.FOUNDING.term())
            .setLastIncludedIndex(LogPosition.FOUNDING.index())
            .addAllPeers(Peers.texts(voters))
            .build();
    folder.checkpoints().write(clusterId, label.toByteArray(), state);
    // Until the last step the checkpoint's id differs from the folder's, and no voter starts on it.
    Path files = Disk.createFolder(RaftDisk.filesOf(folder));
    for (Path file : Disk.list(files, ".*")) {
      Files.delete(file);
    }
    Voucher.delete(folder);
    Forebears.delete(folder);
    new BlockLog(folder).clear();
    try (VoteFile vote = RaftDisk.openVote(folder)) {
      vote.vote(LogPosition.FOUNDING.term(), "");
      vote.setWhole(true);
    }
    folder.reassign(clusterId);
    return clusterId;
  }
}
