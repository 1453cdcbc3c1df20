package dev.abreast.replication.storage;

import static dev.abreast.replication.storage.Checkpoint.CHUNK_BYTES;
import static dev.abreast.replication.storage.Checkpoint.CHUNK_HEADER_BYTES;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * A checkpoint while one thread writes its body. Closing it before {@link #commit} leaves no trace.
 */
public final class CheckpointDraft implements WritableByteChannel {
  /** Flushing in small steps keeps the log's fsync from queueing behind a mass of dirty pages. */
  private static final int CHUNKS_PER_FLUSH = 4;

  /**
   * With one, only the time on the disk earns a rest: a slow checkpoint makes for a slow restart.
   */
  private static final boolean HAS_SPARE_CORE = Runtime.getRuntime().availableProcessors() > 2;

  private final Checkpoints owner;
  private final Path file;
  private final FileChannel channel;
  private final boolean rests;
  private final ByteBuffer chunk = ByteBuffer.allocateDirect(CHUNK_HEADER_BYTES + CHUNK_BYTES);
  private final ByteBuffer header;
  private long chunks;
  private long workingSinceNanos = System.nanoTime();

  CheckpointDraft(Checkpoints owner, Path file, ByteBuffer header, boolean rests)
      throws IOException {
    this.owner = owner;
    this.file = file;
    this.header = header;
    this.rests = rests;
    channel = FileChannel.open(file, WRITE);
    chunk.position(CHUNK_HEADER_BYTES);
  }

  /** Takes all the remaining bytes. */
  @Override
  public int write(ByteBuffer bytes) throws IOException {
    int count = bytes.remaining();
    while (bytes.hasRemaining()) {
      Checkpoint.transfer(bytes, chunk);
      if (!chunk.hasRemaining()) {
        writeChunk();
      }
    }
    return count;
  }

  /** Ends the body, and durably makes this the node's checkpoint. */
  public void commit() throws IOException {
    writeChunk();
    Disk.write(channel, header.duplicate(), 0);
    channel.force(true);
    channel.close();
    owner.publish(file);
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(file);
  }

  private void writeChunk() throws IOException {
    int length = chunk.position() - CHUNK_HEADER_BYTES;
    int checksum = Checkpoint.checksum(chunks, chunk.slice(CHUNK_HEADER_BYTES, length));
    chunk.flip().putInt(0, length).putInt(Integer.BYTES, checksum);
    Disk.write(channel, chunk, header.remaining() + chunks * chunk.capacity());
    chunk.clear().position(CHUNK_HEADER_BYTES);
    if (++chunks % CHUNKS_PER_FLUSH == 0) {
      if (HAS_SPARE_CORE) {
        workingSinceNanos = System.nanoTime();
      }
      channel.force(false);
      if (rests) {
        LockSupport.parkNanos(System.nanoTime() - workingSinceNanos);
        workingSinceNanos = System.nanoTime();
      }
    }
  }
}
