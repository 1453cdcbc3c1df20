package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.feed.FeedHost;
import dev.abreast.replication.feed.SimNetwork;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * A real checkpoint on its way to a replica. It is marked at once, and written while commits go on.
 */
final class Copy implements FeedHost.Export {
  private static final int CHUNK_BYTES = 1024;
  private static final long CHUNK_NANOS = MILLISECONDS.toNanos(20);

  private final SimNetwork.Program process;
  private final Consumer<byte[]> chunks;
  private final Consumer<Boolean> ended;
  private long allowedBytes;
  private boolean cancelled;

  Copy(SimNetwork.Program process, Graph graph, Consumer<byte[]> chunks, Consumer<Boolean> ended) {
    this.process = process;
    this.chunks = chunks;
    this.ended = ended;
    Checkpoint checkpoint = graph.checkpointForReplica();
    process.schedule(process.random().nextLong(10 * CHUNK_NANOS), () -> write(checkpoint));
  }

  @Override
  public void allow(int bytes) {
    allowedBytes += bytes;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  private void write(Checkpoint checkpoint) {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Disk.of(checkpoint, 0).checkpoint());
    } catch (UncheckedIOException | AbreastException graphClosed) {
      ended.accept(false);
      return;
    }
    send(bytes);
  }

  private void send(ByteBuffer rest) {
    if (cancelled || !rest.hasRemaining()) {
      ended.accept(!cancelled);
      return;
    }
    byte[] chunk = new byte[Math.min(CHUNK_BYTES, rest.remaining())];
    if (chunk.length <= allowedBytes) {
      allowedBytes -= chunk.length;
      rest.get(chunk);
      chunks.accept(chunk);
    }
    process.schedule(CHUNK_NANOS, () -> send(rest));
  }
}
