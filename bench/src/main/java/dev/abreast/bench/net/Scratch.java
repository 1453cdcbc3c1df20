package dev.abreast.bench.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/** Bytes pass through buffers of their thread. A connection keeps only what is left over. */
final class Scratch extends FastThreadLocal<ByteBuf> {
  static final int BYTES = 64 << 10;
  static final Scratch READ = new Scratch();
  static final Scratch DECRYPTED = new Scratch();
  static final Scratch ENCRYPTED = new Scratch();
  static final Scratch WRITTEN = new Scratch();

  private Scratch() {}

  @Override
  protected ByteBuf initialValue() {
    return Unpooled.directBuffer(BYTES);
  }

  @Override
  protected void onRemoval(ByteBuf buffer) {
    buffer.release();
  }

  /** What was left over, followed by new bytes. */
  static ByteBuf join(@Nullable ByteBuf left, ByteBuf fresh) {
    return left == null ? fresh : left.writeBytes(fresh);
  }

  /** The unread bytes of a buffer, if there are any, on the heap. */
  static @Nullable ByteBuf leftOf(ByteBuf buffer) {
    if (!buffer.isReadable()) {
      return null;
    }
    return buffer.isDirect() ? Unpooled.buffer().writeBytes(buffer) : buffer.discardSomeReadBytes();
  }
}
