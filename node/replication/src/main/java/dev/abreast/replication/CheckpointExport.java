package dev.abreast.replication;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.feed.FeedHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that writes a checkpoint for a peer, and waits whenever the peer has no room. */
final class CheckpointExport implements FeedHost.Export, WritableByteChannel {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointExport.class);

  private final Consumer<byte[]> chunks;
  private final Semaphore allowedBytes = new Semaphore(0);
  private volatile boolean cancelled;

  private CheckpointExport(Consumer<byte[]> chunks) {
    this.chunks = chunks;
  }

  static CheckpointExport start(Graph graph, Consumer<byte[]> chunks, Consumer<Boolean> ended) {
    CheckpointExport export = new CheckpointExport(chunks);
    Thread.ofPlatform().name("feed-copy").daemon().start(() -> ended.accept(export.send(graph)));
    return export;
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
      allowedBytes.acquireUninterruptibly(chunk.length);
      if (cancelled) {
        throw new IOException("the replica has gone");
      }
      bytes.get(chunk);
      chunks.accept(chunk);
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

  private boolean send(Graph graph) {
    try (Checkpoint checkpoint = graph.checkpointForReplica()) {
      checkpoint.writeTo(this);
      return true;
    } catch (IOException | AbreastException e) {
      LOG.info("A copy of the graph for a replica was cut short: {}", e.getMessage());
      return false;
    }
  }
}
