package dev.abreast.acceptance;

import static dev.abreast.acceptance.RawSocket.frame;
import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.protocol.Protocol;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A console that is far from the node's socket, as it is behind a proxy. */
class SlowLinkTest extends InShell {
  private static final String SUBSCRIBE =
      "{\"op\":\"subscribe\",\"id\":1,\"members\":{\"m\":{\"query\":\"MATCH (n:Note) RETURN n.text\"}}}";

  @Test
  void pushesThatOnlyAProxyHasReadAreMergedAndTheGroupIsToldThatItLags() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (var console = new RawSocket(port).upgrade("")) {
      console.next();
      console.send(frame(SUBSCRIBE));
      console.skipTo("snapshot");

      console.answersPings = false;
      long last = 0;
      for (int i = 0; i < 100; i++) {
        last = putNote(i + "x".repeat(4000));
      }
      assertThat(console.skipTo("lagging")).as("pushes and keep-alives before it").isLessThan(50);
      awaitGroupsAt(last);

      console.answersPings = true;
      console.send(frame(RawSocket.PONG, console.lastPing));
      JsonNode push;
      do {
        push = json(console.next());
      } while (!push.has("revision"));
      assertThat(push.path("revision").asLong()).isEqualTo(last);
    }
  }

  @Test
  void aLongPushComesInPartsThatAreEachText() throws Exception {
    shell.cluster(port, "--voters", 1);
    String text = "aé€😀".repeat(20_000);
    putNote(text);
    try (var console = new RawSocket(port).upgrade("?parts=1")) {
      assertThat(json(console.next()).path("features").toString()).contains("parts");
      console.send(frame(SUBSCRIBE));
      var whole = new StringBuilder();
      for (String part = "{"; part.charAt(0) != Protocol.LAST_PART; ) {
        part = console.next();
        assertThat(part.getBytes(UTF_8).length).isLessThanOrEqualTo(1 + Protocol.PART_BYTES);
        whole.append(part.startsWith("{") ? "" : part.substring(1));
      }
      assertThat(json(whole.toString()).at("/members/m/rows/0/0").asString()).isEqualTo(text);
    }
  }

  /** A commit is acknowledged before its groups are cut. Groups of one view are cut in one turn. */
  private void awaitGroupsAt(long revision) throws Exception {
    try (var newer = new RawSocket(port).upgrade("")) {
      newer.send(frame(SUBSCRIBE));
      JsonNode message;
      do {
        message = json(newer.next());
      } while (!message.path("op").asString().equals("snapshot"));
      assertThat(message.path("revision").asLong()).isEqualTo(revision);
    }
  }

  private long putNote(String text) throws Exception {
    String put = "{\"do\":[{\"put\":[\"Note\",1],\"set\":{\"text\":\"" + text + "\"}}]}";
    return json(http(port, "/v1/commit", put).body()).path("revision").asLong();
  }
}
