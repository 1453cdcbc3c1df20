package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.client.GroupState;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TenantsTest extends WithTenants {
  @Test
  void aConsoleReadsAndChangesOnlyItsOwnRows() throws Exception {
    start(0);
    String bolt = token("console", "ann", "carrier=bolt");
    String dash = token("console", "bob", "carrier=dash");
    assertThat(rows(query(bolt, MINE))).isEqualTo("[[1]]");
    assertThat(rows(query(dash, MINE))).isEqualTo("[[2]]");
    assertThat(rows(query(token("console", "cy"), MINE))).isEqualTo("[]");
    for (String posing : List.of("{'auth':{'carrier':'dash'}}", "{'auth.carrier':'dash'}")) {
      assertThat(code(query(bolt, "'members':{'m':{'name':'mine','params':" + posing + "}}")))
          .isEqualTo("bad_request");
      assertThat(code(write(bolt, "'name':'weigh','params':" + posing))).isEqualTo("bad_request");
      assertThat(
              code(
                  query(admin, "'members':{'m':{'query':'RETURN $auth','params':" + posing + "}}")))
          .isEqualTo("bad_request");
    }
    assertThat(code(write(bolt, "'name':'weigh','params':{'id':2,'kg':5}")))
        .isEqualTo("guard_failed");

    // Another's faulty row doesn't fail a query, and no error quotes a value.
    String due = "'members':{'m':{'name':'due'}}";
    assertThat(rows(query(bolt, due))).isEqualTo("[[1]]");
    assertThat(query(token("read", "eve", "carrier=dash"), due).toString()).contains("classified");
    assertThat(query(dash, due).toString()).contains("query_failed").doesNotContain("classified");
    try (Wire wire = connect(port, dash)) {
      send(wire, "{'op':'subscribe','id':1," + due + "}").expect("subscribed");
      assertThat(wire.expect("snapshot").toString())
          .contains("query_failed")
          .doesNotContain("classified");
    }
    assertThat(write(admin, "'name':'parse'").toString()).contains("classified");
    assertThat(write(bolt, "'name':'parse'").toString())
        .contains("query_failed")
        .doesNotContain("classified");
    assertThat(write(bolt, "'name':'compare'").toString())
        .contains("guard_failed")
        .doesNotContain("classified", "Load");

    // A retry gets its first outcome, also by a new definition, and no other tenant gets that.
    for (String writer : List.of("desk", "w-0123456789abcdef01234567")) {
      String key = "'writer':'" + writer + "','seq':1,'name':'weigh','params':{'id':1,'kg':5}";
      JsonNode first = write(bolt, key);
      assertThat(code(first)).isEqualTo("ok");
      assertThat(code(write(dash, key)))
          .isEqualTo(writer.equals("desk") ? "guard_failed" : "seq_reused");
      define(
          "{'weigh':{'console':true,'sees':'all','if':[{'some':'MATCH (l:Load {id:$id, carrier:$auth.carrier}) RETURN 1'}],'do':[]}}");
      assertThat(write(bolt, key)).isEqualTo(first);
    }
  }

  @Test
  void noPushHasACommitFromAfterTheTokenExpired() throws Exception {
    start(0);
    define("{'price':{'sees':'all','query':'MATCH (p:Price) RETURN p.n'}}");
    String lasting = token("console", "ann");
    List<Wire> consoles = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      consoles.add(connect(port, lasting));
      send(consoles.getLast(), "{'op':'subscribe','id':1,'members':{'m':{'name':'price'}}}")
          .expect("subscribed");
    }
    String brief =
        shell
            .abreast("token", "--secret-file", "secret", "--role", "console", "--seconds", 4)
            .result()
            .strip();
    String claims = new String(Base64.getUrlDecoder().decode(brief.split("\\.", -1)[1]), UTF_8);
    long expiresMillis = Wire.json(claims).get("exp").asLong() * 1000;
    consoles.forEach(console -> send(console, "{'op':'auth','token':'" + brief + "'}"));

    for (int n = 0; System.currentTimeMillis() < expiresMillis + 1000; n++) {
      commit("{'put':['Price',1],'set':{'n':" + n + "}}");
    }

    for (Wire console : consoles) {
      try (console) {
        JsonNode end = console.next(m -> m.has("code") || m.path("time").asLong(0) > expiresMillis);
        assertThat(code(end)).as(end.toString()).isEqualTo("unauthorized");
      }
    }
  }

  @Test
  void aLongGuardDoesNotRunBeforeThePermissionThatPrecedesItHolds() throws Exception {
    start(0);
    define(
        """
        {'probe': {'console': true, 'sees': 'all', 'do': [], 'if': [
          {'some': 'RETURN size(range(1, 200000))'},
          {'some': 'MATCH (l:Load {id: $id, carrier: $auth.carrier}) RETURN 1'},
          {'some': 'MATCH (l:Load {id: $id}) WHERE l.note >= $least AND all(a IN range(1, $n) WHERE all(b IN range(1, $n) WHERE a + b > l.id - 1)) RETURN 1'}]}}\
        """);
    String bolt = token("console", "ann", "carrier=bolt");
    String call = "'name':'probe','params':{'id':%d,'least':'%s','n':%d}";
    for (String least : List.of("a", "z")) {
      JsonNode answer = write(bolt, call.formatted(2, least, 5000));
      assertThat(code(answer)).isEqualTo("guard_failed");
      assertThat(answer.findPath("index").asInt()).isEqualTo(1);
    }
    assertThat(code(write(bolt, call.formatted(1, "0", 5)))).isEqualTo("ok");
    assertThat(write(bolt, call.formatted(1, "z", 5)).findPath("index").asInt()).isEqualTo(2);
    assertThat(code(write(bolt, call.formatted(1, "0", 5000)))).isEqualTo("too_expensive");
  }

  @Test
  void repeatsOfAPermissionStartTogether() throws Exception {
    start(0);
    String mine = "{'some':'MATCH (l:Load {id: 1, carrier: $auth.carrier}) RETURN 1'},";
    String guards = "'if':[" + mine.repeat(100) + "{'some':'RETURN size(range(1, 200000))'}]";
    long before = commit("");
    JsonNode answer = write(token("write", "ann", "carrier=bolt"), guards + ",'do':[]");
    assertThat(code(answer)).isEqualTo("ok");
    assertThat(answer.path("revision").asLong()).isBetween(before + 1, before + 50);
  }

  @Test
  void differentPermissionsTakeNoRevisionEach() throws Exception {
    start(0);
    String ann = token("write", "ann", "carrier=bolt");
    List<String> guards = new ArrayList<>(List.of("{'some':'RETURN size(range(1, 200000))'}"));
    for (int i = 0; i < 40; i++) {
      guards.add("{'some':'MATCH (l:Load {id: 1, carrier: $auth.carrier}) RETURN " + i + "'}");
    }
    long before = commit("");
    JsonNode answer = write(ann, "'if':" + guards + ",'do':[]");
    assertThat(code(answer)).isEqualTo("ok");
    assertThat(answer.path("revision").asLong()).isBetween(before + 1, before + 30);

    guards.set(20, "{'some':'MATCH (l:Load {id: 2, carrier: $auth.carrier}) RETURN 1'}");
    guards.set(
        21,
        "{'some':'RETURN all(a IN range(1, 9000) WHERE all(b IN range(1, 9000) WHERE b > -a))'}");
    answer = write(ann, "'if':" + guards + ",'do':[]");
    assertThat(code(answer)).isEqualTo("guard_failed");
    assertThat(answer.findPath("index").asInt()).isEqualTo(20);
  }

  @Test
  void anOperatorSeesWhatEachNameCostsTheWholeCluster() throws Exception {
    start(1);
    try (Wire ann = connect(port, token("console", "ann", "carrier=bolt"));
        Wire bob = connect(port + 3, token("console", "bob", "carrier=dash"))) {
      for (Wire console : List.of(ann, bob)) {
        send(console, "{'op':'subscribe','id':1," + MINE + "}").expect("subscribed");
        console.expect("snapshot");
      }

      Callable<String> views = () -> shell.abreast("views", url, "--token", admin).result();
      Shell.await(() -> views.call().contains("Names, on 2 of 2 nodes"));
      assertThat(views.call()).containsPattern(" 2 +mine");
      JsonNode costs = Wire.json(shell.abreast("views", url, "--token", admin, "--json").result());
      assertThat(costs.at("/names/0/views").asInt()).isEqualTo(1);
      assertThat(costs.at("/cluster/names/0/views").asInt()).isEqualTo(2);
    }
  }

  @Test
  void groupsFollowDefinitionsPermissionsAndClaims() throws Exception {
    start(1);
    int replica = port + 3;
    try (Wire ann = connect(replica, token("console", "ann", "carrier=bolt"));
        Wire bob = connect(replica, token("console", "bob", "carrier=bolt"))) {
      send(bob, "{'op':'subscribe','id':1," + MINE + "}").expect("subscribed");
      send(ann, "{'op':'subscribe','id':1,'members':{'m':{'name':'mine'},'s':{'name':'shared'}}}")
          .expect("subscribed");
      assertThat(rows(ann.expect("snapshot"))).isEqualTo("[[1]]");
      bob.expect("snapshot");
      JsonNode views =
          Wire.json(
              Wire.http(replica, "/v1/views", null, "Authorization", "Bearer " + admin).body());
      assertThat(views.findValues("groups").toString()).as("one view for both").contains("2");

      commit("{'link':[['User','ann'],'MAY_SEE',['Load',2]]}");
      ann.expect("delta");
      long revoked = commit("{'unlink':[['User','ann'],'MAY_SEE',null]}");
      JsonNode delta = ann.expect("delta");
      assertThat(delta.path("revision").asLong()).isEqualTo(revoked);
      assertThat(delta.at("/members/s/count").asInt()).isZero();

      long defined =
          define(
              "{'mine':{'sees':'all','query':'MATCH (l:Load {carrier: $auth.carrier}) RETURN l.id * 10'}}");
      for (Wire console : List.of(ann, bob)) {
        JsonNode snapshot = console.expect("snapshot");
        assertThat(snapshot.path("revision").asLong()).isEqualTo(defined);
        assertThat(rows(snapshot)).isEqualTo("[[10]]");
      }
      assertThat(rows(query(token("read", "eve", "carrier=bolt"), MINE + ",'at':" + revoked)))
          .isEqualTo("[[1]]");

      send(ann, "{'op':'auth','token':'" + token("console", "ann", "carrier=dash") + "'}");
      assertThat(rows(ann.expect("snapshot"))).isEqualTo("[[20]]");

      post(port, admin, "/v1/definitions?force=true", "{'mine':null}");
      assertThat(code(bob.expect("error"))).isEqualTo("forbidden");
    }
    try (Wire demoted = connect(replica, admin)) {
      send(demoted, "{'op':'subscribe','id':1,'members':{'m':{'query':'RETURN 1'}}}")
          .expect("subscribed");
      demoted.expect("snapshot");
      send(demoted, "{'op':'changes','id':2,'after':" + commit("") + "}").expect("subscribed");
      send(demoted, "{'op':'auth','token':'" + token("console", "root") + "'}");
      assertThat(List.of(demoted.expect("error"), demoted.expect("error")))
          .allMatch(error -> code(error).equals("forbidden"));
    }
  }

  @Test
  void aNameInUseOnAnyNodeIsRemovedOnlyByForceAndItsMemberHeals() throws Exception {
    start(1);
    String definition = "{'spare':{'query':'RETURN 7'}}";
    Files.writeString(shell.folder.resolve("none.json"), quoted("{'spare':null}"));
    try (Client client =
        Client.builder(List.of("http://127.0.0.1:" + (port + 3)))
            .followHints(false)
            .token(token("console", "ann", "carrier=bolt"))
            .connect()) {
      var shown = new AtomicReference<MemberResult>();
      var _ =
          client.watch(
              Map.of("m", Member.named("spare")), state -> shown.set(state.members().get("m")));
      Shell.await(() -> shown.get() instanceof Failure);
      define(definition);
      Shell.await(() -> shown.get() instanceof Rows);

      // The header has each attempt refused until the voter has heard of the replica's group.
      Shell.await(() ->
          Wire.http(
                  port,
                  "/v1/definitions",
                  quoted("{'spare':null}"),
                  "Authorization",
                  "Bearer " + admin,
                  "Abreast-Unchanged-Since",
                  "0")
              .body()
              .contains("which open groups use"));
      assertThat(post(port, admin, "/v1/definitions/replace", "{}").path("message").asString())
          .contains("\"spare\"");
      shell.abreast("define", url, "--token", admin, "--force", "none.json").result();
      Shell.await(() -> shown.get() instanceof Failure);
      define(definition);
      Shell.await(() -> shown.get() instanceof Rows);
    }
  }

  @Test
  void definitionsAreCheckedAndSurviveABackup() throws Exception {
    start(0);
    for (String faulty :
        List.of(
            "{'query':'MATCH (l RETURN l'}",
            "{'query':'CREATE (:Load)'}",
            "{'query':'RETURN 1','consoles':false}",
            "{'query':'RETURN $auth.x','params':{'auth.x':1}}",
            "{'do':[{'cypher':'SET x.y = 1'}]}",
            "{'do':[{'put':['Load','$id']}]}",
            "{'if':[{'some':{'name':'mine'}}],'do':[]}")) {
      JsonNode refusal =
          post(
              port,
              admin,
              "/v1/definitions",
              "{'fine':{'query':'RETURN 1'},'faulty':" + faulty + "}");
      assertThat(refusal.findPath("message").asString()).as(faulty).contains("faulty");
    }
    String before = shell.abreast("define", url, "--token", admin, "--json").result();
    assertThat(before).contains("weigh").doesNotContain("fine");

    shell.abreast("backup", url, "--token", admin, "copy.abreast").result();
    int other = port + 6;
    String address = "127.0.0.1:" + other;
    shell.abreast("restore", "copy.abreast", "--data", "restored").result();
    shell
        .abreast(
            "node",
            "--data",
            "restored",
            "--listen",
            address,
            "--voters",
            address,
            "--secret-file",
            "secret")
        .awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(other, "GET") == 200);
    assertThat(shell.abreast("define", "--url", address, "--token", admin, "--json").result())
        .isEqualTo(before);

    String bolt = token("console", "ann", "carrier=bolt");
    try (Client client = Client.builder(List.of("http://" + address)).token(bolt).connect()) {
      GroupState shown = client.query(Map.of("m", Member.named("mine"))).join();
      var weigh =
          new CommitBuilder().ifUnchanged(shown).named("weigh", Map.of("id", 1, "kg", 7)).build();
      assertThat(client.commit(weigh).join().results().getFirst().rows())
          .containsExactly(List.of(7L));
      post(other, admin, "/v1/commit", "{'do':[{'put':['Load',3],'set':{'carrier':'bolt'}}]}");
      assertThat(client.commit(weigh).handle((_, problem) -> problem).join())
          .hasMessageContaining("\"m\" has changed");
    }

    Files.writeString(
        shell.folder.resolve("one.json"), quoted("\uFEFF{'one':{'query':'RETURN 1'}}\r\n"));
    shell.abreast("define", url, "--token", admin, "--replace", "one.json").result();
    assertThat(shell.abreast("define", url, "--token", admin).result())
        .contains("one")
        .doesNotContain("mine");
    assertThat(shell.abreast("query", url, "--token", bolt, "@one").result()).contains("1 row");
  }

  @Test
  void oneSubjectCannotTakeEveryConnection() throws Exception {
    start(0, "--subject-connections", 1);
    String ann = token("console", "ann");
    try (Wire first = connect(port, ann);
        Wire second = new Wire(port, "Authorization", "Bearer " + ann);
        Wire _ = connect(port, token("console", "bob"))) {
      assertThat(code(second.expect("error"))).isEqualTo("overloaded");
      assertThat(code(query(ann, MINE))).isEqualTo("overloaded");
      send(first, "{'op':'auth','token':'" + ann + "'}");
      send(first, "{'op':'query','id':1," + MINE + "}").expect("result");
    }
    Shell.await(() -> code(query(ann, MINE)).equals("ok"));
  }

  @Test
  void oneSubjectCannotTakeEveryWriterName() throws Exception {
    start(0, "--subject-connections", 1);
    String weigh =
        "{'op':'commit','id':1,'name':'weigh','params':{'id':1,'kg':5},'seq':1,'writer':'w-%024x'}";
    try (Wire ann = connect(port, token("console", "ann", "carrier=bolt"));
        Wire bob = connect(port, token("console", "bob", "carrier=bolt"))) {
      for (int writer = 0; writer < 10; writer++) {
        send(ann, weigh.formatted(writer)).expect("committed");
      }
      assertThat(code(send(ann, weigh.formatted(10)).expect("error"))).isEqualTo("overloaded");
      send(ann, weigh.formatted(0)).expect("committed");
      send(bob, weigh.formatted(10)).expect("committed");
    }
  }

  @Test
  void namesCannotMakeAHugeCommitOfASmallRequest() throws Exception {
    start(0);
    define("{'wide':{'query':'RETURN $text','params':{'text':'" + "x".repeat(200_000) + "'}}}");
    String bolt = token("console", "ann", "carrier=bolt");
    assertThat(code(write(bolt, weighIf("wide", 100)))).isEqualTo("too_large");
    assertThat(code(write(bolt, weighIf("mine", 1001)))).isEqualTo("too_large");
    assertThat(code(write(bolt, weighIf("mine", 10)))).isEqualTo("ok");
  }

  @Test
  void aNamedQueryMaySearchPathsThoughNoGuardMay() throws Exception {
    start(0);
    String search =
        "MATCH p = ANY CHEAPEST (:Stop {id:1})-[r:ROAD COST r.km]->+(:Stop {id:2}) RETURN length(p)";
    write(
        admin,
        "'do':[{'put':['Stop',1]},{'put':['Stop',2]},{'link':[['Stop',1],'ROAD',['Stop',2]],'set':{'km':3}}]");
    define("{'route':{'sees':'all','query':'" + search + "'}}");
    String bolt = token("console", "ann", "carrier=bolt");

    assertThat(rows(query(bolt, "'members':{'m':{'name':'route'}}"))).isEqualTo("[[1]]");
    assertThat(code(write(bolt, weighIf("route", 1)))).isEqualTo("unsupported");
    assertThat(
            code(
                post(
                    port,
                    admin,
                    "/v1/definitions",
                    "{'w':{'if':[{'some':'" + search + "'}],'do':[]}}")))
        .isEqualTo("unsupported");
  }

  private static String weighIf(String name, int guards) {
    return "'name':'weigh','params':{'id':1,'kg':5},'if':"
        + Collections.nCopies(guards, "{'some':{'name':'" + name + "'}}");
  }

  private JsonNode query(String token, String fields) throws Exception {
    return post(port, token, "/v1/query", "{" + fields + "}");
  }

  /** As a client does, it sends a commit again while the leader's views are still starting. */
  private JsonNode write(String token, String fields) throws Exception {
    var answer = new AtomicReference<JsonNode>();
    Shell.await(() -> {
      answer.set(post(port, token, "/v1/commit", "{" + fields + "}"));
      return !code(answer.get()).equals("overloaded");
    });
    return answer.get();
  }
}
