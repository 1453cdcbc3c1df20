package dev.abreast.replication.storage;

import static dev.abreast.replication.storage.Checkpoint.CHUNK_BYTES;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;

/**
 * Gives one thread the body of a {@link CheckpointDraft} while another writes it. It reads the file
 * itself, so the writer never waits for it.
 */
final class DraftReader implements ReadableByteChannel {
  private static final long UNCOMMITTED = -1;

  private final Path file;
  private final FileChannel channel;
  private final long bodyStart;
  private final ByteBuffer unread = ByteBuffer.allocateDirect(CHUNK_BYTES).flip();
  private long nextChunk;

  // The lock of this reader guards these.
  private long writtenChunks;
  private long number = UNCOMMITTED;
  private boolean hasEnded;

  DraftReader(Path file, long bodyStart) throws IOException {
    this.file = file;
    this.bodyStart = bodyStart;
    channel = FileChannel.open(file);
  }

  synchronized void onWritten(long chunks) {
    writtenChunks = chunks;
    notifyAll();
  }

  synchronized void onCommitted(long checkpointNumber) {
    number = checkpointNumber;
    onClosed();
  }

  synchronized void onClosed() {
    hasEnded = true;
    notifyAll();
  }

  /** Whether the draft has become this checkpoint. */
  synchronized boolean became(Checkpoint checkpoint) {
    return number == checkpoint.number();
  }

  /** Waits for the writer. It throws once the draft has been given up. */
  @Override
  public int read(ByteBuffer into) throws IOException {
    while (!unread.hasRemaining()) {
      if (!awaitChunk(nextChunk)) {
        return -1;
      }
      CheckpointFile.readChunk(file, channel, bodyStart, nextChunk++, unread.clear());
    }
    return Checkpoint.transfer(unread, into);
  }

  /** Returns once the draft has been committed, and throws if it never will be. */
  void awaitCommit() throws IOException {
    var _ = awaitChunk(Long.MAX_VALUE);
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Any thread may call it, which ends a read. */
  @Override
  public synchronized void close() throws IOException {
    notifyAll();
    channel.close();
  }

  /** Returns false if the draft has been committed without that chunk. */
  private synchronized boolean awaitChunk(long chunk) throws IOException {
    try {
      while (chunk >= writtenChunks && !hasEnded && isOpen()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (!isOpen() || (hasEnded && number == UNCOMMITTED)) {
      throw new IOException("the copy was given up");
    }
    return chunk < writtenChunks;
  }
}
