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
import dev.abreast.replication.storage.Checkpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 * status, it says how that went. After a failure the leader offers it again.
 */
final class Download extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(Download.class);

  /** Enough to cover a round trip, and too little to crowd out the leader's appends. */
  private static final int CHUNKS_IN_FLIGHT = 8;

  private static final long CHUNK_TIMEOUT_MILLIS = 10_000;
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 500;

  private final Offer offer;
  private final RaftDisk disk;
  private final Transport transport;
  private final Snapshots snapshots;
  private final CompletableFuture<Object> cancelled = new CompletableFuture<>();
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable CompletableFuture<Object> awaited;

  /** A checkpoint that the leader holds open, as it travels in the URI of JRaft's request. */
  record Offer(Address leader, long handle, long chunks, String clusterId, SnapshotMeta label) {
    static Offer parse(String text) {
      String[] fields = text.split(" ", -1);
      try {
        return new Offer(
            Address.parse(fields[0]),
            Long.parseLong(fields[1]),
            Long.parseLong(fields[2]),
            fields[3],
            SnapshotMeta.parseFrom(Base64.getDecoder().decode(fields[4])));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String format() {
      String encoded = Base64.getEncoder().encodeToString(label.toByteArray());
      return String.join(" ", "" + leader, "" + handle, "" + chunks, clusterId, encoded);
    }
  }

  Download(Offer offer, RaftDisk disk, Transport transport, Snapshots snapshots) {
    this.offer = offer;
    this.disk = disk;
    this.transport = transport;
    this.snapshots = snapshots;
  }

  @Override
  public void start() {
    Threads.named("download").newThread(this::run).start();
  }

  @Override
  public void join() throws InterruptedException {
    ended.await();
  }

  @Override
  public void cancel() {
    Object refusal = Wire.refusal("the leader changed");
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
    long mebibytes = (offer.chunks() * Checkpoint.CHUNK_BYTES) >> 20;
    LOG.info("Too far behind for the log: fetching {} MiB from {}.", mebibytes, offer.leader());
    // Any code but EIO, on which JRaft would stop the node.
    setError(RaftError.EAGAIN, "the checkpoint did not arrive");
    try {
      fetch();
      reset();
    } catch (IOException e) {
      LOG.warn("Could not fetch the checkpoint of {}: {}", offer.leader(), e.getMessage());
      cancelled.copy().completeOnTimeout("", PAUSE_AFTER_FAILURE_MILLIS, MILLISECONDS).join();
    } finally {
      ended.countDown();
    }
  }

  private void fetch() throws IOException {
    disk.folder().adopt(offer.clusterId());
    Checkpoints checkpoints = disk.folder().checkpoints();
    try (CheckpointDraft draft =
        checkpoints.begin(offer.clusterId(), offer.label().toByteArray())) {
      Queue<CompletableFuture<Object>> window = new ArrayDeque<>();
      long asked = 0;
      GetFileResponse chunk;
      do {
        while (window.size() < CHUNKS_IN_FLIGHT && asked < offer.chunks()) {
          window.add(ask(asked++));
        }
        chunk = await(window.remove());
        draft.write(chunk.getData().asReadOnlyByteBuffer());
      } while (!chunk.getEof());
      draft.commit();
    }
    disk.onCheckpoint(offer.label());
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
        offer.leader(), Transport.Lane.BULK, request, CHUNK_TIMEOUT_MILLIS, answer::complete);
    return answer;
  }

  private GetFileResponse await(CompletableFuture<Object> chunk) throws IOException {
    awaited = chunk;
    Object answer = (cancelled.isDone() ? cancelled : chunk).join();
    if (answer instanceof ErrorResponse refusal) {
      throw new IOException(refusal.getErrorMsg());
    }
    return (GetFileResponse) answer;
  }
}
