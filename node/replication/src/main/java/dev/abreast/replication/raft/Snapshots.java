package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.CheckpointDraft;
import dev.abreast.replication.storage.CheckpointSchedule;
import dev.abreast.replication.storage.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Our checkpoint files as JRaft's snapshots, and their chunks for a voter that is too far behind
 * for the log. Any thread may call it.
 */
final class Snapshots implements SnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);

  /** How long a download that was cut off can go on where it stopped. */
  private static final long RESUME_NANOS = SECONDS.toNanos(60);

  private final Address self;
  private final RaftDisk disk;
  private final List<Address> founders;
  private final Transport transport;
  private final StateMachine machine;
  private final Map<Long, Checkpoint> offered = new ConcurrentHashMap<>();
  private final long source = ThreadLocalRandom.current().nextLong();
  private final AtomicReference<CheckpointDownload.@Nullable Partial> partial =
      new AtomicReference<>();
  private volatile long expectedUntilNanos = System.nanoTime();
  private volatile boolean damaged;

  /** The founders stand in where a checkpoint names no voters. */
  Snapshots(
      Address self,
      RaftDisk disk,
      List<Address> founders,
      Transport transport,
      StateMachine machine) {
    this.machine = machine;
    this.self = self;
    this.disk = disk;
    this.founders = founders;
    this.transport = transport;
  }

  /** Writes a checkpoint, at the schedule's pace. */
  void write(SnapshotMeta cut, Capture state, CheckpointSchedule schedule) throws IOException {
    SnapshotMeta label = disk.replaced().addTo(GrowthLimit.addTo(cut, disk));
    String clusterId = Objects.requireNonNull(disk.folder().clusterId());
    boolean repairs = damaged;
    disk.folder().kept().makeRoom(state.wholeBytes());
    disk.folder().pauses().save();
    disk.folder().ancestry().saveAll();
    schedule.save(clusterId, label.toByteArray(), state, repairs);
    disk.onCheckpoint(label);
    if (repairs) {
      damaged = false;
    }
  }

  /** Whether another voter is fetching the checkpoint, and will need the log after it. */
  boolean isBeingFetched() {
    return !offered.isEmpty() || System.nanoTime() - expectedUntilNanos < 0;
  }

  CheckpointDraft beginCopy(CheckpointDownload.Offer offer) throws IOException {
    CheckpointDraft draft =
        disk.folder().checkpoints().begin(offer.clusterId(), offer.label().toByteArray());
    machine.onCopyBegun(draft);
    return draft;
  }

  /** Keeps what a failed download had fetched, for the next. */
  void keep(CheckpointDownload.Partial fetched) {
    partial.set(fetched);
  }

  /** Hands over what was kept, if anything. */
  CheckpointDownload.@Nullable Partial takePartial() {
    return partial.getAndSet(null);
  }

  void dropPartial() {
    CheckpointDownload.Partial kept = takePartial();
    if (kept != null) {
      kept.drop();
    }
  }

  /** To be called a few times a second. */
  void tick() {
    CheckpointDownload.Partial kept = partial.get();
    if (kept != null && System.nanoTime() - kept.stoppedNanos() > RESUME_NANOS) {
      dropPartial();
    }
  }

  /** Whether the checkpoint has turned out unreadable, so that a new one is needed. */
  boolean isDamaged() {
    return damaged;
  }

  /** Reads the chunk that a {@link CheckpointDownload} asks for. */
  Object serve(GetFileRequest request) {
    Checkpoint checkpoint = offered.get(request.getReaderId());
    if (checkpoint == null) {
      return RaftMessages.refusal("that checkpoint is no longer on offer");
    }
    try {
      ByteBuffer chunk = checkpoint.chunk(request.getOffset());
      // The last few chunks may be served in any order.
      boolean ending =
          checkpoint.chunks() - request.getOffset() <= CheckpointDownload.CHUNKS_IN_FLIGHT;
      expectedUntilNanos = System.nanoTime() + (ending ? 0 : RESUME_NANOS);
      return GetFileResponse.newBuilder()
          .setEof(request.getOffset() == checkpoint.chunks() - 1)
          .setData(ByteString.copyFrom(chunk))
          .build();
    } catch (IOException e) {
      if (e instanceof DamagedFileException && !damaged) {
        damaged = true;
        LOG.warn("{}. A new checkpoint will replace it.", e.getMessage());
      }
      return RaftMessages.refusal(e.toString());
    }
  }

  @Override
  public @Nullable Reader open() {
    try {
      Checkpoint latest = disk.folder().checkpoints().latest();
      return latest == null ? null : new Reader(latest);
    } catch (IOException e) {
      // JRaft stops the node, and its next start drops the file.
      LOG.error("Cannot open the checkpoint: {}", e.toString());
      return null;
    }
  }

  @Override
  public SnapshotWriter create() {
    return new Writer();
  }

  @Override
  public SnapshotCopier startToCopyFrom(String offer, SnapshotCopierOptions options) {
    CheckpointDownload download =
        new CheckpointDownload(CheckpointDownload.Offer.parse(offer), disk, transport, this);
    download.start();
    return download;
  }

  @Override
  public SnapshotReader copyFrom(String offer, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("JRaft copies only in the background");
  }

  @Override
  public boolean init(@Nullable Void nothing) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  /** An open checkpoint. */
  final class Reader extends SnapshotReader {
    private final long handle = ThreadLocalRandom.current().nextLong();
    private final Checkpoint checkpoint;

    private Reader(Checkpoint checkpoint) {
      this.checkpoint = checkpoint;
    }

    Checkpoint checkpoint() {
      return checkpoint;
    }

    @Override
    public SnapshotMeta load() {
      SnapshotMeta label = Objects.requireNonNull(RaftDisk.labelOf(checkpoint));
      return label.getPeersCount() > 0
          ? label
          : label.toBuilder().addAllPeers(Peers.texts(founders)).build();
    }

    @Override
    public String generateURIForCopy() {
      offered.put(handle, checkpoint);
      return new CheckpointDownload.Offer(
              self, handle, checkpoint.chunks(), checkpoint.clusterId(), load(), source)
          .format();
    }

    @Override
    public void close() throws IOException {
      offered.remove(handle);
      checkpoint.close();
    }

    @Override
    public String getPath() {
      return disk.folder().path().toString();
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public @Nullable Message getFileMeta(String name) {
      return null;
    }

    @Override
    public boolean init(@Nullable Void nothing) {
      return true;
    }

    @Override
    public void shutdown() {}
  }

  /** Only carries JRaft's label to the state machine, which calls {@link Snapshots#write}. */
  private static final class Writer extends LocalSnapshotWriter {
    /** JRaft's own writer touches no file unless it is initialized, synced or closed. */
    Writer() {
      super("", null, new RaftOptions());
    }

    @Override
    public void close(boolean keepDataOnError) {}
  }
}
