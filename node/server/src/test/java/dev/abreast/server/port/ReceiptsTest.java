package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** A link with an endless buffer in front of it, on a clock that the test turns. */
class ReceiptsTest {
  private static final long NANOS_IN_MILLI = 1_000_000;

  private record Pong(long dueMillis, ByteBuf payload) {}

  private final Receipts receipts = new Receipts(0);
  private final ArrayDeque<Pong> pongs = new ArrayDeque<>();
  private long nowMillis;
  private double linkFreeMillis;
  private double longestQueueMillis;
  private long sentBytes;
  private int roundTripMillis;

  @Test
  void aSlowLinkIsKeptBusyWithLessThanASecondQueued() {
    run(100, 20, 4000);

    assertThat(longestQueueMillis).isLessThan(1000);
    assertThat(sentBytes).isGreaterThan(2_900_000);
  }

  @Test
  void oneLargePushDoesNotWidenTheWindow() {
    send(100, 20, 100);
    send(100, 20, 1_000_000);
    run(100, 20, 4000);

    assertThat(longestQueueMillis).isLessThan(1000);
  }

  @Test
  void aFastLinkFarAwayIsFilled() {
    run(10_000, 200, 4000);

    assertThat(sentBytes).isGreaterThan(250_000_000);
  }

  @Test
  void aClientWhosePongsWaitGetsFewPingsAndThenItsWindowBack() {
    send(10_000, 20, 100);
    pass(100);
    for (int answer = 0; answer < 100_000; answer++) {
      send(10_000, 20, 70);
    }
    assertThat(pongs).hasSizeLessThan(20);
    assertThat(receipts.hasRoom()).isFalse();

    pass(2000);
    assertThat(receipts.hasRoom()).isTrue();
  }

  @Test
  void aLateAnswerIsADelay() {
    send(100, 20, 100);
    pass(100);
    send(100, 20, 300_000);
    pass(1500);
    assertThat(receipts.isAwaiting()).isTrue();
    assertThat(receipts.delayMillis(nowMillis * NANOS_IN_MILLI)).isEqualTo(1500);

    pass(2000);
    assertThat(receipts.isAwaiting()).isFalse();
  }

  @Test
  void pongsThatAnswerNoPingSetNoWindow() {
    send(100, 20, 1_000_000);
    receipts.onPong(Unpooled.EMPTY_BUFFER, 1);
    receipts.onPong(Unpooled.copyLong(2_000_000, 1, 0), 1);

    assertThat(receipts.hasRoom()).isTrue();
    assertThat(receipts.isAwaiting()).isFalse();
  }

  /** Greets, and then sends for 30 s whatever the window takes. */
  private void run(int bytesInMilli, int roundTripMillis, int pushBytes) {
    send(bytesInMilli, roundTripMillis, 100);
    longestQueueMillis = 0;
    pass(roundTripMillis + 2);
    for (int millis = 0; millis < 30_000; millis++) {
      while (receipts.hasRoom()) {
        send(bytesInMilli, roundTripMillis, pushBytes);
      }
      pass(1);
    }
  }

  private void send(int bytesInMilli, int roundTripMillis, int bytes) {
    linkFreeMillis = Math.max(linkFreeMillis, (double) nowMillis) + (double) bytes / bytesInMilli;
    longestQueueMillis = Math.max(longestQueueMillis, linkFreeMillis - (double) nowMillis);
    sentBytes += bytes;
    receipts.sent(bytes);
    this.roundTripMillis = roundTripMillis;
    pingIfDue();
  }

  private void pingIfDue() {
    if (receipts.isPingDue()) {
      ByteBuf payload = Unpooled.buffer();
      receipts.writePing(payload, nowMillis * NANOS_IN_MILLI);
      pongs.add(new Pong(Math.max((long) linkFreeMillis, nowMillis) + roundTripMillis, payload));
    }
  }

  private void pass(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis++;
      while (!pongs.isEmpty() && pongs.element().dueMillis <= nowMillis) {
        receipts.onPong(pongs.remove().payload, nowMillis * NANOS_IN_MILLI);
        pingIfDue();
      }
    }
  }
}
