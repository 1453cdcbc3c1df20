package dev.abreast.replication.peer;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into messages, each after a four-byte length. Bytes go straight into the message's
 * own array, so a long one is copied once, and the limit may change between messages.
 */
final class FrameReader {
  private int lengthBytesRead;
  private int length;
  private byte @Nullable [] message;
  private int filled;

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
      message = new byte[length];
    }
    int count = Math.min(input.readableBytes(), length - filled);
    input.readBytes(message, filled, count);
    filled += count;
    if (filled < length) {
      return null;
    }
    byte[] whole = message;
    message = null;
    lengthBytesRead = 0;
    filled = 0;
    return whole;
  }
}
