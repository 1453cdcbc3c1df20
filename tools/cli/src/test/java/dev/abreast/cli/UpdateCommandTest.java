package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpServer;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class UpdateCommandTest {
  private final List<HttpServer> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.stop(0));
  }

  @ParameterizedTest
  @CsvSource({"8, false", "9, true", "10, true"})
  void theFirstReadyNodeTellsWhetherRowsAreOrdered(int level, boolean expected) throws Exception {
    UpdateCommand update =
        withStatuses(
            "{\"ready\":false,\"feature_level\":%d}".formatted(expected ? 1 : 9),
            "{\"ready\":true,\"feature_level\":%d}".formatted(level));

    assertThat(update.ordersRows()).isEqualTo(expected);
  }

  @Test
  void aNodeFromBeforeFeatureLevelsOrdersNoRows() throws Exception {
    assertThat(withStatuses("{\"ready\":true}").ordersRows()).isFalse();
  }

  @Test
  void itDoesNotGuessWhileNoNodeIsReady() throws Exception {
    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(withStatuses("{\"ready\":false,\"feature_level\":9}")::ordersRows)
        .returns(ErrorCode.UNAVAILABLE, AbreastException::code);
  }

  private UpdateCommand withStatuses(String... statuses) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("MATCH (v) SET v.n = 1"));
    for (String status : statuses) {
      HttpServer node =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      node.createContext(
          "/v1/status",
          exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(status.getBytes(UTF_8));
            exchange.close();
          });
      node.start();
      nodes.add(node);
      arguments.add("--url=127.0.0.1:" + node.getAddress().getPort());
    }
    UpdateCommand update = new UpdateCommand();
    new CommandLine(update).parseArgs(arguments.toArray(String[]::new));
    return update;
  }
}
