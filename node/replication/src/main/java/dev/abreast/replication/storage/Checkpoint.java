package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An open checkpoint: any increments, newest first, and then the whole state that they began from.
 * Its body is those files' bodies in a row. As a channel it gives that once, from the start, to one
 * thread.
 */
public final class Checkpoint implements ReadableByteChannel {
  /** The most bytes of the body in a chunk. */
  public static final int CHUNK_BYTES = 256 << 10;

  private final Checkpoints owner;
  private final long number;
  private final List<CheckpointFile> files;
  private final long chunks;
  private final AtomicBoolean open = new AtomicBoolean(true);
  private ByteBuffer unread = ByteBuffer.allocate(0);
  private long nextChunk;

  Checkpoint(Checkpoints owner, long number, List<CheckpointFile> files) {
    this.owner = owner;
    this.number = number;
    this.files = files;
    chunks = files.stream().mapToLong(CheckpointFile::chunks).sum();
  }

  public String clusterId() {
    return files.getFirst().clusterId;
  }

  /** The label that its writer gave it. */
  public byte[] label() {
    return files.getFirst().label.clone();
  }

  /** The length of the files, which is a little more than the body's. */
  public long fileBytes() {
    return files.stream().mapToLong(file -> file.bytes).sum();
  }

  /** How many chunks the body comes in. */
  public long chunks() {
    return chunks;
  }

  /** Reads and checks one chunk of the body. Any thread may call it. */
  public ByteBuffer chunk(long chunk) throws IOException {
    return readChunk(chunk, ByteBuffer.allocate(CHUNK_BYTES));
  }

  /**
   * Gives only bytes that have passed their checksum.
   *
   * @throws DamagedFileException at the first chunk that doesn't
   */
  @Override
  public int read(ByteBuffer into) throws IOException {
    while (!unread.hasRemaining()) {
      if (nextChunk == chunks) {
        return -1;
      }
      ByteBuffer buffer = nextChunk == 0 ? ByteBuffer.allocateDirect(CHUNK_BYTES) : unread.clear();
      unread = readChunk(nextChunk++, buffer);
    }
    return transfer(unread, into);
  }

  @Override
  public boolean isOpen() {
    return open.get();
  }

  @Override
  public void close() throws IOException {
    if (open.getAndSet(false)) {
      owner.onClosed();
      for (CheckpointFile file : files) {
        file.close();
      }
    }
  }

  /** The number of the newest file. */
  long number() {
    return number;
  }

  int fileCount() {
    return files.size();
  }

  /** Moves as many bytes as both buffers allow. */
  static int transfer(ByteBuffer from, ByteBuffer to) {
    int count = Math.min(from.remaining(), to.remaining());
    to.put(from.slice(from.position(), count));
    from.position(from.position() + count);
    return count;
  }

  private ByteBuffer readChunk(long chunk, ByteBuffer into) throws IOException {
    int file = 0;
    long inFile = chunk;
    for (; file < files.size() - 1 && inFile >= files.get(file).chunks(); file++) {
      inFile -= files.get(file).chunks();
    }
    return files.get(file).readChunk(inFile, into);
  }
}
