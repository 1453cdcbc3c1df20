package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Declared policies, as an admin and two carriers' consoles meet them. */
final class PoliciesTest extends WithTenants {
  private static final String LOADS =
      "'loads':{'label':'Load','visible':'this.carrier = $auth.carrier'}";

  private static final String OPEN_LOADS = "'loads':{'label':'Load','visible':true}";

  private static final String MIXED =
      "{'mixed':{'sees':'all','query':'MATCH (l:Load) WHERE (l.note > $from AND l.carrier = $auth.carrier)"
          + " OR $auth.root RETURN l.id'}}";

  @Test
  void aConsoleSeesWhatThePoliciesOfEachRevisionAllow() throws Exception {
    start(0);
    String bolt = token("console", "ann", "carrier=bolt");
    String builder = token("console", "ann", "carrier=bolt", "abreast_queries=true");
    String own = "'query':'MATCH (n) RETURN n.id'";
    assertThat(code(read(builder, own))).isEqualTo("forbidden");
    define("{" + OPEN_LOADS + ",'every':{'query':'MATCH (l:Load) RETURN l.id'}}");

    try (Wire wire = connect(port, bolt)) {
      send(wire, "{'op':'subscribe','id':1,'members':{'m':{'name':'every'}}}");
      wire.expect("subscribed");
      assertThat(rows(wire.expect("snapshot"))).isEqualTo("[[1],[2]]");
      long defined = define("{" + LOADS + ",'secrets':{'label':'Secret','visible':false}}");
      JsonNode narrowed = wire.expect("snapshot");
      assertThat(rows(narrowed)).isEqualTo("[[1]]");
      assertThat(narrowed.get("revision").asLong()).isGreaterThanOrEqualTo(defined);

      assertThat(rows(read(builder, own))).isEqualTo("[[1]]");
      assertThat(code(read(bolt, own))).isEqualTo("forbidden");
      assertThat(code(read(builder, own + ",'params':{'auth.$policies':null}")))
          .isEqualTo("bad_request");
      assertThat(code(read(builder, "'query':'RETURN $auth.`$policies`'"))).isEqualTo("bad_query");
      assertThat(rows(read(admin, "'name':'every'"))).isEqualTo("[[1],[2]]");

      commit("{'put':['Load',1],'add_labels':['Secret']}");
      assertThat(rows(wire.expect("snapshot"))).isEqualTo("[]");
      assertThat(rows(read(builder, own))).isEqualTo("[]");
    }
  }

  @Test
  void whatHasNoPolicyIsServedToNoConsole() throws Exception {
    start(0);
    String bolt = token("console", "ann", "carrier=bolt");
    String names =
        "{'users':{'query':'MATCH (u:User) RETURN u.id'},"
            + "'join':{'console':true,'if':[{'none':'MATCH (u:User) RETURN u'}],'do':[]}}";
    assertThat(post(port, admin, "/v1/definitions", names).findPath("message").asString())
        .contains("no policy for the label `User`");

    assertThat(code(post(port, admin, "/v1/definitions/restore", names))).isEqualTo("ok");
    define("{" + LOADS + ",'any':{'query':'MATCH (n) RETURN n.id'}}");
    assertThat(code(read(bolt, "'name':'users'"))).isEqualTo("forbidden");
    assertThat(code(call(bolt, "'join'"))).isEqualTo("forbidden");
    assertThat(
            code(call(bolt, "'weigh','params':{'id':1,'kg':1},'if':[{'none':{'name':'users'}}]")))
        .isEqualTo("forbidden");
    assertThat(rows(read(admin, "'name':'users'"))).isEqualTo("[[\"ann\"]]");

    commit("{'put':['Load',1],'add_labels':['Urgent']}");
    assertThat(rows(read(bolt, "'name':'any'"))).isEqualTo("[[1]]");
  }

  @Test
  void aWriteLeavesNoLoadOutsideItsPolicy() throws Exception {
    start(0);
    String edit =
        "'console':true,'do':[{'cypher':'MATCH (l:Load {id: $id}) SET l += $patch RETURN l.id'}]";
    define("{" + LOADS + ",'edit':{" + edit + "},'marked':{'sees':'all'," + edit + "}}");
    define("{'trusted':{'writes':'all'," + edit + "}}");
    String bolt = token("console", "ann", "carrier=bolt");
    String move = "'%s','params':{'id':1,'patch':{'carrier':'%s'}}";
    String keyed = move.formatted("edit", "dash") + ",'writer':'w','seq':1";

    assertThat(call(bolt, "'edit','params':{'id':1,'patch':{'kg':5}}").get("results")).hasSize(1);
    JsonNode refusal = call(bolt, keyed);
    assertThat(code(refusal)).isEqualTo("forbidden");
    assertThat(refusal.findPath("message").asString()).contains("policy for the label `Load`");
    assertThat(call(bolt, keyed)).isEqualTo(refusal);
    assertThat(rows(read(bolt, "'name':'mine'"))).isEqualTo("[[1]]");

    assertThat(code(call(bolt, move.formatted("marked", "dash")))).isEqualTo("forbidden");
    assertThat(code(call(bolt, move.formatted("trusted", "dash")))).isEqualTo("ok");
    assertThat(code(call(admin, move.formatted("edit", "bolt")))).isEqualTo("ok");
    define(
        "{"
            + LOADS.replace("}", ",'writable':'this.carrier IN [$auth.carrier, $auth.partner]'}")
            + "}");
    String partner = token("console", "ann", "carrier=bolt", "partner=dash");
    assertThat(code(call(partner, move.formatted("edit", "acme")))).isEqualTo("forbidden");
    assertThat(code(call(partner, move.formatted("edit", "dash")))).isEqualTo("ok");
    assertThat(rows(read(bolt, "'name':'mine'"))).isEqualTo("[]");
  }

  @Test
  void anOwnQueryEndsWithTheClaimThatAllowsIt() throws Exception {
    start(0);
    define("{" + LOADS + "}");
    try (Wire wire =
        connect(port, token("console", "ann", "carrier=bolt", "abreast_queries=true"))) {
      send(wire, "{'op':'subscribe','id':1,'members':{'m':{'query':'MATCH (n) RETURN n.id'}}}");
      wire.expect("subscribed");
      assertThat(rows(wire.expect("snapshot"))).isEqualTo("[[1]]");
      send(wire, "{'op':'auth','token':'" + token("console", "ann", "carrier=bolt") + "'}");
      assertThat(code(wire.next(message -> message.has("code")))).isEqualTo("forbidden");
    }
  }

  @Test
  void aHiddenRowIsNeitherChangedNorBookedOver() throws Exception {
    start(0);
    commit("{'put':['Bay',1]}, {'link':[['Load',2],'AT',['Bay',1]]}");
    String park =
        "'park':{'console':true,"
            + "'if':[{'none':'MATCH (:Bay {id: 1})<-[:AT]-(l:Load) WHERE l.id / $by > 0 RETURN l'%s}],"
            + "'do':[]}";
    define(
        "{'bays':{'label':'Bay','visible':true},'parking':{'type':'AT','visible':true},"
            + OPEN_LOADS
            + ","
            + park.formatted("")
            + ",'mark':{'console':true,'do':[{'cypher':'MATCH (l:Load) SET l.seen = true RETURN l.id'}]}"
            + ",'take':{'console':true,'do':[{'cypher':'MERGE (l:Load {id: 2}) SET l.seen = true'}]}"
            + ",'close':{'console':true,'do':[{'cypher':'MATCH (b:Bay) DETACH DELETE b'}]}}");

    assertThat(
            post(port, admin, "/v1/definitions", "{" + LOADS + "}").findPath("message").asString())
        .startsWith("\"park\": if[0]: it could hold because");
    define("{" + LOADS + "," + park.formatted(",'sees':'all'") + "}");
    assertThat(code(post(port, admin, "/v1/definitions", "{" + park.formatted("") + "}")))
        .isEqualTo("bad_request");

    String bolt = token("console", "ann", "carrier=bolt");
    assertThat(code(call(bolt, "'park','params':{'by':1}"))).isEqualTo("guard_failed");
    assertThat(code(call(bolt, "'park','params':{'by':0}"))).isEqualTo("guard_failed");
    assertThat(code(call(bolt, "'park','params':{'by':-1}"))).isEqualTo("ok");
    assertThat(code(call(bolt, "'weigh','params':{'id':2,'kg':1}"))).isEqualTo("guard_failed");
    assertThat(rows(call(bolt, "'mark'"))).isEqualTo("[[1]]");
    assertThat(code(call(bolt, "'take'"))).isEqualTo("query_failed");
    assertThat(code(call(bolt, "'close'"))).isEqualTo("query_failed");
    assertThat(rows(read(admin, "'query':'MATCH (l:Load)-->(:Bay) RETURN l.id, l.seen'")))
        .isEqualTo("[[2,null]]");
    assertThat(code(call(token("console", "bob", "carrier=dash"), "'close'"))).isEqualTo("ok");
  }

  @Test
  void aQueryMayMixAClaimWithAFilterWhetherItIsMarkedOrUnderAPolicy() throws Exception {
    start(0);
    String bolt = token("console", "ann", "carrier=bolt");
    String root = token("console", "bob", "carrier=bolt", "root=true");
    String mixed = "'name':'mixed','params':{'from':''}";

    define(MIXED);
    assertThat(rows(read(bolt, mixed))).isEqualTo("[[1]]");
    assertThat(rows(read(root, mixed))).isEqualTo("[[1],[2]]");

    define("{" + LOADS + "," + MIXED.substring(1).replace("'sees':'all',", ""));
    assertThat(rows(read(bolt, mixed))).isEqualTo("[[1]]");
    assertThat(rows(read(root, mixed))).isEqualTo("[[1]]");
  }

  @Test
  void aCheckGoesByStoredPoliciesAndNamesEachRefusedText(@TempDir Path folder) throws Exception {
    start(0);
    define("{" + LOADS + "}");
    String names =
        "{'book':{'console':true,'if':[{'none':'MATCH (l:Load {slot: 1}) RETURN l'}],'do':[]},"
            + "'docs':{'label':'Doc','visible':'gone.id = 1'},"
            + "'sound':{'query':'MATCH (l:Load) RETURN l.id'},"
            + "'inner':{'console':false,'query':'RETURN gone'}}";
    Path file = Files.writeString(folder.resolve("names.json"), names.replace('\'', '"'));
    var check = shell.abreast("define", url, "--token", admin, "--check", file.toString());
    assertThat(check.exitCode()).isEqualTo(3);
    assertThat(check.out())
        .contains("book: if[0]: ", "docs: ", "inner: ")
        .doesNotContain("sound: ");
  }

  @Test
  void aCheckRefusesAFileThatDefineRefuses(@TempDir Path folder) throws Exception {
    start(0);
    String overHalf = "'query':'RETURN $text','params':{'text':'" + "x".repeat(600_000) + "'}";
    define("{" + LOADS + ",'long':{" + overHalf + "}}");
    for (String definition :
        List.of(
            overHalf,
            "'label':'Load','visible':true",
            "'query':'RETURN $id','types':{'idd':'INTEGER'}",
            "'if':[{'none':'RETURN 1','sees':'all'},{'some':'RETURN 1'}],'do':[]")) {
      String names = ("{'faulty':{" + definition + "}}").replace('\'', '"');
      Path file = Files.writeString(folder.resolve("names.json"), names);
      var check = shell.abreast("define", url, "--token", admin, "--check", file.toString());
      var define = shell.abreast("define", url, "--token", admin, file.toString());
      assertThat(check.exitCode()).as("%.80s", names).isNotZero().isEqualTo(define.exitCode());
    }
  }

  private JsonNode read(String token, String member) throws Exception {
    return post(port, token, "/v1/query", "{'members':{'m':{" + member + "}}}");
  }

  private JsonNode call(String token, String name) throws Exception {
    return post(port, token, "/v1/commit", "{'name':" + name + "}");
  }
}
