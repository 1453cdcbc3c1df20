package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A limit on the size of files stands in for a disk that refuses a write. */
class FullDiskTest extends InShell {
  @Test
  void aVoterThatCannotWriteExitsAndKeepsAllThatItAcknowledged() throws Exception {
    String node =
        "exec \"$0\" node --data d --listen 127.0.0.1:%1$d --voters 127.0.0.1:%1$d".formatted(port);
    var limited = shell.start("bash", "-c", "ulimit -f 2048; " + node, Shell.LAUNCHER);
    Shell.await(() -> status("/readyz", null) == 200);

    String put =
        "{\"do\":[{\"put\":[\"Note\",%d],\"set\":{\"text\":\"" + "x".repeat(100_000) + "\"}}]}";
    int acknowledged = 0;
    while (acknowledged < 100 && status("/v1/commit", put.formatted(acknowledged)) == 200) {
      acknowledged++;
    }
    assertThat(acknowledged).isBetween(1, 21);
    assertThat(limited.exitCode()).isEqualTo(1);
    assertThat(limited.err()).contains("Cannot write the log");

    shell.start("bash", "-c", node, Shell.LAUNCHER);
    Shell.await(() -> status("/readyz", null) == 200);
    String count = "{\"members\":{\"m\":{\"query\":\"MATCH (n:Note) RETURN count(n)\"}}}";
    assertThat(json(http(port, "/v1/query", count).body()).at("/members/m/rows/0/0").asInt())
        .isBetween(acknowledged, acknowledged + 1);
  }

  /** The answer's HTTP status, or 0 if the node is down. */
  private int status(String path, String body) throws InterruptedException {
    try {
      return http(port, path, body).statusCode();
    } catch (IOException down) {
      return 0;
    }
  }
}
