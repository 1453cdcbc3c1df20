package dev.abreast.server.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayDeque;

/**
 * The buffers in which one socket thread's messages wait for their flush. Most come back within
 * microseconds, so the same few stay in the processor's cache.
 */
final class Buffers {
  /**
   * For all that clients' connections hold. The node's limits count buffers, so the allocator must
   * take little more than those. Netty's default one keeps the room of each size of buffer apart,
   * and so takes several times as much when the sizes change.
   */
  static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  private static final int BYTES = 4 << 10;
  private static final int MOST_SPARE = 64;

  private final ArrayDeque<ByteBuf> spare = new ArrayDeque<>();

  ByteBuf take(int leastBytes) {
    return leastBytes <= BYTES && !spare.isEmpty()
        ? spare.pop()
        : ALLOCATOR.directBuffer(Math.max(BYTES, leastBytes));
  }

  void giveBack(ByteBuf buffer) {
    if (buffer.capacity() == BYTES && spare.size() < MOST_SPARE) {
      spare.push(buffer.clear());
    } else {
      buffer.release();
    }
  }

  /** Its thread has ended. */
  void close() {
    spare.forEach(ByteBuf::release);
    spare.clear();
  }

  /** The same bytes, in a buffer that a stalled connection may keep: one with little spare room. */
  ByteBuf fit(ByteBuf buffer) {
    int length = buffer.readableBytes();
    if (length >= BYTES / 2) {
      return buffer;
    }
    ByteBuf copy = ALLOCATOR.directBuffer(length).writeBytes(buffer);
    giveBack(buffer);
    return copy;
  }
}
