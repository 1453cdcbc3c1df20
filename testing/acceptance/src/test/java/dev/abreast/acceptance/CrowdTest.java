package dev.abreast.acceptance;

import static dev.abreast.acceptance.RawSocket.HANDSHAKE;
import static dev.abreast.acceptance.RawSocket.frame;
import static dev.abreast.acceptance.Wire.http;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.ChangeFeed;
import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Limits;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clients that together send, or leave unread, more than the node's 1 GiB could hold. */
@Serial
class CrowdTest extends InShell {
  private static final int CLIENTS = 80;
  private static final String NOTES =
      "\"members\":{\"m\":{\"query\":\"MATCH (n:Note) RETURN n.text AS text\"}}";

  private final List<RawSocket> sockets = Collections.synchronizedList(new ArrayList<>());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @AfterEach
  void hangUp() throws IOException {
    for (RawSocket socket : List.copyOf(sockets)) {
      socket.close();
    }
    threads.close();
  }

  @Test
  void aLongRequestWithNoTokenIsRefusedBeforeItIsRead() throws Exception {
    Files.writeString(shell.folder.resolve("secret"), "0f5c1d7e9a3b48c2a6e1f0d4b7c8e912");
    shell.cluster(port, "--voters", 1, "--", "--secret-file", "secret");

    RawSocket page = connect().send(post("/v1/commit", Limits.REQUEST_BYTES));
    assertThat(page.readThrough("}")).contains("401", "unauthorized");

    RawSocket console = connect().upgrade("");
    console.getOutputStream().write(frame(" ".repeat(1 << 20)), 0, 100_000);
    assertThat(console.readThrough("first")).contains("unauthorized");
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
        connect().send("GET /readyz HTTP/1.1\r\n\r\n").readThrough("ready\n");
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
          RawSocket socket = connect().upgrade("");
          socket.getOutputStream().write(commit, 0, commit.length - 1);
          started.countDown();
          // The uploads overlap as far as the node lets them.
          var _ = started.await(overlapEnds - System.nanoTime(), TimeUnit.NANOSECONDS);
          socket.getOutputStream().write(commit, commit.length - 1, 1);
          return socket.readThrough("committed");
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
      RawSocket stalled = connect().upgrade("");
      stalled.send(subscribe);
      assertThat(stalled.readThrough("snapshot", "overloaded"))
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
  void aRevisionPastOneMessageComesInPartsOnlyToAClientThatAsks() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Client client = Client.connect("127.0.0.1:" + port)) {
      // Each of these characters takes six bytes of JSON.
      var set = Update.setting(Map.of("text", "\1".repeat(2 << 20)));
      List<Change> puts = new ArrayList<>();
      long large = 0;
      for (int part = 0; part < 6; part++) {
        puts.add(new Change.Put(new VertexId("Note", part), set));
        var stage = new Stage("notes", part, part == 5);
        large = client.commit(Commit.of(puts.getLast()).asPart(stage)).get().revision();
      }
      client.commit(Commit.of()).get();
      var fed = new LinkedBlockingQueue<List<Change>>();
      ChangeFeed feed = client.changes(large - 1, revision -> fed.add(revision.changes()));
      Shell.await(() -> fed.size() == 2 || feed.ended().isDone());
      assertThat(fed.stream().map(List::size)).containsExactly(6, 0);
      assertThat(fed.element().equals(puts)).isTrue();

      try (Wire old = new Wire(port)) {
        old.expect("hello");
        old.send("{\"op\":\"changes\",\"id\":1,\"after\":" + (large - 1) + "}");
        assertThat(old.expect("error").path("code").asString()).isEqualTo("too_large");
      }
    }
  }

  @Test
  void aRevisionThatFitsOneMessageComesWholeSoThatItCannotAgeOutHalfWay() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Client client = Client.connect("127.0.0.1:" + port);
        Wire wire = new Wire(port)) {
      var set = Update.setting(Map.of("text", "x".repeat(1 << 20)));
      Change[] puts = new Change[6];
      Arrays.setAll(puts, id -> new Change.Put(new VertexId("Note", id), set));
      long large = client.commit(Commit.of(puts)).get().revision();
      wire.expect("hello");
      wire.send("{\"op\":\"changes\",\"id\":1,\"parts\":true,\"after\":" + (large - 1) + "}");
      wire.expect("subscribed");
      assertThat(wire.expect("changed").at("/revisions/0/do").size()).isEqualTo(6);
    }
  }

  @Test
  void pipelinedRequestsAreNotReadWhileOneWaits() throws Exception {
    shell.cluster(port, "--voters", 1);
    String waits = "{\"min\":99,\"wait_ms\":5000,\"members\":{\"m\":{\"query\":\"RETURN 1\"}}}";
    String head = post("/v1/query", 1_000_000);
    String half = " ".repeat(500_000);
    RawSocket socket = connect().send(post("/v1/query", waits.length()) + waits + head + half);
    // Each write ends in the middle of a body, where the decoders want more.
    byte[] many = (half + head + half).getBytes(UTF_8);
    AtomicLong sent = new AtomicLong();
    Future<?> _ =
        threads.submit(() -> {
          while (sent.addAndGet(many.length) < 2L << 30) {
            socket.send(many);
          }
          return null;
        });
    assertThat(socket.readThrough("behind")).endsWith("behind");
    assertThat(sent.get()).as("bytes that the node and the kernel took").isLessThan(64 << 20);
  }

  @Test
  void aBrokenHandshakeOrRequestIsRefusedQuietly() throws Exception {
    shell.cluster(port, "--voters", 1);
    assertThat(connect().send(HANDSHAKE.replace(": 13", ": 8")).readThrough("\r\n\r\n"))
        .contains("426", "sec-websocket-version: 13");
    RawSocket quitter = connect().send(post("/v1/commit", 9) + "{");
    quitter.shutdownOutput();
    quitter.getInputStream().readAllBytes();
    connect().send(HANDSHAKE + "too early").getInputStream().readAllBytes();
    assertThat(http(port, "/readyz", null).statusCode()).isEqualTo(200);
    assertThat(Files.readString(shell.folder.resolve("data/voter-1.log"))).doesNotContain("ERROR");
  }

  @Test
  void aStoppingNodeSaysHelloBeforeAnythingElse() throws Exception {
    Shell.Program node = shell.loneVoter("d", port);
    node.awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    // The node waits a while for this console, which never answers its close.
    connect().upgrade("").readThrough("hello");
    node.process().destroy();
    try {
      while (node.process().isAlive()) {
        try (RawSocket late = connect().send(HANDSHAKE)) {
          assertThat(late.readThrough("\"hello\"", "\"error\"")).doesNotEndWith("\"error\"");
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

  private RawSocket connect() throws IOException {
    var socket = new RawSocket(port);
    sockets.add(socket);
    return socket;
  }

  private static String post(String path, int bodyBytes) {
    return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
        .formatted(path, bodyBytes);
  }
}
