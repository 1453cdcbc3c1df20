package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Constraints, typed parameters and guards' messages, as users with each role meet them. */
final class ConstraintsTest extends WithTenants {
  private static final String NAMES = "'members':{'m':{'query':'SHOW CONSTRAINTS YIELD name'}}";
  private static final String PLATE = "{'put':['Truck',%d],'set':{'plate':'B-17'}}";

  @Test
  void aParameterMayNameAConstraint() throws Exception {
    start(1);
    String commit = "{'do':[{'cypher':'%s CONSTRAINT $n %s','params':{'n':%s}}]}";
    String rest = "FOR (t:Truck) REQUIRE t.plate IS UNIQUE";
    String listing = "abreast query 'SHOW UNIQUE CONSTRAINTS YIELD name'";

    assertThat(message(post(port, admin, "/v1/commit", commit.formatted("CREATE", rest, 7))))
        .contains("$n must be a string");
    post(port, admin, "/v1/commit", commit.formatted("CREATE", rest, "'one plate'"));
    assertThat(shell.script(listing, at(1), admin).result()).contains("one plate");
    post(port, admin, "/v1/commit", commit.formatted("DROP", "", "'one plate'"));
    assertThat(shell.script(listing, at(1), admin).result()).contains("0 rows");
  }

  @Test
  void theManualsConstraintsHoldForEveryWayToWriteAndInARestoredBackup() throws Exception {
    start(1);
    Document manual = Document.read("docs/constraints.md", port, port);
    try (Wire watcher = connect(port(1), admin)) {
      send(watcher, "{'op':'subscribe','id':1," + NAMES + "}");
      assertThat(shell.script(manual.examples().getFirst().text(), at(1), admin).result())
          .contains("3 rows", "CREATE CONSTRAINT `plate` FOR");
      watcher.next(
          push -> rows(push).equals(quoted("[['one_truck'],['plate'],['tenant'],['tons']]")));
    }
    commit(PLATE.formatted(1));
    String refusal = manual.examples().get(1).text().strip();
    String second = "{'do':[" + PLATE.formatted(2) + "]}";

    assertThat(message(post(port, admin, "/v1/commit", second))).isEqualTo(refusal);
    Program cypher =
        shell.script(
            "abreast commit --cypher 'CREATE (:Truck {id: 2, plate: \"B-17\"})'", at(1), admin);
    assertThat(cypher.exitCode()).isEqualTo(3);
    assertThat(cypher.err()).contains(refusal);
    post(port, admin, "/v1/commit", "{'stage':{'name':'s','part':0}," + second.substring(1));
    assertThat(
            message(
                post(
                    port,
                    admin,
                    "/v1/commit",
                    "{'stage':{'name':'s','part':1,'last':true},'do':[]}")))
        .isEqualTo(refusal);

    shell
        .script(
            "abreast backup copy.abreast && abreast restore copy.abreast --data second",
            at(1),
            admin)
        .result();
    shell.loneVoter("second", port(2)).awaitOutput("serves clients");
    shell.loneVoter("third", port(3)).awaitOutput("serves clients");
    shell.abreast("restore", "copy.abreast", "--url", at(3)).result();
    Files.writeString(
        shell.folder.resolve("more.jsonl"),
        quoted("{'do':[{'put':['Truck',3]}]}\n" + second + "\n"));
    for (int node : List.of(1, 2, 3)) {
      Program load = shell.script("abreast import more.jsonl", at(node), admin);
      assertThat(load.exitCode()).isEqualTo(3);
      assertThat(load.err()).contains(refusal).containsPattern("more.jsonl(, line |:)2");
    }
  }

  @Test
  void aConsoleLearnsWhichRuleRefusedItAndNothingOfTheData() throws Exception {
    start(0);
    String create =
        "{'do':[{'cypher':'CREATE CONSTRAINT notes FOR (l:Load) REQUIRE l.note IS UNIQUE'}%s]}";
    assertThat(code(post(port, token("write", "backend"), "/v1/commit", create.formatted(""))))
        .isEqualTo("forbidden");
    assertThat(code(post(port, admin, "/v1/commit", create.formatted(",{'put':['Load',3]}"))))
        .isEqualTo("bad_request");
    assertThat(code(post(port, admin, "/v1/commit", create.formatted("")))).isEqualTo("ok");
    define(
        """
        {'one': {'sees': 'all', 'query': 'MATCH (l:Load {id: $id, carrier: $auth.carrier}) RETURN l.id', 'types': {'id': 'INTEGER'}},
         'note': {'console': true, 'sees': 'all', 'types': {'id': 'INTEGER', 'note': 'STRING | NULL'},
           'if': [{'some': 'MATCH (l:Load {id: $id, carrier: $auth.carrier}) RETURN l', 'message': 'That load is not yours.'}],
           'do': [{'cypher': 'MATCH (l:Load {id: $id}) SET l.note = $note'}]}}\
        """);
    String ann = token("console", "ann", "carrier=bolt");

    assertThat(message(note(ann, "'id':1,'note':'classified'")))
        .isEqualTo("the constraint \"notes\" does not hold");
    assertThat(message(note(ann, "'id':2,'note':'a'"))).isEqualTo("That load is not yours.");
    assertThat(message(note(ann, "'id':1,'note':12")))
        .contains("$note must be STRING | NULL, and is an integer");
    assertThat(message(note(ann, "'note':'a'"))).contains("$id must be INTEGER, and is missing");
    assertThat(code(note(ann, "'id':1,'note':null"))).isEqualTo("ok");
    assertThat(
            message(
                post(
                    port,
                    ann,
                    "/v1/query",
                    "{'members':{'m':{'name':'one','params':{'id':'1'}}}}")))
        .contains("$id must be INTEGER, and is a string");
    assertThat(code(post(port, ann, "/v1/query", "{" + NAMES + "}"))).isEqualTo("forbidden");
    for (String types : List.of("'di':'INTEGER'", "'id':'NUMBER'")) {
      assertThat(
              code(
                  post(
                      port,
                      admin,
                      "/v1/definitions",
                      "{'a':{'query':'RETURN $id','types':{" + types + "}}}")))
          .isEqualTo("bad_request");
    }
  }

  @Test
  void aConstraintIsNeverCreatedAfterALaterCommitOfItsConnection() throws Exception {
    start(0);
    String commit = "{'op':'commit','id':%d,'do':[{'cypher':'%s'}]}";
    try (Wire wire = connect(port, admin)) {
      for (int round = 0; round < 20; round++) {
        send(wire, commit.formatted(1, "CREATE CONSTRAINT c FOR (v:Van) REQUIRE v.a IS UNIQUE"));
        send(wire, commit.formatted(2, "DROP CONSTRAINT c IF EXISTS"));
        wire.next(answer -> answer.has("id"));
        wire.next(answer -> answer.has("id"));
        assertThat(rows(post(port, admin, "/v1/query", "{" + NAMES + "}"))).isEqualTo("[]");
      }
    }
  }

  private JsonNode note(String token, String params) throws Exception {
    return post(
        port,
        token,
        "/v1/commit",
        "{'if':[{'some':{'name':'mine'}}],'name':'note','params':{" + params + "}}");
  }

  private static String message(JsonNode answer) {
    return answer.findPath("message").asString(answer.toString());
  }
}
