package dev.abreast.replication.peer;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into messages, each after a four-byte length. Bytes go straight into the message's
 * own array, so a long one is copied once, and the limit may change between messages.
 */
final class FrameReader {
  private final IntPredicate reserve;
  private int lengthBytesRead;
  private int length;
  private byte @Nullable [] message;
  private int passed;

  /** It keeps only the start of a long message, unless {@code reserve} accepts its length. */
  FrameReader(IntPredicate reserve) {
    this.reserve = reserve;
  }

  /** Reads up to the end of the next message and returns it, or null if it needs more input. */
  byte @Nullable [] read(ByteBuf input, int maxBytes) throws ProtocolException {
    if (message == null) {
      for (; lengthBytesRead < Integer.BYTES; lengthBytesRead++) {
        if (!input.isReadable()) {
          return null;
        }
        length = length << 8 | input.readUnsignedByte();
      }
      if (length < 0 || length > maxBytes) {
        throw new ProtocolException("it is not an Abreast node, or only one end uses TLS");
      }
      boolean isWanted = length < Link.LONG_MESSAGE_BYTES || reserve.test(length);
      message = new byte[isWanted ? length : Link.KEPT_BYTES];
    }
    int count = Math.min(input.readableBytes(), length - passed);
    if (passed < message.length) {
      input.getBytes(
          input.readerIndex(), message, passed, Math.min(count, message.length - passed));
    }
    input.skipBytes(count);
    passed += count;
    if (passed < length) {
      return null;
    }
    byte[] kept = message;
    message = null;
    lengthBytesRead = 0;
    passed = 0;
    return kept;
  }

  /** Whether what it has just returned is only the start of a message. */
  boolean isCutShort(byte[] returned) {
    return returned.length < length;
  }
}
