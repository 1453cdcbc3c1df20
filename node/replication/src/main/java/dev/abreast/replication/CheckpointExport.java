package dev.abreast.replication;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.feed.FeedHost;
import dev.abreast.replication.storage.Ancestry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that writes a checkpoint for a peer, and waits whenever the peer has no room. */
final class CheckpointExport implements FeedHost.Export, WritableByteChannel {
  /** No stretch of digests is longer either. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointExport.class);

  private final Executor feedThread;
  private final Consumer<byte[]> chunks;
  private final Semaphore allowedBytes = new Semaphore(0);
  private volatile boolean cancelled;
  private volatile long digestsAfter;
  private volatile @Nullable Consumer<byte[]> stretches;

  private CheckpointExport(Executor feedThread, Consumer<byte[]> chunks) {
    this.feedThread = feedThread;
    this.chunks = chunks;
  }

  static CheckpointExport start(
      Graph graph,
      Ancestry ancestry,
      Executor feedThread,
      Consumer<byte[]> chunks,
      Consumer<Boolean> ended) {
    CheckpointExport export = new CheckpointExport(feedThread, chunks);
    try {
      Thread.ofPlatform()
          .name("feed-copy")
          .daemon()
          .start(() -> {
            boolean complete = export.send(graph, ancestry);
            feedThread.execute(() -> ended.accept(complete));
          });
    } catch (OutOfMemoryError noThread) {
      LOG.warn("A copy of the graph for a replica can't start: {}", noThread.getMessage());
      feedThread.execute(() -> ended.accept(false));
    }
    return export;
  }

  @Override
  public void addDigests(long revision, Consumer<byte[]> stretches) {
    digestsAfter = revision;
    this.stretches = stretches;
  }

  @Override
  public void allow(int bytes) {
    allowedBytes.release(bytes);
  }

  @Override
  public void cancel() {
    cancelled = true;
    allowedBytes.release(CHUNK_BYTES);
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    int count = bytes.remaining();
    while (bytes.hasRemaining()) {
      byte[] chunk = new byte[Math.min(CHUNK_BYTES, bytes.remaining())];
      bytes.get(chunk);
      handOver(chunk, chunks);
    }
    return count;
  }

  @Override
  public boolean isOpen() {
    return !cancelled;
  }

  @Override
  public void close() {
    cancel();
  }

  private void handOver(byte[] bytes, Consumer<byte[]> taker) throws IOException {
    allowedBytes.acquireUninterruptibly(bytes.length);
    if (cancelled) {
      throw new IOException("the replica has gone");
    }
    feedThread.execute(() -> taker.accept(bytes));
  }

  private boolean send(Graph graph, Ancestry ancestry) {
    try {
      try (Checkpoint checkpoint = graph.checkpointForReplica()) {
        checkpoint.writeTo(this);
      }
      Consumer<byte[]> taker = stretches;
      if (taker != null) {
        for (var each = ancestry.after(digestsAfter).iterator(); each.hasNext(); ) {
          handOver(each.next(), taker);
        }
      }
      return true;
    } catch (IOException | UncheckedIOException | AbreastException e) {
      LOG.info("A copy of the graph for a replica was cut short: {}", e.getMessage());
      return false;
    }
  }
}
