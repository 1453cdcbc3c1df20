package dev.abreast.bench.net;

import dev.abreast.model.Limits;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A client's side of WebSocket's frames: RFC 6455, section 5.2. */
final class Frames {
  /** Set in the first byte of a message's last frame. The kinds below have it. */
  static final int FINAL = 0x80;

  static final int TEXT = 0x81;
  static final int CLOSE = 0x88;
  static final int PING = 0x89;
  static final int PONG = 0x8a;

  private static final int MASKED = 0x80;
  private static final int SHORT_FOLLOWS = 126;
  private static final int LONG_FOLLOWS = 127;

  private Frames() {}

  static ByteBuf write(ByteBuf to, int kind, byte[] payload) {
    to.writeByte(kind);
    if (payload.length < SHORT_FOLLOWS) {
      to.writeByte(MASKED | payload.length);
    } else if (payload.length <= 0xffff) {
      to.writeByte(MASKED | SHORT_FOLLOWS).writeShort(payload.length);
    } else {
      to.writeByte(MASKED | LONG_FOLLOWS).writeLong(payload.length);
    }
    byte[] mask = new byte[4];
    ThreadLocalRandom.current().nextBytes(mask);
    byte[] masked = new byte[payload.length];
    for (int i = 0; i < masked.length; i++) {
      masked[i] = (byte) (payload[i] ^ mask[i & 3]);
    }
    return to.writeBytes(mask).writeBytes(masked);
  }

  /** Consumes the next frame, if all of it has come, and returns its payload. */
  static byte @Nullable [] read(ByteBuf from) throws ProtocolException {
    int start = from.readerIndex();
    int code = from.isReadable(2) ? from.getUnsignedByte(start + 1) : 0;
    int headerBytes = code < SHORT_FOLLOWS ? 2 : code == SHORT_FOLLOWS ? 4 : 10;
    if (!from.isReadable(headerBytes)) {
      return null;
    }
    long length =
        switch (code) {
          case SHORT_FOLLOWS -> from.getUnsignedShort(start + 2);
          case LONG_FOLLOWS -> from.getLong(start + 2);
          default -> code;
        };
    if (code >= MASKED || length < 0 || length > Limits.PUSH_BYTES) {
      throw new ProtocolException("a frame is masked, or longer than any push");
    }
    if (!from.isReadable(headerBytes + (int) length)) {
      return null;
    }
    byte[] payload = new byte[(int) length];
    from.skipBytes(headerBytes).readBytes(payload);
    return payload;
  }
}
