package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;

/**
 * What a client has really received. A proxy reads megabytes ahead of it, so the socket can't tell.
 * But a WebSocket's far end answers a ping once it has read everything before it, with the ping's
 * own bytes. These say which ping it was, how much had been sent, and when.
 *
 * <p>No more is left on its way than the client has lately received in half a second, plus a
 * little. So a slow client's pushes merge on the node, while a fast one's window doubles with each
 * round trip. A client that has never answered has no window. Its socket thread owns it.
 */
final class Receipts {
  static final int PING_BYTES = 3 * Long.BYTES;

  /** Pings follow bytes and not time, so that quiet consoles cost nothing. */
  private static final int PING_SPACING_BYTES = 8 << 10;

  /** More than the spacing, so a full window always has a ping in it whose answer opens it. */
  private static final int LEAST_WINDOW_BYTES = 2 * PING_SPACING_BYTES;

  /** Pongs wait behind a client's own requests, and Node's ws hangs up when 60 are waiting. */
  private static final int MOST_UNANSWERED = 16;

  private static final double HORIZON_NANOS = (double) MILLISECONDS.toNanos(500);

  private final long originNanos;
  private long sentBytes;
  private long pingedBytes;
  private long pings;
  private long answeredPings;
  private long receivedBytes;
  private long windowEndBytes = Long.MAX_VALUE;

  /** What the client received within about the horizon before its last answer. */
  private double recentBytes;

  private long answeredNanos;
  private long roundTripNanos;

  /** Since when an answer has been awaited, with none coming. */
  private long awaitedNanos;

  Receipts(long nowNanos) {
    originNanos = nowNanos;
    answeredNanos = nowNanos;
  }

  void sent(int bytes) {
    sentBytes += bytes;
  }

  /** Ask after each message and each pong. A ping follows the very first message. */
  boolean isPingDue() {
    double spacingBytes = Math.max(PING_SPACING_BYTES, recentBytes / 8);
    return pings == 0
        || ((double) (sentBytes - pingedBytes) >= spacingBytes
            && pings - answeredPings < MOST_UNANSWERED);
  }

  void writePing(ByteBuf payload, long nowNanos) {
    if (pingedBytes == receivedBytes) {
      awaitedNanos = nowNanos;
      roundTripNanos = 0;
    }
    pingedBytes = sentBytes;
    payload.writeLong(sentBytes).writeLong(++pings).writeLong(nowNanos - originNanos);
  }

  /** Ignores a pong that answers no ping, as the standard allows a client to send. */
  void onPong(ByteBuf payload, long nowNanos) {
    long bytes = payload.readableBytes() == PING_BYTES ? payload.readLong() : 0;
    if (bytes <= receivedBytes || bytes > pingedBytes) {
      return;
    }
    answeredPings = payload.readLong();
    roundTripNanos = Math.max(1, nowNanos - originNanos - payload.readLong());
    double kept = Math.max(0, 1 - (double) (nowNanos - answeredNanos) / HORIZON_NANOS);
    double lately = Math.min(1, HORIZON_NANOS / (double) roundTripNanos);
    recentBytes = recentBytes * kept + (double) (bytes - receivedBytes) * lately;
    receivedBytes = bytes;
    windowEndBytes = bytes + LEAST_WINDOW_BYTES + (long) recentBytes;
    answeredNanos = nowNanos;
    awaitedNanos = nowNanos;
  }

  boolean hasRoom() {
    return sentBytes < windowEndBytes;
  }

  /** Whether a client that answers pings has one to answer. */
  boolean isAwaiting() {
    return pingedBytes > receivedBytes && receivedBytes > 0;
  }

  /** How long messages are taking, while an answer is awaited. */
  long delayMillis(long nowNanos) {
    return NANOSECONDS.toMillis(Math.max(roundTripNanos, nowNanos - awaitedNanos));
  }
}
