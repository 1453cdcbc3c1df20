package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A graph at its limit, as clients and operators see it. */
class FullGraphTest extends InShell {
  @Test
  void growthIsRefusedAfterAWarningAndADeleteMakesRoom() throws Exception {
    var node = shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    shell.abreast("query", url, "--timeout", 60, "RETURN 1").result();
    assertThat(put(1, 900_000).statusCode()).isEqualTo(200);
    node.awaitOutput("Short of memory");
    assertThat(shell.abreast("status", url).result()).contains("WARNING", "limit of 1 MiB");
    assertThat(http(port, "/metrics", null).body()).contains("abreast_graph_limit_bytes 1048576");

    HttpResponse<String> refused = put(2, 200_000);
    assertThat(refused.statusCode()).isEqualTo(507);
    assertThat(json(refused.body()).path("code").asString()).isEqualTo("graph_full");
    shell.abreast("commit", url, "{\"do\":[{\"delete\":[\"Doc\",1]}]}").result();
    assertThat(put(2, 200_000).statusCode()).isEqualTo(200);
  }

  @Test
  void anImportThatAFullGraphRefusedIsNotTakenForOneThatEnded() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    shell.abreast("query", url, "--timeout", 60, "RETURN 1").result();
    fill(port);
    Files.writeString(
        shell.folder.resolve("fee.jsonl"), "{\"do\":[{\"put\":[\"Fee\",1],\"add\":{\"n\":1}}]}");
    for (int run = 0; run < 2; run++) {
      assertThat(shell.abreast("import", url, "fee.jsonl").exitCode()).isEqualTo(3);
    }

    var rerun = new CompletableFuture<Shell.Program>();
    var hasRoom = new AtomicBoolean();
    HoldingLink.Moment checked =
        _ -> {
          if (rerun.join().out().contains("commits with") && !hasRoom.getAndSet(true)) {
            shell.abreast("commit", url, "{\"do\":[{\"delete\":[\"Doc\",0]}]}").result();
          }
          return false;
        };
    try (var link = new HoldingLink(port, checked)) {
      rerun.complete(shell.abreast("import", link.url(), "--timeout=300", "fee.jsonl"));
      assertThat(rerun.join().result()).contains("Loaded 1 change");
    }
  }

  @Test
  void anImportOfDeletesMakesRoom() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    shell.abreast("query", url, "--timeout", 60, "RETURN 1").result();
    fill(port);
    Files.writeString(shell.folder.resolve("old.jsonl"), "{\"do\":[{\"delete\":[\"Doc\",0]}]}");
    shell.abreast("import", url, "old.jsonl").result();
    assertThat(put(0, 500_000).statusCode()).isEqualTo(200);

    fill(port);
    assertThat(
            http(
                    port,
                    "/v1/commit",
                    "{\"do\":[{\"put\":[\"_Import\",1],\"set\":{\"text\":\"%s\"}}]}"
                        .formatted("x".repeat(50_000)))
                .statusCode())
        .as("no vertex has room past the limit")
        .isEqualTo(507);
  }

  /** A revision would tell the client that no attempt at this commit can apply. */
  @Test
  void theRefusalOfAConstraintsIndexSpeaksOnlyForItsAttempt() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    shell.abreast("query", url, "--timeout", 60, "RETURN 1").result();
    shell
        .abreast(
            "commit",
            url,
            "{\"do\":[{\"cypher\":\"UNWIND range(1, 5000) AS i CREATE (:Truck {id: i})\"}]}")
        .result();

    HttpResponse<String> answer;
    int seq = 0;
    do {
      answer =
          http(
              port,
              "/v1/commit",
              "{\"writer\":\"w\",\"seq\":%1$d,\"do\":[{\"cypher\":\"CREATE CONSTRAINT c%1$d FOR (t:Truck) REQUIRE t.p%1$d IS UNIQUE\"}]}"
                  .formatted(++seq));
    } while (answer.statusCode() == 200);
    var refusal = json(answer.body());
    assertThat(refusal.path("code").asString()).isEqualTo("graph_full");
    assertThat(refusal.has("revision")).isFalse();
  }

  /** Leaves no room for any further vertex. */
  static void fill(int port) throws Exception {
    for (int id = 0, length = 1 << 19; length > 0; id++) {
      if (put(port, id, length).statusCode() != 200) {
        length /= 2;
      }
    }
  }

  private HttpResponse<String> put(int id, int length) throws Exception {
    return put(port, id, length);
  }

  private static HttpResponse<String> put(int port, int id, int length) throws Exception {
    String commit =
        "{\"do\":[{\"put\":[\"Doc\",%d],\"set\":{\"text\":\"%s\"}}]}"
            .formatted(id, "x".repeat(length));
    return http(port, "/v1/commit", commit);
  }
}
