package dev.abreast.replication.storage;

import static dev.abreast.replication.storage.Checkpoint.CHUNK_BYTES;
import static dev.abreast.replication.storage.CheckpointFile.CHUNK_HEADER_BYTES;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint while one thread writes its body. Closing it before {@link #commit} leaves no trace.
 */
public final class CheckpointDraft implements WritableByteChannel {
  /** Unless it is late, it flushes one chunk this often: 62 MiB/s, which a log hardly notices. */
  private static final long CHUNK_NANOS = MILLISECONDS.toNanos(4);

  /** Flushing in small steps keeps the log's fsync from queueing behind a mass of dirty pages. */
  private static final int CHUNKS_PER_LATE_FLUSH = 4;

  /** A node that takes a copy has no log to spare meanwhile, and writes on during each flush. */
  private static final int CHUNKS_PER_COPY_FLUSH = 32;

  private final Checkpoints owner;
  private final Path file;
  private final FileChannel channel;
  private final long parent;

  /** Null for a draft that is written at full speed. */
  private final @Nullable LongPredicate isLate;

  private final ByteBuffer chunk = ByteBuffer.allocateDirect(CHUNK_HEADER_BYTES + CHUNK_BYTES);
  private final ByteBuffer header;
  private CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);
  private @Nullable DraftReader reader;
  private long chunks;
  private long bodyBytes;
  private long workingSinceNanos = System.nanoTime();

  CheckpointDraft(
      Checkpoints owner, Path file, long parent, ByteBuffer header, @Nullable LongPredicate isLate)
      throws IOException {
    this.owner = owner;
    this.file = file;
    this.header = header;
    this.parent = parent;
    this.isLate = isLate;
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

  /** Ends the body, durably makes this the node's checkpoint, and returns its number. */
  public long commit() throws IOException {
    writeChunk();
    Disk.write(channel, header.duplicate(), 0);
    awaitFlush();
    channel.force(true);
    channel.close();
    long number = owner.publish(file, parent, isLate != null && !isLate.test(bodyBytes));
    if (reader != null) {
      reader.onCommitted(number);
    }
    return number;
  }

  /** For the writing thread to call at most once, before it writes. */
  DraftReader openReader() throws IOException {
    reader = new DraftReader(file, header.remaining());
    return reader;
  }

  long bodyBytes() {
    return bodyBytes;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    if (reader != null) {
      reader.onClosed();
    }
    channel.close();
    Files.deleteIfExists(file);
  }

  private void writeChunk() throws IOException {
    if (!DiskSpace.canSpare(file, chunk.position())) {
      throw new IOException("No space left on device for " + file);
    }
    int length = chunk.position() - CHUNK_HEADER_BYTES;
    int checksum = CheckpointFile.checksum(chunks, chunk.slice(CHUNK_HEADER_BYTES, length));
    chunk.flip().putInt(0, length).putInt(Integer.BYTES, checksum);
    Disk.write(channel, chunk, header.remaining() + chunks * chunk.capacity());
    chunk.clear().position(CHUNK_HEADER_BYTES);
    chunks++;
    bodyBytes += length;
    if (reader != null) {
      reader.onWritten(chunks);
    }
    if (isLate == null) {
      if (chunks % CHUNKS_PER_COPY_FLUSH == 0) {
        awaitFlush();
        flush = CompletableFuture.runAsync(this::force, Thread::startVirtualThread);
      }
    } else if (length == CHUNK_BYTES && !isLate.test(bodyBytes)) {
      channel.force(false);
      LockSupport.parkNanos(workingSinceNanos + CHUNK_NANOS - System.nanoTime());
    } else if (chunks % CHUNKS_PER_LATE_FLUSH == 0) {
      channel.force(false);
    }
    workingSinceNanos = System.nanoTime();
  }

  private void force() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The system reports a failed write to only one flush, so the outcome of each counts. */
  private void awaitFlush() throws IOException {
    try {
      flush.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failure
          ? failure.getCause()
          : new IOException(e.getCause());
    }
  }
}
