package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Limits;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The protocol as a program with no client library sees it, on three voters and a replica. */
@Serial
class ClientPortTest {
  private static final int VOTER = Shell.freePorts();
  private static final int REPLICA = VOTER + 9;
  private static final String PAGE = "http://localhost:8000";
  private static Shell shell;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    shell = new Shell(folder);
    shell.cluster(VOTER, "--replicas", 1, "--", "--allow-origin", PAGE);
  }

  @AfterAll
  static void stop() {
    shell.close();
  }

  @Test
  void aCommitOnOneNodeMovesBothMembersOnAnotherInOnePush() throws Exception {
    commit(
        """
        {"do":[{"put":["Load",5]},{"put":["Truck",9]},{"put":["Truck",17]},{"link":[["Load",5],"ON",["Truck",9]]}]}\
        """);
    String members =
        """
        {"on":{"query":"MATCH (:Load {id:5})-[:ON]->(t) RETURN t.id AS truck"},
         "idle":{"query":"MATCH (t:Truck) WHERE NOT (t)<-[:ON]-() RETURN t.id AS truck"}}\
        """;
    try (Wire console = new Wire(REPLICA)) {
      assertThat(console.expect("hello").path("node").asString()).isEqualTo("replica-1");
      console
          .send("{\"op\":\"subscribe\",\"id\":3,\"members\":" + members + "}")
          .expect("subscribed");
      JsonNode snapshot = console.expect("snapshot");
      assertThat(snapshot.at("/members/on/rows")).isEqualTo(json("[[9]]"));
      assertThat(snapshot.at("/members/idle/rows")).isEqualTo(json("[[17]]"));

      long moved =
          commit(
              """
              {"if":[{"absent":[null,"ON",["Truck",17]]}],
               "do":[{"unlink":[["Load",5],"ON",null]},{"link":[["Load",5],"ON",["Truck",17]]}]}\
              """);
      JsonNode delta = console.next(message -> !message.path("members").isEmpty());
      assertThat(delta.path("revision").asLong()).isEqualTo(moved);
      assertThat(delta.at("/members/on").toString()).contains("[17]");
      assertThat(delta.at("/members/idle").toString()).contains("[9]");

      String then = "{\"at\":" + snapshot.path("revision") + ",\"members\":" + members + "}";
      assertThat(json(http(VOTER + 3, "/v1/query", then).body()).path("members"))
          .isEqualTo(snapshot.path("members"));
    }
  }

  @Test
  void pipelinedCommitsApplyInOrderWhateverTheirSize() throws Exception {
    int commits = 20_000;
    try (Wire writer = new Wire(REPLICA)) {
      writer.expect("hello");
      for (int id = 0; id < commits; id++) {
        String note = id % 1000 == 0 ? "x".repeat(200_000) : "";
        writer.send(
            "{\"op\":\"commit\",\"id\":%d,\"do\":[{\"put\":[\"Order\",1],\"set\":{\"note\":\"%s\"}}]}"
                .formatted(id, note));
      }
      long[] revisions = new long[commits];
      for (int i = 0; i < commits; i++) {
        JsonNode answer = writer.expect("committed");
        revisions[answer.path("id").asInt()] = answer.path("revision").asLong();
      }
      assertThat(revisions).isSorted().doesNotHaveDuplicates();
    }
  }

  @Test
  void badInputGetsItsErrorAndLeavesTheConnectionWorking() throws Exception {
    try (Wire client = new Wire(VOTER)) {
      client.expect("hello");
      assertThat(client.send("{\"op\":").expect("error").path("code").asString())
          .isEqualTo("bad_request");
      JsonNode misspelt =
          client.send("{\"op\":\"commit\",\"id\":1,\"iff\":[],\"do\":[]}").expect("error");
      assertThat(misspelt.toString()).contains("\"id\":1", "bad_request", "iff");
      JsonNode badQuery =
          client
              .send(
                  "{\"op\":\"query\",\"id\":2,\"members\":{\"m\":{\"query\":\"MATCH (n RETURN n\"}}}")
              .expect("error");
      assertThat(badQuery.toString()).contains("bad_query", "line 1", "column");
      assertThat(
              client
                  .send("{\"op\":\"commit\",\"id\":3,\"cluster\":\"other\",\"do\":[]}")
                  .expect("error")
                  .toString())
          .contains("wrong_cluster");
      client.send("{\"op\":\"commit\",\"id\":4,\"do\":[]}").expect("committed");
      client.expect("alive");
    }
  }

  @Test
  void aChangeFeedCannotShareAGroupsId() throws Exception {
    try (Wire client = new Wire(VOTER)) {
      client.expect("hello");
      client.send("{\"op\":\"subscribe\",\"id\":1,\"members\":{\"m\":{\"query\":\"RETURN 1\"}}}");
      client.expect("subscribed");
      client.expect("snapshot");
      client.send("{\"op\":\"changes\",\"id\":1,\"after\":0}");
      assertThat(client.expect("error").toString()).contains("\"id\":1", "bad_request");
    }
  }

  @Test
  void aRequestPastTheLimitIsRefused() throws Exception {
    String huge = "{\"do\":[" + " ".repeat(Limits.REQUEST_BYTES) + "]}";
    var answer = http(VOTER, "/v1/commit", huge);
    assertThat(answer.statusCode()).isEqualTo(413);
    assertThat(answer.body()).contains("too_large");
    try (Wire client = new Wire(VOTER)) {
      client.expect("hello");
      assertThat(client.send(huge).expect("error").path("code").asString()).isEqualTo("too_large");
      assertThat(client.expect("closed").path("status").asInt()).isEqualTo(1009);
    }
  }

  @Test
  void aMapThatWouldReadAsANumberIsNeverSent() throws Exception {
    String literal = "{\"members\":{\"m\":{\"query\":\"RETURN [{`$double`: '5'}] AS x\"}}}";
    assertThat(http(VOTER, "/v1/query", literal).body())
        .contains("unsupported", "one key is $double");
    String members = "\"members\":{\"m\":{\"query\":\"MATCH (o:Odd) RETURN o\"}}}";
    try (Wire client = new Wire(VOTER)) {
      client.expect("hello");
      client.send("{\"op\":\"subscribe\",\"id\":1," + members).expect("subscribed");
      client.expect("snapshot");
      http(VOTER, "/v1/commit", "{\"do\":[{\"put\":[\"Odd\",1],\"set\":{\"$int\":\"5\"}}]}");
      assertThat(client.expect("error").path("code").asString()).isEqualTo("unsupported");
      client.send("{\"op\":\"query\",\"id\":2," + members);
      assertThat(client.expect("error").path("code").asString()).isEqualTo("unsupported");
      http(VOTER, "/v1/commit", "{\"do\":[{\"put\":[\"Odd\",1],\"set\":{\"more\":true}}]}");
      client.send("{\"op\":\"query\",\"id\":3," + members);
      assertThat(client.expect("result").toString()).contains("\"$int\":\"5\"");
    }
  }

  @Test
  void httpErrorsHaveFittingStatuses() throws Exception {
    assertThat(
            http(VOTER, "/v1/commit", "{\"if\":[{\"exists\":[\"Nobody\",1]}],\"do\":[]}")
                .statusCode())
        .isEqualTo(409);
    assertThat(http(VOTER, "/v1/commit", "").statusCode()).isEqualTo(400);
    assertThat(http(VOTER, "/v1/commit", null).statusCode()).isEqualTo(405);
    assertThat(http(VOTER, "/nowhere", null).statusCode()).isEqualTo(404);
    assertThat(http(VOTER, "/v1/ws", null).statusCode()).isEqualTo(426);
    String future =
        "{\"min\":999999999,\"wait_ms\":1,\"members\":{\"m\":{\"query\":\"RETURN 1\"}}}";
    assertThat(http(REPLICA, "/v1/query", future).body()).contains("\"behind\"");
  }

  @Test
  void anUnknownExpectationIsNotAnsweredOutOfTurn() throws Exception {
    String answers =
        raw(
            "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{\"do\":[]}"
                + "GET /readyz HTTP/1.1\r\nHost: localhost\r\nExpect: x\r\n\r\n"
                + "GET /nowhere HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    assertThat(answers)
        .startsWith("HTTP/1.1 200")
        .containsSubsequence("\"revision\"", "ready", "404");
  }

  @Test
  void aHandshakeWithABrokenEscapeIsRefused() throws Exception {
    try (var socket = new RawSocket(VOTER)) {
      socket.send(RawSocket.HANDSHAKE.replace("/v1/ws", "/v1/ws?label=100%"));
      assertThat(socket.readThrough("\r\n\r\n")).contains("400", "connection: close");
    }
  }

  @Test
  void pipelinedHttpAnswersKeepTheirOrder() throws Exception {
    String answers =
        raw(
            "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{\"do\":[]}"
                + "GET /readyz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    assertThat(answers).containsSubsequence("200 OK", "\"revision\"", "200 OK", "ready");
  }

  @Test
  void aPageFromAnotherOriginCanNeitherReadNorWrite() throws Exception {
    String stranger = "http://localhost:9";
    assertThat(http(VOTER, "/v1/commit", "{\"do\":[]}", "Origin", stranger).statusCode())
        .isEqualTo(403);
    assertThat(http(VOTER, "/v1/status", null, "Origin", "null").statusCode()).isEqualTo(403);
    try (Wire page = new Wire(VOTER, "Origin", stranger)) {
      assertThat(page.expect("error").path("code").asString()).isEqualTo("forbidden");
      assertThat(page.expect("closed").path("status").asInt()).isEqualTo(1008);
    }
    assertThat(raw("GET /v1/status HTTP/1.1\r\nHost: rebound.example\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 403");

    var allowed = http(VOTER, "/v1/status", null, "Origin", PAGE);
    assertThat(allowed.headers().firstValue("Access-Control-Allow-Origin")).contains(PAGE);
    assertThat(
            raw(
                "OPTIONS /v1/commit HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nOrigin: "
                    + PAGE
                    + "\r\nAccess-Control-Request-Method: POST\r\n\r\n"))
        .contains("204", PAGE, "authorization, content-type");
  }

  @Test
  void aHostsManyCookiesAreTakenUpToALimitThatIsNamed() throws Exception {
    try (Wire page = new Wire(VOTER, "Cookie", "c=" + "x".repeat(30_000))) {
      page.expect("hello");
    }
    assertThat(http(VOTER, "/v1/status", null, "Cookie", "c=" + "x".repeat(40_000)).statusCode())
        .isEqualTo(431);
  }

  @Test
  void statusAndMetricsDescribeTheNode() throws Exception {
    long revision = commit("{\"do\":[]}");
    JsonNode status = json(http(REPLICA, "/v1/status", null).body());
    assertThat(status.propertyNames())
        .contains("cluster", "node", "role", "ready", "revision", "groups", "empty_commits");
    assertThat(status.path("role").asString()).isEqualTo("replica");
    assertThat(revision).isPositive();
    assertThat(http(VOTER, "/metrics", null).body())
        .contains(
            "abreast_lag_seconds ",
            "abreast_history_bytes ",
            "abreast_queued_commits ",
            "abreast_push_delay_seconds_bucket",
            "jvm_memory_used_bytes");
  }

  private static long commit(String body) throws Exception {
    var answer = http(VOTER, "/v1/commit", body);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return json(answer.body()).path("revision").asLong();
  }

  private static String raw(String requests) throws Exception {
    try (var socket = new RawSocket(VOTER)) {
      return new String(socket.send(requests).getInputStream().readAllBytes(), UTF_8);
    }
  }
}
