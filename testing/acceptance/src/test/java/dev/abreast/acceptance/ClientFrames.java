package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;

/** Reads what a client has sent on a WebSocket, which masks it. */
final class ClientFrames {
  private static final String END_OF_HEADERS = "\r\n\r\n";
  private static final int LONGEST_HEAD_BYTES = 14;

  private ClientFrames() {}

  /** The contents of a connection's frames, or nothing if it is no WebSocket. */
  static String textOf(byte[] sent) {
    String raw = new String(sent, ISO_8859_1);
    if (!raw.startsWith("GET /v1/ws")) {
      return "";
    }
    ByteBuffer frames =
        ByteBuffer.wrap(sent).position(raw.indexOf(END_OF_HEADERS) + END_OF_HEADERS.length());
    StringBuilder text = new StringBuilder();
    while (frames.remaining() > LONGEST_HEAD_BYTES) {
      int brief = frames.getShort() & 0x7f;
      long length = brief == 127 ? frames.getLong() : brief == 126 ? frames.getChar() : brief;
      byte[] mask = new byte[4];
      frames.get(mask);
      for (int i = 0; i < length && frames.hasRemaining(); i++) {
        text.append((char) ((frames.get() ^ mask[i % mask.length]) & 0xff));
      }
    }
    return text.toString();
  }
}
