package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clients that together send, or leave unread, more than the node's 1 GiB could hold. */
class CrowdTest extends InShell {
  private static final int CLIENTS = 80;
  private static final String NOTES =
      "\"members\":{\"m\":{\"query\":\"MATCH (n:Note) RETURN n.text AS text\"}}";
  static final String HANDSHAKE =
      """
      GET /v1/ws HTTP/1.1\r
      Host: localhost\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r
      Sec-WebSocket-Version: 13\r
      \r
      """;

  private final List<Socket> sockets = Collections.synchronizedList(new ArrayList<>());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : List.copyOf(sockets)) {
      socket.close();
    }
    threads.close();
  }

  @Test
  void aLongRequestWithNoTokenIsRefusedBeforeItIsRead() throws Exception {
    Files.writeString(shell.folder.resolve("secret"), "0f5c1d7e9a3b48c2a6e1f0d4b7c8e912");
    shell.cluster(port, "--voters", 1, "--", "--secret-file", "secret");

    Socket page = send(connect(), post("/v1/commit", Limits.REQUEST_BYTES));
    assertThat(readThrough(page, "}")).contains("401", "unauthorized");

    Socket console = openWebSocket();
    console.getOutputStream().write(frame(" ".repeat(1 << 20)), 0, 100_000);
    assertThat(readThrough(console, "first")).contains("unauthorized");
  }

  @Test
  void idleStrangersDoNotKeepOutAClientWithAToken() throws Exception {
    Files.writeString(shell.folder.resolve("secret"), "0f5c1d7e9a3b48c2a6e1f0d4b7c8e912");
    String token = shell.abreast("token", "--secret-file", "secret", "--role", "read").result();
    String auth = "{\"op\":\"auth\",\"token\":\"" + token.strip() + "\"}";
    String node =
        "ulimit -n 700; exec \"$0\" node --data d --listen $1 --voters $1 --secret-file secret";
    shell
        .start("bash", "-c", node, Shell.LAUNCHER, "127.0.0.1:" + port)
        .awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    try (Wire before = new Wire(port)) {
      before.send(auth).expect("hello");
      for (int i = 0; i < 900; i++) {
        readThrough(send(connect(), "GET /readyz HTTP/1.1\r\n\r\n"), "ready\n");
      }
      try (Wire after = new Wire(port)) {
        after.send(auth).expect("hello");
      }
      before.send("{\"op\":\"query\",\"id\":1," + NOTES + "}").expect("result");
    }
  }

  @Test
  void largeRequestsTakeTurns() throws Exception {
    shell.cluster(port, "--voters", 1);
    byte[] commit = frame("{\"op\":\"commit\",\"id\":1,\"do\":[" + " ".repeat(15 << 20) + "]}");
    CountDownLatch started = new CountDownLatch(CLIENTS);
    long overlapEnds = System.nanoTime() + TimeUnit.SECONDS.toNanos(4);
    Callable<String> writer =
        () -> {
          Socket socket = openWebSocket();
          socket.getOutputStream().write(commit, 0, commit.length - 1);
          started.countDown();
          // The uploads overlap as far as the node lets them.
          var _ = started.await(overlapEnds - System.nanoTime(), TimeUnit.NANOSECONDS);
          socket.getOutputStream().write(commit, commit.length - 1, 1);
          return readThrough(socket, "committed");
        };
    for (Future<String> answer : threads.invokeAll(Collections.nCopies(CLIENTS, writer))) {
      assertThat(answer.get()).endsWith("committed");
    }
  }

  @Test
  void stalledReadersOfLargeSnapshotsGiveWay() throws Exception {
    shell.cluster(port, "--voters", 1);
    putLongNote(1);
    byte[] subscribe = frame("{\"op\":\"subscribe\",\"id\":1," + NOTES + "}");
    for (int i = 0; i < CLIENTS; i++) {
      Socket stalled = openWebSocket();
      stalled.getOutputStream().write(subscribe);
      assertThat(readThrough(stalled, "snapshot", "overloaded"))
          .containsAnyOf("snapshot", "overloaded");
    }
    Shell.await(() -> http(port, "/v1/query", "{" + NOTES + "}").statusCode() == 200);
  }

  @Test
  void moreThanFitsOneMessageIsSplitInAFeedAndRefusedInARead() throws Exception {
    shell.cluster(port, "--voters", 1);
    for (int id = 1; id <= 5; id++) {
      putLongNote(id);
    }
    try (Wire mirror = new Wire(port)) {
      mirror.expect("hello");
      mirror.send("{\"op\":\"changes\",\"id\":1,\"after\":0}").expect("subscribed");
      for (int revisions = 0; revisions < 5; ) {
        revisions += mirror.expect("changed").path("revisions").size();
      }
    }
    String each = "\"%d\":{\"query\":\"MATCH (n:Note {id: %<d}) RETURN n.text\"}";
    String members = IntStream.rangeClosed(1, 5).mapToObj(each::formatted).collect(joining(","));
    assertThat(http(port, "/v1/query", "{\"members\":{" + members + "}}").body())
        .contains("too_large");
  }

  @Test
  void pipelinedRequestsAreNotReadWhileOneWaits() throws Exception {
    shell.cluster(port, "--voters", 1);
    String waits = "{\"min\":99,\"wait_ms\":5000,\"members\":{\"m\":{\"query\":\"RETURN 1\"}}}";
    String head = post("/v1/query", 1_000_000);
    String half = " ".repeat(500_000);
    Socket socket = send(connect(), post("/v1/query", waits.length()) + waits + head + half);
    // Each write ends in the middle of a body, where the decoders want more.
    byte[] many = (half + head + half).getBytes(UTF_8);
    AtomicLong sent = new AtomicLong();
    Future<?> _ =
        threads.submit(() -> {
          while (sent.addAndGet(many.length) < 2L << 30) {
            socket.getOutputStream().write(many);
          }
          return null;
        });
    assertThat(readThrough(socket, "behind")).endsWith("behind");
    assertThat(sent.get()).as("bytes that the node and the kernel took").isLessThan(64 << 20);
  }

  @Test
  void aBrokenHandshakeOrRequestIsRefusedQuietly() throws Exception {
    shell.cluster(port, "--voters", 1);
    assertThat(readThrough(send(connect(), HANDSHAKE.replace(": 13", ": 8")), "\r\n\r\n"))
        .contains("426", "sec-websocket-version: 13");
    Socket quitter = send(connect(), post("/v1/commit", 9) + "{");
    quitter.shutdownOutput();
    quitter.getInputStream().readAllBytes();
    send(connect(), HANDSHAKE + "too early").getInputStream().readAllBytes();
    assertThat(http(port, "/readyz", null).statusCode()).isEqualTo(200);
    assertThat(Files.readString(shell.folder.resolve("data/voter-1.log"))).doesNotContain("ERROR");
  }

  @Test
  void aStoppingNodeSaysHelloBeforeAnythingElse() throws Exception {
    String address = "127.0.0.1:" + port;
    Shell.Program node =
        shell.abreast("node", "--data", "d", "--listen", address, "--voters", address);
    node.awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    // The node waits a while for this console, which never answers its close.
    readThrough(openWebSocket(), "hello");
    node.process().destroy();
    try {
      while (node.process().isAlive()) {
        try (Socket late = send(connect(), HANDSHAKE)) {
          assertThat(readThrough(late, "\"hello\"", "\"error\"")).doesNotEndWith("\"error\"");
        }
      }
    } catch (SocketException stopped) {
      assertThat(node.exitCode()).isIn(0, 143);
    }
  }

  private void putLongNote(int id) throws Exception {
    String put =
        "{\"do\":[{\"put\":[\"Note\",%d],\"set\":{\"text\":\"%s\"}}]}"
            .formatted(id, "x".repeat(15 << 20));
    assertThat(http(port, "/v1/commit", put).statusCode()).isEqualTo(200);
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setSoTimeout(Shell.TIMEOUT_SECONDS * 1000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }

  private Socket openWebSocket() throws IOException {
    Socket socket = send(connect(), HANDSHAKE);
    assertThat(readThrough(socket, "\r\n\r\n")).contains("101");
    return socket;
  }

  private static Socket send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String post(String path, int bodyBytes) {
    return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
        .formatted(path, bodyBytes);
  }

  /** One text frame, with a mask of zeros. The message is ASCII. */
  private static byte[] frame(String message) {
    int length = message.length();
    ByteBuffer frame = ByteBuffer.allocate(length + (length < 126 ? 6 : 14)).put((byte) 0x81);
    if (length < 126) {
      frame.put((byte) (0x80 | length));
    } else {
      frame.put((byte) 0xff).putLong(length);
    }
    return frame.putInt(0).put(message.getBytes(UTF_8)).array();
  }

  /** Reads until the text ends in one of these, or the connection does. */
  static String readThrough(Socket socket, String... ends) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    while (List.of(ends).stream().noneMatch(text.toString(UTF_8)::endsWith)) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        break;
      }
      text.write(next);
    }
    return text.toString(UTF_8);
  }
}
