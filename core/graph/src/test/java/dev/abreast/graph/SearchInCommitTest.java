package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.transaction.Program;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches in statements. {@link QueriesTest} holds those of guards to the naive evaluator. */
final class SearchInCommitTest {
  @AutoClose private final Statements store = new Statements();

  /** A binary tree, with 1 at its root. */
  @BeforeEach
  void addFolders() {
    store.run("UNWIND range(1, 2047) AS i CREATE (:Folder {id: i})");
    store.run(
        "UNWIND range(2, 2047) AS i MATCH (a:Folder {id: i / 2}), (b:Folder {id: i}) CREATE (a)-[:HOLDS]->(b)");
  }

  @Test
  void aGuardFindsARightUpATreeWithoutGoingDownIt() {
    store.run("MATCH (f:Folder {id: 2}) CREATE (:User {id: 1})-[:MAY_EDIT]->(f)");
    String mayEdit =
        "UNWIND range(1, 30) AS i MATCH (:User {id: 1})-[:MAY_EDIT]->()-[:HOLDS*0..]->(f:Folder {id: %d}) RETURN f";
    assertThat(store.hasRows(mayEdit.formatted(1024))).isTrue();
    assertThat(store.hasRows(mayEdit.formatted(2047))).isFalse();
  }

  @Test
  void aGuardListsNoPathsThatItDoesNotTest() {
    store.run("UNWIND range(1, 12) AS i CREATE (:Team {id: i})");
    store.run("MATCH (a:Team), (b:Team) CREATE (a)-[:IN]->(b)");
    assertThat(store.hasRows("MATCH (:Team {id: 1})-[:IN*]->()-[:OWNS]->(f) RETURN f")).isFalse();
    assertThat(store.hasRows("MATCH (:Team {id: 1})-[r:IN*]->(t) RETURN t")).isTrue();
  }

  @Test
  void aWriteTakesEveryPathUnlessOnlyTheEndsMatter() {
    store.run("MATCH (a:Folder {id: 1}), (b:Folder {id: 4}) CREATE (a)-[:HOLDS]->(b)");
    String count = "MATCH (a)-[:HOLDS*]->(:Folder {id: 8}) %s SET a.n = coalesce(a.n, 0) + 1";
    store.run(count.formatted(""));
    store.run(count.formatted("WITH DISTINCT a"));
    assertThat(store.run("MATCH (a:Folder) WHERE a.id IN [1, 2, 4] RETURN a.n ORDER BY a.id"))
        .containsExactly(3L, 2L, 2L);
    assertThat(
            store.run(
                "MATCH (a)-[:HOLDS*]->(:Folder {id: 8}) CREATE (:Visit) WITH DISTINCT a MATCH (v:Visit) RETURN count(DISTINCT v)"))
        .containsExactly(4L);
  }

  @Test
  void aWriteMayReadAShortestPathOrSearchInAValue() {
    store.run(
        "MATCH p = shortestPath((:Folder {id: 4})-[*]-(:Folder {id: 6})) FOREACH (f IN nodes(p) | SET f.isLeft = EXISTS { (:Folder {id: 2})-[*0..]->(f) })");
    assertThat(store.run("UNWIND [4, 2, 1, 3, 6] AS i MATCH (f:Folder {id: i}) RETURN f.isLeft"))
        .containsExactly(true, true, false, false, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5"})
  void aBoundChangesNoErrorWhereOnlyTheEndsMatter(String bound) {
    store.run(
        "CREATE (a:Depot {id: 1})-[:ROAD {km: 1}]->(z:Depot {id: 3}), (a)-[:ROAD {km: 1}]->(:Depot {id: 2})-[:ROAD {km: 0}]->(z)");
    String way =
        "(:Depot {id: %d})-[r:ROAD*1.." + bound + " WHERE 2 / r.km > 1]->(z:Depot {id: 3})";
    String reached = "MATCH " + way + " WITH DISTINCT z ";
    // The first of these texts are compiled by themselves, and the later share a template.
    for (long n = 1; n <= 5; n++) {
      assertThat(store.hasRows(reached.formatted(1) + "RETURN " + n)).isTrue();
      assertThat(
              store.run(
                  "CREATE (:Visit {n: %d}) WITH 1 AS one ".formatted(n)
                      + reached.formatted(1)
                      + "SET z.visits = coalesce(z.visits, 0) + 1 RETURN z.visits"))
          .containsExactly(n);
    }
    assertThat(store.run("MATCH (v:Visit) RETURN count(v)")).containsExactly(5L);
    assertThat(
            store.run(
                "CREATE (n:Note {found: EXISTS { " + way.formatted(1) + " }}) RETURN n.found"))
        .containsExactly(true);

    assertThat(store.refusalOf(reached.formatted(2) + "SET z.visits = 0").code())
        .isEqualTo(ErrorCode.QUERY_FAILED);
    assertThat(store.refusalOf("MATCH " + way.formatted(1) + " SET z.visits = 0").code())
        .isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @Test
  void aCheapestPathIsRefused() {
    var query = new Member("MATCH p = ANY CHEAPEST (a:A)-[r COST r.km]->+(b) RETURN p");
    assertThatThrownBy(() -> Program.check(query, false))
        .hasMessageContaining("cannot search for cheapest");
  }
}
