package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.oracle.Seeds;
import dev.abreast.transaction.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes inside CALL, failing on purpose, the version prefix, and an id with no label. */
final class WritingCallsTest {
  /** Each reads the number i, and what the others write. */
  private static final List<String> BODIES =
      List.of(
          "MERGE (a:A {id: i}) SET a.n = coalesce(a.n, 0) + 1",
          "MERGE (b:B {id: i % 2}) ON CREATE SET b.m = i ON MATCH SET b.m = b.m + i",
          "MATCH (a:A) WITH i, count(a) AS n MERGE (c:C {id: i}) SET c.n = n",
          "MATCH (a:A) WHERE a.n >= i WITH a ORDER BY a.n DESC LIMIT 1 SET a.n = a.n - 1",
          "MATCH (a:A {id: i}), (x {id: i - 1}) MERGE (a)-[r:R]->(x) SET r.n = COUNT { (x)--() }",
          "MATCH (a:A {id: i})-[:R*]->(x) WITH DISTINCT x SET x.n = coalesce(x.n, 0) + 2",
          "MATCH (a:A {n: i}) SET a.n = i + 1",
          "MATCH (c:C) WHERE c.n = i DETACH DELETE c",
          "MATCH (a:A) CALL (a, i) { MATCH (b:B) SET b.m = (3 * b.m + a.id + i) % 1000 }",
          "CALL (i) { MERGE (a:A {id: i + 1}) RETURN a UNION MATCH (a:A {n: 1}) SET a.n = 2 RETURN a } SET a.n = coalesce(a.n, 0) + 1");

  @AutoClose private final Statements store = new Statements();

  @Test
  void aCallDoesWhatOneStatementForEachRowWould() {
    for (long seed : Seeds.of(30).toArray()) {
      var random = new SplittableRandom(seed);
      try (var called = new Statements();
          var apart = new Statements()) {
        for (int round = 0; round < 12; round++) {
          String body = BODIES.get(random.nextInt(BODIES.size()));
          List<Long> rows = random.longs(random.nextInt(5), 0, 4).boxed().toList();
          String opening = random.nextBoolean() ? "CALL (i) { " : "CALL { WITH i ";
          assertThat(called.run("UNWIND " + rows + " AS i " + opening + body + " } RETURN i"))
              .isEqualTo(rows);
          List<Change> statements = new ArrayList<>();
          rows.forEach(i ->
              statements.add(
                  new Change.Cypher(new Member("WITH $i AS i " + body, Map.of("i", i)))));
          Statements.column(apart.commit(new Commit(List.of(), statements)));
          for (String all : List.of("MATCH (v) RETURN v", "MATCH ()-[e]->() RETURN e")) {
            assertThat(called.run(all))
                .as("seed %d: %s for %s", seed, body, rows)
                .isEqualTo(apart.run(all));
          }
        }
      }
    }
  }

  @Test
  void aCallThatReturnsExtendsItsRowsInOrder() {
    String body =
        "CALL (n) { UNWIND range(n, 1, -1) AS k CREATE (v:V {id: 10 * n + k}) RETURN v } RETURN v.id";
    assertThat(store.run("UNWIND [2, 0, 1] AS n " + body)).containsExactly(22L, 21L, 11L);
    assertThat(store.run("UNWIND [0, 3] AS n OPTIONAL " + body))
        .isEqualTo(Arrays.asList(null, 33L, 32L, 31L));
  }

  @Test
  void aCallSeesThePathsAndTheEdgesThatItImports() {
    store.run("CREATE (:A {id: 1})-[:R]->(:A {id: 2})-[:R]->(:A {id: 3})");
    assertThat(
            store.run(
                "MATCH p = (:A {id: 1})-[*]->() CALL (p) { CREATE (:Log) RETURN p AS q } RETURN length(q)"))
        .containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void aCallMayDeleteAVertexBeforeItsEdgesButMustLeaveNone() {
    store.run("CREATE (:A)-[:R]->(:B)");
    String vertex = "MATCH (a:A)-[r]->() CALL (a) { DELETE a }";
    assertThat(store.refusalOf(vertex).message()).contains("still has edges");
    store.run(vertex + " CALL (r) { DELETE r }");
    assertThat(store.run("MATCH (v) RETURN labels(v)[0]")).containsExactly("B");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "WHERE a.n < 2 OR fail('too many: ' + toString(a.n)) # too many: 2",
        "SET a.m = coalesce(a.gone, fail('no value')) # no value",
        "WHERE apoc.util.validatePredicate(a.n = 2, '%s has %d of %s', [a.id, a.n]) # x has 2 of %s",
        "CALL apoc.util.validate(a.n > 1, 'costs $1', []) # costs $1",
        "WHERE fail(a.gone) # fail() needs a string, but got null"
      })
  void aStatementThatFailsOnPurposeStoresNothing(String check, String message) {
    Failure failure = store.refusalOf("CREATE (a:A {id: 'x', n: 2}) WITH a " + check + " RETURN a");
    assertThat(failure.code()).isEqualTo(ErrorCode.QUERY_FAILED);
    assertThat(failure.message()).endsWith(message);
    assertThat(store.run("MATCH (v) RETURN v")).isEmpty();
  }

  @Test
  void aCheckThatPassesKeepsItsRow() {
    assertThat(
            store.run(
                "CYPHER 5 UNWIND [1, null] AS n CALL apoc.util.validate(n > 1, 'no', []) WITH n WHERE coalesce(n, 1) = 1 OR fail('no') RETURN count(*)"))
        .containsExactly(2L);
  }

  @Test
  void anIdAloneIsLookedUpInEachLabelEvenInOneThatTheCommitMade() {
    for (int from = 0; from < 100_000; from += 5_000) {
      store.run("UNWIND range(%d, %d) AS i CREATE (:A {id: i})".formatted(from, from + 4_999));
    }
    assertThat(
            store.run(
                "CREATE (:B {id: 7}) WITH 7 AS id MATCH (x {id: id}) SET x.n = 1 RETURN labels(x)[0]"))
        .containsExactly("A", "B");
    assertThat(store.run("MATCH (x:A|C) WHERE x.id IN [7, 8.0, 7, null] RETURN x.id"))
        .containsExactly(7L, 8L);
  }

  @Test
  void manyIdsAloneCostNoMoreThanAScanOfManySmallLabels() {
    for (int label = 0; label < 300; label++) {
      store.run("CREATE (:L%d {id: %d})".formatted(label, label));
    }
    assertThat(
            store.run(
                "WITH range(1, 600) AS ids MATCH (x) WHERE x.id IN ids SET x.n = 1 RETURN count(x)"))
        .containsExactly(299L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "CALL { CREATE (:N) } RETURN 1; false; only read",
        "RETURN COUNT { CREATE (:N) }; true; EXISTS, COUNT and COLLECT only read",
        "RETURN EXISTS { CALL { CREATE (:N) } }; true; EXISTS, COUNT and COLLECT only read",
        "CALL { CREATE (n:N) RETURN n }; true; a write or a RETURN must follow",
        "CALL { CREATE (n:N) } RETURN n; true; is not defined",
        "MATCH (n) CALL { SET n.x = 1 }; true; is not defined",
        "CALL { CREATE (n:N) RETURN n UNION CREATE (:N) } RETURN 1; true; the same columns",
        "FOREACH (i IN [1] | CALL { CREATE (:N) }); true; FOREACH only writes",
        "CYPHER 25 RETURN 1; false; only CYPHER 5",
        "CYPHER 5 runtime=parallel RETURN 1; false; leave them out",
        "CYPHER 5; false; end of the query",
        "RETURN fail(1); false; needs a string"
      })
  void aMisplacedFormIsRefused(String text, boolean mayWrite, String reason) {
    assertThatThrownBy(() -> Program.check(new Member(text), mayWrite))
        .hasMessageContaining(reason);
  }
}
