package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadGapTest extends WithBackend {
  private static final long GAP_NANOS = MILLISECONDS.toNanos(1);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReadControl control =
      new ReadControl(
          channel,
          backend.traffic().requests,
          backend.traffic().beginnings,
          new SocketThread(channel.eventLoop(), backend));

  @BeforeEach
  void open() {
    channel.freezeTime();
    channel.pipeline().addLast(control);
  }

  @AfterEach
  void close() {
    channel.finishAndReleaseAll();
  }

  @ParameterizedTest
  @CsvSource({"31, 8, 0", "32, 8, 1000", "32, 3, 0", "1000, 5000, 2000"})
  void onlyManyOpenCommitsThatTakeSomeTimeMakeAGap(int open, long tookMillis, long gapMicros) {
    var gap = new ReadGap();
    for (int i = 0; i <= open; i++) {
      gap.onCommit();
    }
    gap.onAnswer(MILLISECONDS.toNanos(tookMillis));

    assertThat(NANOSECONDS.toMicros(gap.nanos())).isEqualTo(gapMicros);
  }

  @Test
  void readingGoesOnAfterTheGap() {
    read(100, true);
    assertThat(channel.config().isAutoRead()).isFalse();

    passGap();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aGapAndAPauseDoNotEndEachOther() {
    read(100, true);
    control.setPaused(true);
    passGap();
    assertThat(channel.config().isAutoRead()).isFalse();

    read(100, true);
    control.setPaused(false);
    assertThat(channel.config().isAutoRead()).isFalse();
    passGap();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void noGapFollowsALongReadOrHalfOfARequest() {
    read(16 << 10, true);
    assertThat(channel.config().isAutoRead()).isTrue();

    read(100, false);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aConnectionThatEndsWithinAGapIsReadToItsEnd() {
    read(100, true);
    control.discardTheRest();
    read(100, true);

    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void read(int bytes, boolean endsRequest) {
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    if (endsRequest) {
      control.requestRead();
    }
    control.endRead(GAP_NANOS);
  }

  private void passGap() {
    channel.advanceTimeBy(GAP_NANOS, NANOSECONDS);
    channel.runPendingTasks();
  }
}
