package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.CheckpointDraft;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the leader's checkpoint on a thread of its own, and makes it this voter's. As a JRaft
 * status, it says how that went. After a failure the leader offers it again, and the next download
 * goes on where this one stopped.
 */
final class CheckpointDownload extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);

  /** Enough to cover a round trip, and too little to crowd out the leader's appends. */
  static final int CHUNKS_IN_FLIGHT = 8;

  private static final long CHUNK_TIMEOUT_MILLIS = 10_000;
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 500;

  private final Offer offer;
  private final RaftDisk disk;
  private final Transport transport;
  private final Snapshots snapshots;
  private final CompletableFuture<Object> cancelled = new CompletableFuture<>();
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable CompletableFuture<Object> awaited;

  /**
   * A checkpoint that the leader holds open, as it travels in the URI of JRaft's request.
   *
   * @param source drawn by each process, whose checkpoints with the same label have the same bytes
   */
  record Offer(
      Address leader, long handle, long chunks, String clusterId, SnapshotMeta label, long source) {
    static Offer parse(String text) {
      String[] fields = text.split(" ", -1);
      try {
        return new Offer(
            Address.parse(fields[0]),
            Long.parseLong(fields[1]),
            Long.parseLong(fields[2]),
            fields[3],
            SnapshotMeta.parseFrom(Base64.getDecoder().decode(fields[4])),
            Long.parseLong(fields[5]));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String format() {
      String encoded = Base64.getEncoder().encodeToString(label.toByteArray());
      return String.join(
          " ", "" + leader, "" + handle, "" + chunks, clusterId, encoded, "" + source);
    }

    boolean hasSameBytesAs(Offer other) {
      return source == other.source && label.equals(other.label);
    }
  }

  /** The first chunks of a checkpoint, left by a download that was cut off. */
  record Partial(Offer offer, CheckpointDraft draft, long chunks, long stoppedNanos) {
    void drop() {
      try {
        draft.close();
      } catch (IOException e) {
        LOG.warn("Could not delete a part of a checkpoint: {}", e.toString());
      }
    }
  }

  CheckpointDownload(Offer offer, RaftDisk disk, Transport transport, Snapshots snapshots) {
    this.offer = offer;
    this.disk = disk;
    this.transport = transport;
    this.snapshots = snapshots;
  }

  @Override
  public void start() {
    setError(RaftError.EAGAIN, "the checkpoint did not arrive");
    try {
      DaemonThreads.named("download").newThread(this::run).start();
    } catch (OutOfMemoryError noThread) {
      // JRaft would swallow it, and take this download to be under way for ever.
      LOG.warn("Could not fetch the checkpoint of {}: {}", offer.leader(), noThread.toString());
      var _ = cancelled.thenRun(ended::countDown);
      transport.after(PAUSE_AFTER_FAILURE_MILLIS, ended::countDown);
    }
  }

  @Override
  public void join() throws InterruptedException {
    ended.await();
  }

  @Override
  public void cancel() {
    Object refusal = RaftMessages.refusal("this voter lost touch with the leader");
    cancelled.complete(refusal);
    CompletableFuture<Object> chunk = awaited;
    if (chunk != null) {
      chunk.complete(refusal);
    }
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return isOk() ? snapshots.open() : null;
  }

  @Override
  public void close() {}

  private void run() {
    try {
      String refusal = fetch();
      if (refusal == null) {
        reset();
      } else {
        LOG.warn("Could not fetch the checkpoint of {}: {}", offer.leader(), refusal);
        cancelled.copy().completeOnTimeout("", PAUSE_AFTER_FAILURE_MILLIS, MILLISECONDS).join();
      }
    } catch (IOException e) {
      // This code makes JRaft stop the node. On a disk that is too small, no retry would end.
      setError(
          RaftError.EIO,
          "Cannot write the leader's checkpoint of %d MiB to the disk of %s: %s.%s",
          (offer.chunks() * Checkpoint.CHUNK_BYTES) >> 20,
          disk.folder().path(),
          e.getMessage(),
          disk.folder().kept().adviceOnRoom());
    } finally {
      ended.countDown();
    }
  }

  /** Returns why the leader did not give all of it, or null if it did. */
  private @Nullable String fetch() throws IOException {
    disk.folder().adopt(offer.clusterId());
    Partial start = begin();
    CheckpointDraft draft = start.draft();
    long mebibytes = ((offer.chunks() - start.chunks()) * Checkpoint.CHUNK_BYTES) >> 20;
    LOG.info("Too far behind for the log: fetching {} MiB from {}.", mebibytes, offer.leader());
    boolean kept = false;
    try {
      Queue<CompletableFuture<Object>> window = new ArrayDeque<>();
      for (long next = start.chunks(); next < offer.chunks(); next++) {
        while (window.size() < CHUNKS_IN_FLIGHT && next + window.size() < offer.chunks()) {
          window.add(ask(next + window.size()));
        }
        Object answer = await(window.remove());
        if (answer instanceof ErrorResponse refusal) {
          kept = true;
          snapshots.keep(new Partial(offer, draft, next, System.nanoTime()));
          return refusal.getErrorMsg();
        }
        ByteBuffer bytes = ((GetFileResponse) answer).getData().asReadOnlyByteBuffer();
        disk.folder().kept().makeRoom(bytes.remaining());
        draft.write(bytes);
      }
      draft.commit();
    } finally {
      if (!kept) {
        draft.close();
      }
    }
    disk.onCheckpoint(offer.label());
    return null;
  }

  private Partial begin() throws IOException {
    Partial earlier = snapshots.takePartial();
    if (earlier != null) {
      if (earlier.offer().hasSameBytesAs(offer)) {
        return earlier;
      }
      earlier.drop();
    }
    return new Partial(offer, snapshots.beginCopy(offer), 0, 0);
  }

  private CompletableFuture<Object> ask(long chunk) {
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setReaderId(offer.handle())
            .setFilename("")
            .setOffset(chunk)
            .setCount(1)
            .build();
    CompletableFuture<Object> answer = new CompletableFuture<>();
    transport.call(
        offer.leader(), Transport.Channel.BULK, request, CHUNK_TIMEOUT_MILLIS, answer::complete);
    return answer;
  }

  private Object await(CompletableFuture<Object> chunk) {
    awaited = chunk;
    return (cancelled.isDone() ? cancelled : chunk).join();
  }
}
