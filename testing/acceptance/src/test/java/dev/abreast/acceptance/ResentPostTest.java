package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.abreast.protocol.Protocol;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A write that a command sends to several nodes applies once, however late one of them acts. */
class ResentPostTest extends WithTenants {
  private record Held(String body, String key) {}

  @Test
  void aDefineThatANodeHeldBackUndoesNoLaterOne() throws Exception {
    start(0);
    var held = new CompletableFuture<Held>();
    HttpServer mute =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mute.createContext(
        "/v1/definitions",
        exchange -> {
          String key = exchange.getRequestHeaders().getFirst(Protocol.RETRY_KEY_HEADER);
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          held.complete(new Held(body, Objects.requireNonNullElse(key, "none")));
          exchange.close();
        });
    passOnStatus(mute);
    mute.start();
    try {
      String first = "127.0.0.1:" + mute.getAddress().getPort();
      Files.writeString(shell.folder.resolve("open.json"), quoted("{'open':{'query':'RETURN 1'}}"));
      shell.abreast("define", "--url", first, url, "--token", admin, "open.json").result();
      shell
          .abreast("define", "--url", first, "--token", admin, "open.json")
          .awaitOutput("unknown_outcome");
    } finally {
      mute.stop(0);
    }
    long removed = define("{'open':null}");

    JsonNode late = postKeyed("/v1/definitions", held.join().body(), held.join().key());

    assertThat(late.get("revision").asLong()).isLessThan(removed);
    assertThat(shell.abreast("define", url, "--token", admin).result()).doesNotContain("open");
  }

  @Test
  void aDefineThatWasGivenUpUndoesNoLaterOne() throws Exception {
    start(0);
    var late = new CompletableFuture<String[]>();
    HttpServer mute =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mute.createContext(
        "/v1/definitions",
        exchange -> {
          late.complete(
              exchange.getRequestHeaders().entrySet().stream()
                  .filter(header -> header.getKey().matches("Abreast.*|Authorization"))
                  .flatMap(header -> Stream.of(header.getKey(), header.getValue().getFirst()))
                  .toArray(String[]::new));
          exchange.close();
        });
    passOnStatus(mute);
    mute.start();
    String open = quoted("{'open':{'query':'RETURN 1'}}");
    try {
      Files.writeString(shell.folder.resolve("open.json"), open);
      String address = "127.0.0.1:" + mute.getAddress().getPort();
      shell
          .abreast("define", "--url", address, "--token", admin, "open.json")
          .awaitOutput("unknown_outcome");
    } finally {
      mute.stop(0);
    }
    define("{'open':{'query':'RETURN 2'}}");

    JsonNode answer = Wire.json(Wire.http(port, "/v1/definitions", open, late.join()).body());

    assertThat(late.join()).contains("Abreast-cluster", "Abreast-deadline");
    assertThat(code(answer)).isEqualTo("guard_failed");
    assertThat(shell.abreast("define", url, "--token", admin, "--json").result())
        .contains("RETURN 2");
  }

  @Test
  void aDefineGoesWithoutItsKeyWhenWriterNamesAreUsedUp() throws Exception {
    HttpServer full =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    full.createContext(
        "/v1/definitions",
        exchange -> {
          boolean hasKey = exchange.getRequestHeaders().containsKey(Protocol.RETRY_KEY_HEADER);
          String answer =
              hasKey ? "{'code':'graph_full','message':'no names'}" : "{'revision':7,'time':1}";
          exchange.sendResponseHeaders(hasKey ? 507 : 200, 0);
          exchange.getResponseBody().write(quoted(answer).getBytes(UTF_8));
          exchange.close();
        });
    full.start();
    try {
      String address = "127.0.0.1:" + full.getAddress().getPort();
      Files.writeString(shell.folder.resolve("none.json"), quoted("{'open':null}"));
      assertThat(shell.abreast("define", "--url", address, "none.json").result())
          .contains("defined at revision 7");
    } finally {
      full.stop(0);
    }
  }

  @Test
  void theHeaderServesACommitThatHasNoKeyOfItsOwn() throws Exception {
    start(0);
    String commit = quoted("{'do':[{'put':['Load',1],'add':{'kg':1}}]}");
    JsonNode first = postKeyed("/v1/commit", commit, "one");
    assertThat(code(first)).isEqualTo("ok");
    assertThat(postKeyed("/v1/commit", commit, "one")).isEqualTo(first);
    assertThat(code(postKeyed("/v1/commit", commit, "no spaces"))).isEqualTo("bad_request");
  }

  /** A command sends its write to the node that has told it the cluster's id and time. */
  private void passOnStatus(HttpServer mute) throws Exception {
    byte[] status =
        Wire.http(port, "/v1/status", null, "Authorization", "Bearer " + admin)
            .body()
            .getBytes(UTF_8);
    mute.createContext(
        "/v1/status",
        exchange -> {
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
  }

  private JsonNode postKeyed(String path, String body, String key) throws Exception {
    String[] headers = {"Authorization", "Bearer " + admin, Protocol.RETRY_KEY_HEADER, key};
    return Wire.json(Wire.http(port, path, body, headers).body());
  }
}
