package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.protocol.Protocol;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A console that is far from the node's socket, as it is behind a proxy. */
class SlowLinkTest extends InShell {
  private static final String SUBSCRIBE =
      "{\"op\":\"subscribe\",\"id\":1,\"members\":{\"m\":{\"query\":\"MATCH (n:Note) RETURN n.text\"}}}";

  @Test
  void pushesThatOnlyAProxyHasReadAreMergedAndTheGroupIsToldThatItLags() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (var console = new Frames(port, "")) {
      console.next();
      console.send(Frames.TEXT, SUBSCRIBE.getBytes(UTF_8));
      console.skipTo("snapshot");

      console.answersPings = false;
      long last = 0;
      for (int i = 0; i < 100; i++) {
        last = putNote(i + "x".repeat(4000));
      }
      assertThat(console.skipTo("lagging")).as("pushes and keep-alives before it").isLessThan(50);

      console.answersPings = true;
      console.send(Frames.PONG, console.lastPing);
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
    try (var console = new Frames(port, "?parts=1")) {
      assertThat(json(console.next()).path("features").toString()).contains("parts");
      console.send(Frames.TEXT, SUBSCRIBE.getBytes(UTF_8));
      var whole = new StringBuilder();
      for (String part = "{"; part.charAt(0) != Protocol.LAST_PART; ) {
        part = console.next();
        assertThat(part.getBytes(UTF_8).length).isLessThanOrEqualTo(1 + Protocol.PART_BYTES);
        whole.append(part.startsWith("{") ? "" : part.substring(1));
      }
      assertThat(json(whole.toString()).at("/members/m/rows/0/0").asString()).isEqualTo(text);
    }
  }

  private long putNote(String text) throws Exception {
    String put = "{\"do\":[{\"put\":[\"Note\",1],\"set\":{\"text\":\"" + text + "\"}}]}";
    return json(http(port, "/v1/commit", put).body()).path("revision").asLong();
  }

  /** A WebSocket by hand, since a library would answer every ping. */
  private static final class Frames implements AutoCloseable {
    static final int TEXT = 0x81;
    static final int PING = 0x89;
    static final int PONG = 0x8a;

    private final Socket socket;
    private final DataInputStream in;
    boolean answersPings = true;
    byte[] lastPing;

    Frames(int port, String query) throws IOException {
      socket = new Socket(InetAddress.getLoopbackAddress(), port);
      socket.setSoTimeout(Shell.TIMEOUT_SECONDS * 1000);
      in = new DataInputStream(socket.getInputStream());
      String handshake = CrowdTest.HANDSHAKE.replace("/v1/ws", "/v1/ws" + query);
      socket.getOutputStream().write(handshake.getBytes(UTF_8));
      assertThat(CrowdTest.readThrough(socket, "\r\n\r\n")).contains("101");
    }

    /** The payload is short, and its mask is zero. */
    void send(int kind, byte[] payload) throws IOException {
      var frame = ByteBuffer.allocate(6 + payload.length);
      frame.put((byte) kind).put((byte) (0x80 | payload.length)).putInt(0).put(payload);
      socket.getOutputStream().write(frame.array());
    }

    String next() throws IOException {
      while (true) {
        int kind = in.readUnsignedByte();
        int length = in.readUnsignedByte();
        byte[] payload = in.readNBytes(length == 126 ? in.readUnsignedShort() : length);
        if (kind != PING) {
          return new String(payload, UTF_8);
        }
        lastPing = payload;
        if (answersPings) {
          send(PONG, payload);
        }
      }
    }

    /** Returns how many messages came before one with this op. */
    int skipTo(String op) throws IOException {
      int skipped = 0;
      while (!json(next()).path("op").asString().equals(op)) {
        skipped++;
      }
      return skipped;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
