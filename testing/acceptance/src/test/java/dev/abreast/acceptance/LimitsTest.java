package dev.abreast.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * The manual's limits, one at a time, on a node with a heap of 256 MiB. A request at a limit is
 * served, one past it gets its error, and the node goes on. Requests have ' in place of ".
 */
class LimitsTest extends InShell {
  private static final int MIB = 1 << 20;
  private static final String OK = "ok";
  private static final String TOO_LARGE = "too_large";

  /** Sends a request of some size, and gives the code of its error, or {@link #OK}. */
  private interface Probe {
    String send(int size) throws Exception;
  }

  private final SoftAssertions all = new SoftAssertions();
  private Shell.Program node;
  private int constraints;

  @BeforeEach
  void startNode() throws Exception {
    node = shell.smallVoter(port, "--graph-mib", 2000);
  }

  @AfterEach
  void check() {
    all.assertAll();
  }

  @Test
  void requestsAndNames() throws Exception {
    limit("a request", 16 * MIB, n -> commit(" ".repeat(n - "{'do':[]}".length())));
    limit("headers", 31 << 10, 32 << 10, "431", n -> status("Cookie", "x".repeat(n)));
    limit("a label", 256, n -> commit("{'put':['" + "L".repeat(n) + "',1]}"));
    limit("a property's name", 256, n -> commit(set(1, "p".repeat(n), "1")));
    limit("a type", 256, n -> commit("{'link':[['A',1],'" + "T".repeat(n) + "',['A',1]]}"));
    limit("an id", 1024, n -> commit("{'put':['A','" + "i".repeat(n) + "']}"));
    limit("a key", 1024, n -> commit("{'link':[['A',1],'T',['A',1],'" + "k".repeat(n) + "']}"));
    limit("a writer", 256, n -> write("'do':[],'seq':1,'writer':'" + "w".repeat(n) + "'"));
    String member = "':{'query':'RETURN 1'}";
    limit("a member's name", 256, n -> readAndWatch("'" + "m".repeat(n) + member));
    limit("members", 1000, n -> readAndWatch(list(n, i -> "'m" + i + member)));
    limit(
        "nesting",
        64,
        n ->
            readAndWatch(
                "'m':{'query':'RETURN $p','params':{'p':" + nest("[", "", "]", n - 4) + "}}"));
  }

  @Test
  void theTextOfAQuery() throws Exception {
    queryLimit("text", 262_144, n -> "RETURN 1" + " ".repeat(n - 8));
    queryLimit("brackets", 48, n -> "RETURN " + nest("[", "1", "]", n));
    queryLimit("subqueries", 24, 51, n -> "RETURN " + nest("EXISTS { RETURN ", "1", " }", n));
    queryLimit("operators", 199, 201, n -> "WITH 1 AS x RETURN x" + " + x".repeat(n));
    queryLimit("operands", 4990, 5001, n -> "WITH 1 AS x RETURN [" + list(n, _ -> "x") + "]");
    queryLimit(
        "constants", 9990, 20_001, n -> "RETURN CASE 0" + " WHEN 1 THEN 2".repeat(n / 2) + " END");
    queryLimit("columns", 1000, n -> "RETURN " + list(n, i -> i + " AS c" + i));
    queryLimit(
        "steps", 41, 251, n -> "WITH DISTINCT 1 AS x ORDER BY x LIMIT 1 ".repeat(n) + "RETURN x");
    queryLimit(
        "edges",
        256,
        n ->
            "MATCH (:A {id: 1})"
                + "-[:T*32]->()".repeat(n / 32)
                + "-[:T]->()".repeat(n % 32)
                + " RETURN 1");
    queryLimit(
        "work of planning",
        20_000,
        30_000,
        n ->
            "MATCH (:A {id: 1})-[:"
                + list(n, i -> "T" + i).replace(',', '|')
                + "*1..32]-() RETURN 1");
    limit(
        "a chain's lower bound",
        32,
        33,
        "unsupported",
        n -> run("MATCH (:A {id: 1})-[:T*" + n + "..]->() RETURN 1"));
  }

  @Test
  void whatAQueryBuilds() throws Exception {
    limit(
        "rows",
        100_000,
        100_001,
        "too_many_rows",
        n -> readAndWatch("'m':{'query':'UNWIND range(1, " + n + ") AS i RETURN i'}"));
    limit(
        "a pattern",
        2000,
        2001,
        "query_failed",
        n -> read("RETURN $a =~ $b", "'a':'a','b':'" + "a".repeat(n) + "'"));
    limit(
        "levels",
        64,
        65,
        "too_expensive",
        n -> read("RETURN size(reduce(l = 0, i IN range(1, $n) | [l]))", "'n':" + n));
    // So small a heap comes to its limit on one row's steps first.
    limit(
        "a match",
        100,
        70_000,
        "too_expensive",
        n -> read("RETURN $a =~ $b", "'a':'" + "a".repeat(n) + "','b':'" + "b".repeat(1000) + "'"));
    limit(
        "a list",
        100_000,
        2_097_153,
        "too_expensive",
        n -> read("RETURN size(reverse(range(1, $n)))", "'n':" + n));
    limit(
        "a text",
        18,
        25,
        "too_expensive",
        n -> read("RETURN size(reduce(s = $s, i IN range(1, $n) | s + s))", "'s':'x','n':" + n));
    assertThat(commit(set(1, "text", text(MIB)))).isEqualTo(OK);
    limit(
        "a result",
        8,
        65,
        "too_expensive",
        n ->
            readAndWatch(
                "'m':{'query':'MATCH (a:A) UNWIND range(1, " + n + ") AS i RETURN i, a.text'}"));
  }

  @Test
  void statementsAndGuards() throws Exception {
    limit(
        "what is returned",
        2 * MIB - 100,
        2 * MIB + 1,
        TOO_LARGE,
        n -> statement("RETURN $p", "'p':" + text(n)));
    limit(
        "steps",
        200_000,
        300_000,
        "too_expensive",
        n -> statement("UNWIND range(1, $n) AS i RETURN count(*)", "'n':" + n));
    limit(
        "memory",
        20,
        26,
        "too_expensive",
        n ->
            statement(
                "RETURN size(reduce(s = $s, i IN range(1, $n) | s + s))", "'s':'x','n':" + n));
    limit(
        "a vertex as JSON",
        1_390_000,
        1_400_000,
        TOO_LARGE,
        n ->
            statement(
                "CREATE (:A {id: $n, a: $p, b: $p})",
                "'n':" + n + ",'p':'" + "\\u0001".repeat(n) + "'"));
    assertThat(post("/v1/definitions", "{'one':{'query':'RETURN 1'}}")).isEqualTo(OK);
    limit(
        "guards on names",
        1000,
        n -> write("'do':[],'if':[" + list(n, _ -> "{'some':{'name':'one'}}") + "]"));
    limit(
        "long guards",
        1000,
        n ->
            write(
                "'do':[],'if':[{'some':'RETURN size(range(1, 200000))'},"
                    + list(n - 1, i -> "{'some':'RETURN " + i + "'}")
                    + "]"));
    limit(
        "definitions",
        MIB - 200,
        MIB,
        TOO_LARGE,
        n ->
            post(
                "/v1/definitions",
                "{'wide':{'query':'RETURN $p','params':{'p':" + text(n) + "}}}"));
    limit("constraints", 1000, this::constrain);
  }

  @Test
  void theSizeOfACommit() throws Exception {
    // So small a heap can't decode the largest commits.
    limit("changes", 200_000, 1_000_001, TOO_LARGE, n -> commit(list(n, _ -> "{'put':['A',1]}")));
    limit("one property", 8 * MIB, 16 * MIB - 100, TOO_LARGE, n -> commit(set(2, "a", text(n))));
    limit("a vertex", 8 * MIB - 100, 8 * MIB, TOO_LARGE, n -> commit(set(2, "b", text(n))));
    assertThat(commit(set(3, "a", text(200)), list(9, i -> set(3, "p" + i, text(200)))))
        .isEqualTo(OK);
    limit(
        "rewritten properties",
        120_000,
        140_000,
        TOO_LARGE,
        n -> commit(list(n, i -> set(3, "n", "" + i))));
    String label = "L".repeat(250);
    limit(
        "a commit's names",
        60_000,
        68_000,
        TOO_LARGE,
        n ->
            commit(
                "{'put':['"
                    + label
                    + "',1],'remove_labels':["
                    + list(n, i -> "'l" + i + "'")
                    + "]}"));
  }

  @Test
  void theEdgesThatACommitRemoves() throws Exception {
    assertThat(commit(list(1001, i -> "{'put':['B'," + i + "]}"), "{'put':['Hub',1]}"))
        .isEqualTo(OK);
    for (int part = 0; part < 10; part++) {
      int first = 100_000 * part;
      IntFunction<String> link =
          i -> "{'link':[['Hub',1],'T',['B',%d],'%d']}".formatted((first + i) / 1000, i % 1000);
      assertThat(commit(list(100_000, link))).isEqualTo(OK);
    }
    all.assertThat(commit("{'delete':['Hub',1]}")).isEqualTo(TOO_LARGE);
    all.assertThat(commit("{'unlink':[['Hub',1],'T',['B',0],'0']}")).isEqualTo(OK);
    all.assertThat(commit("{'delete':['Hub',1]}")).isEqualTo(OK);
  }

  @Test
  void theNamesOfAGraph() throws Exception {
    assertThat(commit(list(65_535, i -> "{'put':['L" + i + "',1]}"))).isEqualTo(OK);
    limit("labels", 65_536, n -> commit("{'put':['L" + n + "',1]}"));
    IntFunction<String> link = "{'link':[['L%d',1],'T%<d',['L%<d',1]]}"::formatted;
    assertThat(commit(list(65_535, link))).isEqualTo(OK);
    limit("types", 65_536, n -> commit("{'link':[['L0',1],'T" + n + "',['L0',1]]}"));
    limit(
        "all names",
        20_000,
        60_000,
        "graph_full",
        n -> commit(list(n, i -> "{'put':['L" + i + "',1],'set':{'p" + i + "':1}}")));
    all.assertThat(run("MATCH (n:L0)-[r]->() RETURN count(r)")).isEqualTo(OK);
  }

  /** Adds constraints until there are so many. */
  private String constrain(int count) throws Exception {
    String code = OK;
    while (constraints < count && code.equals(OK)) {
      code =
          statement(
              "CREATE CONSTRAINT c%d FOR (n:C) REQUIRE n.p%<d IS NOT NULL".formatted(constraints++),
              "");
    }
    return code;
  }

  private void limit(String what, int most, Probe probe) throws Exception {
    limit(what, most, most + 1, TOO_LARGE, probe);
  }

  /** The two sizes lie apart where the manual's count includes more than the size does. */
  private void limit(String what, int within, int past, String code, Probe probe) throws Exception {
    all.assertThat(probe.send(within)).as("%s, at %d", what, within).isEqualTo(OK);
    all.assertThat(probe.send(past)).as("%s, at %d", what, past).isEqualTo(code);
    assertThat(commit()).as("a commit after " + what).isEqualTo(OK);
  }

  private void queryLimit(String what, int most, IntFunction<String> query) throws Exception {
    queryLimit(what, most, most + 1, query);
  }

  private void queryLimit(String what, int within, int past, IntFunction<String> query)
      throws Exception {
    limit(what, within, past, TOO_LARGE, n -> run(query.apply(n)));
  }

  /** As a read, a group and a guard, which must agree. The guard holds or fails by the rows. */
  private String run(String query) throws Exception {
    String code = readAndWatch("'m':{'query':'" + query + "'}");
    return agree(
        code, write("'do':[],'if':[{'some':'" + query + "'}]").replace("guard_failed", OK));
  }

  private String read(String query, String parameters) throws Exception {
    return readAndWatch("'m':{'query':'" + query + "','params':{" + parameters + "}}");
  }

  private String readAndWatch(String members) throws Exception {
    String fields = "'members':{" + members + "}";
    return agree(post("/v1/query", "{" + fields + "}"), settled(() -> firstPush(fields)));
  }

  private JsonNode firstPush(String fields) throws Exception {
    try (Wire wire = new Wire(port)) {
      wire.send(WithTenants.quoted("{'op':'subscribe','id':1," + fields + "}"));
      return wire.next(
          m -> List.of("snapshot", "error", "closed").contains(m.path("op").asString()));
    }
  }

  private static String agree(String one, String other) {
    return one.equals(other) ? one : one + " and " + other;
  }

  private String statement(String cypher, String parameters) throws Exception {
    return commit("{'cypher':'" + cypher + "','params':{" + parameters + "}}");
  }

  private String commit(String... changes) throws Exception {
    return write("'do':[" + String.join(",", changes) + "]");
  }

  private String write(String fields) throws Exception {
    return post("/v1/commit", "{" + fields + "}");
  }

  private String post(String path, String body) throws Exception {
    return settled(() -> Wire.json(Wire.http(port, path, WithTenants.quoted(body)).body()));
  }

  private String status(String... headers) throws Exception {
    int status = Wire.http(port, "/v1/status", null, headers).statusCode();
    return status == 200 ? OK : "" + status;
  }

  /** As a client does, it asks again after a refusal that passes. */
  private String settled(Callable<JsonNode> request) throws Exception {
    var code = new AtomicReference<String>();
    Shell.await(() -> {
      assertThat(node.process().isAlive()).as(node.err()).isTrue();
      JsonNode answer = request.call();
      code.set(answer.path("op").asString().equals("closed") ? "closed" : WithTenants.code(answer));
      return !List.of("overloaded", "unavailable", "unknown_outcome").contains(code.get());
    });
    return code.get();
  }

  private static String set(int id, String property, String value) {
    return "{'put':['A'," + id + "],'set':{'" + property + "':" + value + "}}";
  }

  private static String text(int length) {
    return "'" + "x".repeat(length) + "'";
  }

  private static String list(int count, IntFunction<String> element) {
    return IntStream.range(0, count).mapToObj(element).collect(joining(","));
  }

  private static String nest(String open, String inside, String close, int levels) {
    return open.repeat(levels) + inside + close.repeat(levels);
  }
}
