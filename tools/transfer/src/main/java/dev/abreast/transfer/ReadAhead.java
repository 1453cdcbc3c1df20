package dev.abreast.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads a stream on a thread of its own, a few blocks ahead. It leaves that stream open. */
final class ReadAhead extends InputStream {
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int BLOCKS = 8;

  private final InputStream source;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("read-ahead").daemon().factory());
  private final Queue<Future<ByteBuffer>> ahead = new ArrayDeque<>();

  /** Only the last block is not full. */
  private ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).position(BLOCK_BYTES);

  /** For the other thread: whether the source has ended or failed. */
  private boolean hasEnded;

  ReadAhead(InputStream source) {
    this.source = source;
    for (int i = 1; i < BLOCKS; i++) {
      request(new byte[BLOCK_BYTES]);
    }
  }

  private void request(byte[] room) {
    ahead.add(thread.submit(() -> fill(room)));
  }

  private ByteBuffer fill(byte[] room) throws IOException {
    int count = 0;
    if (!hasEnded) {
      hasEnded = true;
      count = source.readNBytes(room, 0, room.length);
      hasEnded = count < room.length;
    }
    return ByteBuffer.wrap(room, 0, count);
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? block.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (length > 0 && !hasMore()) {
      return -1;
    }
    int count = Math.min(length, block.remaining());
    block.get(buffer, offset, count);
    return count;
  }

  private boolean hasMore() throws IOException {
    if (block.position() == BLOCK_BYTES) {
      try {
        ByteBuffer next = ahead.element().get();
        ahead.remove();
        request(block.array());
        block = next;
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return block.hasRemaining();
  }

  @Override
  public void close() {
    thread.close();
  }
}
