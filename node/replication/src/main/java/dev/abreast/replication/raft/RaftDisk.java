package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.Checkpoints;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.KeepReason;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a voter keeps: checkpoint, log and vote. Opening it destroys nothing, since only the
 * other voters can say whether they have what a damaged file held.
 */
final class RaftDisk implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDisk.class);

  private final DataFolder folder;
  private final SegmentLog log;
  private final VoteFile vote;
  private final AppliedMark appliedMark;
  private final Witness witness;
  private final ReplacedVoters replaced = new ReplacedVoters(this);
  private final @Nullable String damage;
  private long firstDamagedCheckpoint;
  private boolean hasReplicasCheckpoint;
  private volatile @Nullable SnapshotMeta checkpoint;
  private volatile boolean repaired;

  /** Reads the folder, and loads its checkpoint into the machine. */
  RaftDisk(DataFolder folder, StateMachine machine, Consumer<Throwable> onFatal)
      throws IOException {
    this(folder, machine, onFatal, Long.MAX_VALUE);
  }

  /** The same, where the checkpoint's files are known to be damaged from this number on. */
  RaftDisk(DataFolder folder, StateMachine machine, Consumer<Throwable> onFatal, long firstDamaged)
      throws IOException {
    this.folder = folder;
    firstDamagedCheckpoint = firstDamaged;
    String checkpointDamage = loadCheckpoint(machine);
    Path files = Disk.createFolder(filesOf(folder));
    LogScan scan = LogScan.of(files, checkpointPosition());
    log = new SegmentLog(files, scan, folder.space()::makeRoomFor, onFatal);
    vote = openVote(folder);
    appliedMark = new AppliedMark(files);
    witness = new Witness(files);
    // The mark is raised first, so a whole witness shows one that has been lowered.
    if (scan.isPastEnd()
        || appliedMark.index() < witness.entry().index()
        || !(appliedMark.isChecked() || witness.isWhole())) {
      appliedMark.distrust();
    }
    if (checkpointDamage != null && scan.damage() == null && !scan.kept().isEmpty()) {
      LOG.warn("{}. The files before it and the log hold all that it did.", checkpointDamage);
      checkpointDamage = null;
    }
    damage = checkpointDamage != null ? checkpointDamage : scan.damage();
  }

  /** Loads the newest checkpoint that is intact, and returns what is wrong with a newer one. */
  private @Nullable String loadCheckpoint(StateMachine machine) throws IOException {
    String found = null;
    while (true) {
      try (Checkpoint newest = folder.checkpoints().newestBelow(firstDamagedCheckpoint)) {
        SnapshotMeta label = newest == null ? null : labelOf(newest);
        hasReplicasCheckpoint = newest != null && label == null;
        if (newest != null && label != null) {
          if (!newest.clusterId().equals(folder.clusterId())) {
            throw new IOException(
                "%s mixes the files of two clusters. If `abreast recover` was cut short, run it again"
                    .formatted(folder.path()));
          }
          machine.load(newest);
          checkpoint = label;
        }
        return found;
      } catch (DamagedFileException e) {
        found = e.getMessage();
        firstDamagedCheckpoint = Checkpoints.numberOf(e.file());
      }
    }
  }

  /** Loads the checkpoint that it began with, if it had one. */
  void loadCheckpointAgain(StateMachine machine) throws IOException {
    String found = loadCheckpoint(machine);
    if (found != null) {
      throw new IOException(found);
    }
  }

  static Path filesOf(DataFolder folder) {
    return filesOf(folder.path());
  }

  static Path filesOf(Path data) {
    return data.resolve("raft");
  }

  static VoteFile openVote(DataFolder folder) throws IOException {
    return new VoteFile(filesOf(folder).resolve("vote"));
  }

  /** Where in the log a checkpoint was cut, or null if it is a replica's. */
  static @Nullable SnapshotMeta labelOf(Checkpoint checkpoint) {
    try {
      return SnapshotMeta.parseFrom(checkpoint.label());
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  DataFolder folder() {
    return folder;
  }

  SegmentLog log() {
    return log;
  }

  AppliedMark appliedMark() {
    return appliedMark;
  }

  Witness witness() {
    return witness;
  }

  ReplacedVoters replaced() {
    return replaced;
  }

  VoteFile vote() {
    return vote;
  }

  /** What was found damaged and has not been dropped yet, or null. */
  @Nullable String damage() {
    return repaired ? null : damage;
  }

  /** False if this voter is known to have lost something that it has not got back yet. */
  boolean isWhole() {
    return damage() == null && vote.isWhole();
  }

  /**
   * Throws if the log holds an entry that the machine would misread. A log that has a {@link
   * Witness} is not searched, since a release has applied it.
   */
  void requireReleasedLog(StateMachine machine) throws IOException {
    if (!witness.entry().equals(LogPosition.NONE)) {
      return;
    }
    for (long i = checkpointPosition().index() + 1; i <= position().index(); i++) {
      LogEntry entry = Objects.requireNonNull(log.read(i));
      if (isForMachine(entry) && machine.isUnreleased(entry.getData().slice())) {
        throw new ReplayDiffersException(i);
      }
    }
  }

  /**
   * The feature level of the last entry, or else of the checkpoint that the machine holds. With
   * neither, it is above all levels.
   */
  int lastLevel(StateMachine machine) throws IOException {
    for (long i = position().index(); i > checkpointPosition().index(); i--) {
      LogEntry entry = Objects.requireNonNull(log.read(i));
      if (isForMachine(entry)) {
        return machine.levelOf(entry.getData());
      }
    }
    return checkpoint == null ? Integer.MAX_VALUE : machine.level();
  }

  static boolean isForMachine(LogEntry entry) {
    return !LogRecord.isConfiguration(entry) && !ControlEntry.is(entry.getData());
  }

  /**
   * Keeps the log if it came from an only voter. That one acknowledged commits by itself, and may
   * have lost them since, so Raft's reasons for cutting a log don't hold for this one.
   */
  void keepLogOfOnlyVoter(Address self) throws IOException {
    Membership members = membership();
    if (members != null && members.everyone().size() == 1 && !members.everyone().contains(self)) {
      folder.kept().keep(KeepReason.JOINING);
    }
  }

  /**
   * Drops what can't be used, having first recorded the loss. What the node got as a replica is
   * kept, since the voters' word covers only their logs.
   */
  void repair() throws IOException {
    vote.setWhole(isWhole());
    if (hasReplicasCheckpoint || folder.kept().wouldMove(KeepReason.RETURN)) {
      folder.kept().keep(checkpoint == null ? KeepReason.PROMOTION : KeepReason.RETURN);
    }
    folder.checkpoints().deleteFrom(checkpoint == null ? 0 : firstDamagedCheckpoint);
    appliedMark.dropIfUnknown();
    log.repair();
    repaired = true;
  }

  /**
   * Makes the proof of what this voter has applied outlast the machine. It may be about to halt.
   */
  void sealAppliedMark() throws IOException {
    appliedMark.seal();
    log.keepEndFlushed();
  }

  /** A newer checkpoint is durable. */
  void onCheckpoint(SnapshotMeta label) {
    checkpoint = label;
  }

  @Nullable SnapshotMeta checkpointLabel() {
    return checkpoint;
  }

  LogPosition checkpointPosition() {
    SnapshotMeta label = checkpoint;
    return label == null ? LogPosition.NONE : LogPosition.of(label);
  }

  /** The end of what is durable. */
  LogPosition position() {
    LogPosition logged = log.last();
    LogPosition saved = checkpointPosition();
    return logged.index() > saved.index() ? logged : saved;
  }

  /** The newest membership on disk, committed or not, or null if there is none. */
  @Nullable Membership membership() {
    LogEntry logged = log.lastConfiguration();
    SnapshotMeta label = checkpoint;
    if (logged != null && logged.getId().getIndex() > checkpointPosition().index()) {
      return Membership.of(logged);
    }
    return label == null || label.getPeersCount() == 0 ? null : Membership.of(label);
  }

  /**
   * The earliest place from which this disk shows that a voter has been the only one, or null if it
   * is not. A checkpoint doesn't tell how long its voters had been so.
   */
  @Nullable LogPosition aloneSince(Address voter) {
    LogPosition since = null;
    for (LogEntry entry : log.configurations().reversed()) {
      if (entry.getId().getIndex() <= checkpointPosition().index()) {
        break;
      } else if (!Membership.of(entry).everyone().equals(List.of(voter))) {
        return since;
      }
      since = LogPosition.of(entry);
    }
    SnapshotMeta label = checkpoint;
    return label != null && Membership.of(label).everyone().equals(List.of(voter))
        ? LogPosition.of(label)
        : since;
  }

  @Override
  public void close() throws IOException {
    log.close();
    vote.close();
    appliedMark.close();
    witness.close();
  }
}
