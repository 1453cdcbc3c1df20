package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node tells its clients of its cluster and the other nodes. */
class HintsTest extends InShell {
  @Test
  void aClientHearsOfEachNodeThatJoins() throws Exception {
    startVoter();
    try (Wire wire = new Wire(port)) {
      assertThat(wire.expect("hello").has("nodes")).isFalse();
      for (int joining : List.of(port + 3, port + 6)) {
        shell.node("replica-" + joining, joining, List.of(port));
        Shell.await(() -> wire.expect("alive").path("nodes").toString().contains(":" + joining));
      }
    }
  }

  @Test
  void aGreetingSaysHowManyNodesShareItsUrl() throws Exception {
    Object[] shared = {"--client-url", "http://127.0.0.1:" + (port + 9)};
    startVoter(shared);
    shell.node("replica", port + 3, List.of(port), shared);
    Shell.await(() -> {
      try (Wire wire = new Wire(port)) {
        return wire.expect("hello").path("shared_by").asInt(1) == 2;
      }
    });
  }

  @Test
  void aNodeWhoseClusterHasBeenReplacedGreetsNobody() throws Exception {
    Shell.Program old = startVoter();
    shell.node("replica", port + 3, List.of(port)).awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port + 3, "GET") == 200);
    old.process().destroyForcibly().waitFor();
    shell.loneVoter("another", port);
    Shell.await(() -> Wire.http(port + 3, "/v1/status", null).body().contains("refuses this node"));
    assertThatThrownBy(() -> new Wire(port + 3).close()).hasStackTraceContaining("503");
  }

  private Shell.Program startVoter(Object... options) throws Exception {
    var voter = shell.loneVoter("voter", port, options).awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    return voter;
  }
}
