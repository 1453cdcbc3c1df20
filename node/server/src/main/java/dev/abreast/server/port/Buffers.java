package dev.abreast.server.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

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

  /** More than TLS makes of 16 KiB. */
  private static final int RECORD_BYTES = 32 << 10;

  private final ArrayDeque<ByteBuf> spare = new ArrayDeque<>();
  private @Nullable ByteBuf record;

  /** Empty room for one TLS record, until the next call. */
  ByteBuf record() {
    record = record == null ? ALLOCATOR.directBuffer(RECORD_BYTES) : record;
    return record.clear();
  }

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
    ReferenceCountUtil.release(record);
    record = null;
  }

  /** The same bytes, in a buffer that a stalled connection may keep: one with little spare room. */
  ByteBuf fit(ByteBuf buffer) {
    if (buffer.readableBytes() >= BYTES / 2) {
      return buffer;
    }
    ByteBuf copy = copy(buffer);
    giveBack(buffer);
    return copy;
  }

  static ByteBuf copy(ByteBuf buffer) {
    return ALLOCATOR.directBuffer(buffer.readableBytes()).writeBytes(buffer);
  }
}
