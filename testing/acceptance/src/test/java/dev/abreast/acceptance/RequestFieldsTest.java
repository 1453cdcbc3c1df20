package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Fills each field of each request, on a node with a heap of 256 MiB, and sends so many that the
 * node could not hold them all as objects. Where a request can wait, it does.
 */
class RequestFieldsTest extends WithTenants {
  private static final String WAITS = "'min':1000000000,'wait_ms':600000";
  private static final String RESUMES = "'after':1000000000,'wait_ms':600000";

  /** It is 60 KB, and about 0.9 MB as objects. */
  private static final String LIST = "[" + many(15_000, _ -> "'a'") + "]";

  private static final String MAP = "{'p':" + LIST + "}";
  private static final String LONG_NAME = "'" + "x".repeat(Limits.NAME_BYTES + 1) + "'";
  private static final int LARGE_REQUESTS = 350;
  private static final int CROWD = 2500;

  private final List<AutoCloseable> clients = new ArrayList<>();
  private Shell.Program node;
  private String consoleKey;

  @BeforeEach
  void startNode() throws Exception {
    node = shell.smallVoter(port, "--secret-file", "secret");
    consoleKey =
        shell
            .abreast("token", "--secret-file", "secret", "--role", "console", "--signing-key")
            .result()
            .strip();
    commit(many(100, "{'put':['Load',%d],'set':{'carrier':'bolt'}}"::formatted));
    String policies =
        many(
            100,
            ("'p%d':{'label':'Table%<d','visible':'this.carrier = $auth.carrier AND (this.public OR"
                    + " this.owner = $auth.sub OR $auth.sub IN this.readers)'}")
                ::formatted);
    String statements = many(3, "{'cypher':'MATCH (l:Load {id: $id}) SET l.p%d = 1'}"::formatted);
    define(
        """
        {'loads':{'label':'Load','visible':'this.carrier IN $auth.carriers'},
         'mine':{'query':'MATCH (l:Load) RETURN l.id'},
         'scan':{'console':true,'do':[%s]}, %s}\
        """
            .formatted(statements, policies));
  }

  @AfterEach
  void closeClients() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
    clients.clear();
  }

  @Test
  void noFieldOfAReadOrAGroupEndsTheNode() throws Exception {
    List<String> members =
        List.of(
            "{'m':{'name':'mine','params':" + MAP + "}}",
            "{'m':{'query':'RETURN 1 //€" + "x".repeat(450_000) + "'}}",
            "{" + many(1000, "'%d':{'name':'mine'}"::formatted) + "}");
    for (String each : members) {
      flood(admin, "{'op':'query','id':#," + WAITS + ",'members':" + each + "}");
      flood(admin, "{'op':'subscribe','id':#," + RESUMES + ",'members':" + each + "}");
    }
    for (String token : List.of(console("ann"), admin)) {
      flood(token, "{'op':'query','id':#," + WAITS + "," + MINE + ",'as':" + MAP + "}");
    }
    flood(admin, "{'op':'explain','id':#," + MINE + ",'as':" + MAP + "}");
    String group = "{'op':'subscribe','id':#," + RESUMES + "," + MINE;
    assertRefused("too_large", group + ",'fingerprint':" + LONG_NAME + "}");
    assertRefused("wrong_cluster", group + ",'cluster':" + LONG_NAME + "}");
    String member = "{'name':'mine','params':" + MAP + "}";
    for (String field :
        List.of(
            "'set':{'m':" + member + "}",
            "'drop':" + LIST,
            "'drop':[],'skipped':[" + member + "]")) {
      flood(console("ann"), group + "}", "{'op':'modify','id':#," + field + "}");
    }
    flood(
        console("ann"),
        "{'op':'subscribe','id':#," + RESUMES + ",'members':{'m':" + member + "}}",
        "{'op':'unsubscribe','id':#}");
  }

  @Test
  void theClaimsOfResultsThatAreReadInPagesDoNotEndTheNode() throws Exception {
    Wire reader = open(admin);
    String carriers = many(100_000, "'c%d'"::formatted);
    for (int id = 1; id <= 60; id++) {
      send(
          reader,
          "{'op':'query','id':%d,%s,'page':{'from':0,'rows':1},'as':{'carriers':['bolt','own%1$d',%s]}}"
              .formatted(id, MINE, carriers));
      assertThat(code(reader.next(m -> m.has("id") || m.has("status")))).isIn("ok", "overloaded");
    }
    assertServes();
  }

  @Test
  void noFieldOfACommitEndsTheNode() throws Exception {
    String call = "{'op':'commit','id':#,'name':'scan',";
    flood(console("ann"), call + "'params':{'id':" + LIST + "}}");
    flood(
        console("ann"),
        call + "'params':{'id':1},'if':[{'some':{'name':'mine'},'params':" + MAP + "}]}");
    for (String field : List.of("name", "writer", "for")) {
      assertRefused(
          "too_large", "{'op':'commit','id':#,'do':[],'" + field + "':" + LONG_NAME + "}");
    }
  }

  @Test
  void aBurstOfShortCallsUnderManyPoliciesWaitsAtItsClients() throws Exception {
    int calls = 80;
    List<Wire> consoles = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      consoles.add(open(console("user" + i)));
    }
    for (int id = 1; id <= calls; id++) {
      for (int i = 0; i < consoles.size(); i++) {
        send(
            consoles.get(i),
            "{'op':'commit','id':%d,'name':'scan','params':{'id':%d}}".formatted(id, i));
      }
    }
    for (Wire console : consoles) {
      for (int id = 1; id <= calls; id++) {
        JsonNode answer = console.next(m -> m.has("id") || m.has("status"));
        assertThat(answer.has("id")).as(node.err()).isTrue();
        // The log has limits of its own on such a burst.
        assertThat(answer.path("message").asString("")).doesNotContain("commits in progress");
      }
    }
  }

  @Test
  void noPartOfAnUnfinishedRequestEndsTheNode() throws Exception {
    String start = "GET /readyz HTTP/1.1\r\nHost: localhost\r\n";
    crowd((start + "a:b\r\n".repeat(6000)).getBytes(UTF_8));
    crowd((start + "a:b\r\n".repeat(250)).getBytes(UTF_8));
    crowd((start + "a:" + "b".repeat(32_000) + "\r\nc").getBytes(UTF_8));
    String chunked =
        "POST /v1/query HTTP/1.1\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n"
            .formatted(admin);
    crowd((chunked + "1\r\n \r\n".repeat(1000)).getBytes(UTF_8));
    crowd((chunked + "0\r\n" + "a:b\r\n".repeat(6000)).getBytes(UTF_8));

    var fragments = new ByteArrayOutputStream();
    for (int i = 0; i < 1000; i++) {
      fragments.write(RawSocket.frame(i == 0 ? 1 : 0, new byte[] {' '}));
    }
    for (int i = 0; i < CROWD; i++) {
      connectRaw().upgrade("").send(fragments.toByteArray());
    }
    assertServes();
  }

  @Test
  void headersAreTakenUpToTheirLimit() throws Exception {
    String start = "GET /readyz HTTP/1.1\r\n";
    assertThat(connectRaw().send(start + "a:b\r\n".repeat(256) + "\r\n").readThrough("\r\n"))
        .contains("200");
    assertThat(connectRaw().send(start + "a:b\r\n".repeat(257) + "\r\n").readThrough("}"))
        .contains("431", "256 lines");
  }

  private void assertRefused(String code, String message) throws Exception {
    assertThat(code(send(open(admin), message.replace("#", "1")).expect("error"))).isEqualTo(code);
  }

  /** Sends the messages again and again, with a new id for each {@code #}. */
  private void flood(String token, String... messages) throws Exception {
    Wire client = open(token);
    for (int id = 1; id <= LARGE_REQUESTS; id++) {
      for (String message : messages) {
        send(client, message.replace("#", String.valueOf(id)));
      }
    }
    send(client, "{'op':'unsubscribe','id':0}");
    JsonNode last = client.next(m -> m.path("id").asLong(1) == 0 || m.has("status"));
    assertThat(last.path("op").asString()).as(node.err()).isEqualTo("unsubscribed");
    assertServes();
  }

  private void crowd(byte[] bytes) throws Exception {
    for (int i = 0; i < CROWD; i++) {
      connectRaw().send(bytes);
    }
    assertServes();
  }

  /** It serves while the clients are there, if need be later, and has their memory back after. */
  private void assertServes() throws Exception {
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    closeClients();
    Shell.await(() ->
        Wire.http(port, "/metrics", null, "Authorization", "Bearer " + admin)
            .body()
            .contains("abreast_request_bytes 0.0"));
    assertThat(node.process().isAlive()).as(node.err()).isTrue();
  }

  private Wire open(String token) throws Exception {
    Wire wire = connect(port, token);
    clients.add(wire);
    return wire;
  }

  private RawSocket connectRaw() throws IOException {
    var socket = new RawSocket(port);
    clients.add(socket);
    return socket;
  }

  private String console(String subject) throws Exception {
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    String claims =
        "{'role':'console','sub':'%s','carrier':'bolt','carriers':['bolt'],'exp':%d}"
            .formatted(subject, System.currentTimeMillis() / 1000 + 3600);
    String signed =
        base64.encodeToString(quoted("{'alg':'HS256'}").getBytes(UTF_8))
            + "."
            + base64.encodeToString(quoted(claims).getBytes(UTF_8));
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(consoleKey.getBytes(UTF_8), "HmacSHA256"));
    return signed + "." + base64.encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
  }

  private static String many(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(","));
  }
}
