package dev.abreast.acceptance;

import static dev.abreast.acceptance.RawSocket.frame;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a stopping node does for the clients that ask for a handover. */
class HandoverTest extends InShell {
  @Test
  void aStoppingNodeServesAClientUntilItLeavesOrItsTimeIsUp() throws Exception {
    ProcessHandle replica =
        shell
            .cluster(port, "--voters", 1, "--replicas", 1)
            .process()
            .descendants()
            .filter(node -> node.info().commandLine().orElse("").contains("replica-1"))
            .findFirst()
            .orElseThrow();
    try (var prompt = new RawSocket(port + 3).upgrade("?handover=1");
        var tardy = new RawSocket(port + 3).upgrade("?handover=1")) {
      prompt.skipTo("hello");
      tardy.send(
          frame(
              "{'op':'subscribe','id':1,'members':{'m':{'query':'MATCH (t:T) RETURN t.id'}}}"
                  .replace('\'', '"')));
      tardy.skipTo("snapshot");

      replica.destroy();
      prompt.skipTo("stopping");
      tardy.skipTo("stopping");
      assertEnds(prompt.send(frame("{\"op\":\"leave\"}")));
      Wire.http(port, "/v1/commit", "{\"do\":[{\"put\":[\"T\",\"later\"]}]}");

      assertThat(tardy.readThrough("later")).endsWith("later");
      assertEnds(tardy);
    }
  }

  /** The last bytes are the reason that goes with the close code 1001. */
  private static void assertEnds(RawSocket socket) throws Exception {
    assertThat(socket.readThrough()).endsWith("Endpoint unavailable");
  }
}
