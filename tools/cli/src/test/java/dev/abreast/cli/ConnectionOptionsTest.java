package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ConnectionOptionsTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "24, 1"})
  void aWriteInDoubtGoesToTheNextNodeOnlyWhileItsKeyIsRemembered(long hours, int expected)
      throws Exception {
    var arrivals = new AtomicInteger();
    HttpServer mute =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mute.createContext(
        DefineCommand.PATH,
        exchange -> {
          arrivals.incrementAndGet();
          exchange.close();
        });
    mute.start();
    try {
      String url = "--url=127.0.0.1:" + mute.getAddress().getPort();
      var options = CommandLine.populateCommand(new ConnectionOptions(), url, url);
      options.clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours * arrivals.get()));

      assertThatExceptionOfType(AbreastException.class)
          .isThrownBy(() -> options.post(DefineCommand.PATH, new byte[0]))
          .returns(ErrorCode.UNKNOWN_OUTCOME, AbreastException::code);

      assertThat(arrivals).hasValue(expected);
    } finally {
      mute.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, bad_request, -1, UNKNOWN_OUTCOME",
    "1, forbidden, -1, UNKNOWN_OUTCOME",
    "1, too_large, -1, UNKNOWN_OUTCOME",
    "1, too_large, 7, TOO_LARGE",
    "1, bad_value, 7, BAD_VALUE",
    "1, outcome_forgotten, -1, OUTCOME_FORGOTTEN",
    "0, bad_request, -1, BAD_REQUEST"
  })
  void onlyTheLogsRefusalEndsTheDoubtAboutAnUnansweredWrite(
      int unanswered, String refusal, long revision, ErrorCode expected) throws Exception {
    byte[] answer =
        "{\"code\":\"%s\",\"message\":\"the reason\"%s}"
            .formatted(refusal, revision < 0 ? "" : ",\"revision\":" + revision)
            .getBytes(UTF_8);
    var arrivals = new AtomicInteger();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        DefineCommand.PATH,
        exchange -> {
          if (arrivals.incrementAndGet() > unanswered) {
            exchange.sendResponseHeaders(400, answer.length);
            exchange.getResponseBody().write(answer);
          }
          exchange.close();
        });
    node.start();
    try {
      String url = "--url=127.0.0.1:" + node.getAddress().getPort();
      var options = CommandLine.populateCommand(new ConnectionOptions(), url, url);

      assertThatExceptionOfType(AbreastException.class)
          .isThrownBy(() -> options.post(DefineCommand.PATH, new byte[0]))
          .withMessageContaining("the reason")
          .returns(expected, AbreastException::code);
    } finally {
      node.stop(0);
    }
  }

  @Test
  void aSilentNodeLeavesNoLaterWriteInDoubt() throws Exception {
    HttpServer mute = serve(HttpExchange::close);
    HttpServer node =
        serve(exchange -> {
          byte[] answer = "{\"code\":\"bad_query\",\"message\":\"no\"}".getBytes(UTF_8);
          boolean isRead = exchange.getRequestMethod().equals("GET");
          exchange.sendResponseHeaders(isRead ? 200 : 400, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    try {
      var options = CommandLine.populateCommand(new ConnectionOptions(), urlOf(mute), urlOf(node));
      var _ = options.get(DefineCommand.PATH);

      assertThatExceptionOfType(AbreastException.class)
          .isThrownBy(() -> options.post(DefineCommand.PATH, new byte[0]))
          .returns(ErrorCode.BAD_QUERY, AbreastException::code);
    } finally {
      mute.stop(0);
      node.stop(0);
    }
  }

  @Test
  void aTokenServesWhileItsFileIsReplaced(@TempDir Path folder) throws Exception {
    HttpServer echo =
        serve(exchange -> {
          String bearer = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(bearer.getBytes(UTF_8));
          exchange.close();
        });
    try {
      Path file = folder.resolve("token");
      var options =
          CommandLine.populateCommand(new ConnectionOptions(), urlOf(echo), "--token-file=" + file);
      for (String text : List.of("first\n", "")) {
        Files.writeString(file, text);
        assertThat(options.get(DefineCommand.PATH)).asString(UTF_8).isEqualTo("Bearer first");
      }
      Files.delete(file);
      assertThat(options.get(DefineCommand.PATH)).asString(UTF_8).isEqualTo("Bearer first");
      Files.writeString(file, "second");
      assertThat(options.get(DefineCommand.PATH)).asString(UTF_8).isEqualTo("Bearer second");
    } finally {
      echo.stop(0);
    }
  }

  private static HttpServer serve(HttpHandler definitions) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(DefineCommand.PATH, definitions);
    server.start();
    return server;
  }

  private static String urlOf(HttpServer server) {
    return "--url=127.0.0.1:" + server.getAddress().getPort();
  }
}
