package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BufferAccountTest {
  private static final long DIRECT_BYTES = Runtime.getRuntime().maxMemory();
  private static final long PIECE = DIRECT_BYTES / 1000;

  private final PortCounters port = new PortCounters(100, 100, new PrometheusRegistry());

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allUsesFitTogetherInBuffersOfTwiceTheirSizeAndNoneIsShutOut(boolean answersComeFirst) {
    long answers = answersComeFirst ? fill(port.answers) : 0;
    long beginnings = 0;
    for (; !port.beginnings.isFull(); beginnings += PIECE) {
      port.beginnings.add(PIECE);
    }
    answers += fill(port.answers);
    long requests = fill(port.requests);

    assertThat(2 * (answers + beginnings + requests)).isLessThan(DIRECT_BYTES / 5 * 4);
    assertThat(Math.min(answers, Math.min(beginnings, requests))).isGreaterThan(5 * PIECE);
  }

  private static long fill(MessageMemory memory) {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    long taken = 0;
    while (memory.tryTake(channel, PIECE) != null) {
      taken += PIECE;
    }
    return taken;
  }
}
