package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a node tells its clients when it has lost touch with the cluster. */
class NodeLagTest extends InShell {
  @Test
  void aReplicaSaysThatItLagsWhileItsVoterIsPausedAndThenThatItHasRecovered() throws Exception {
    ProcessHandle voter =
        shell
            .cluster(port, "--voters", 1, "--replicas", 1)
            .process()
            .descendants()
            .filter(node -> node.info().commandLine().orElse("").contains("voter-1"))
            .findFirst()
            .orElseThrow();
    int replica = port + 3;
    assertThat(json(http(replica, "/v1/status", null).body()).path("role").asString())
        .isEqualTo("replica");
    try (var settled = new Wire(replica)) {
      settled.expect("hello");
      signal("STOP", voter);
      try {
        settled.next(message -> message.path("ms").asLong() >= 1500);
        try (var scout = new Wire(replica)) {
          scout.expect("hello");
          assertThat(scout.expect("node_lag").path("ms").asLong()).isGreaterThanOrEqualTo(1500);
        }
      } finally {
        signal("CONT", voter);
      }
      assertThat(settled.expect("node_lag").path("ms").asLong()).isZero();
    }
  }

  private static void signal(String name, ProcessHandle process) throws Exception {
    String command = "kill -" + name + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
