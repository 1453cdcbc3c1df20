package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clauses of a query with several written permissions take effect in their order. */
final class ClauseOrderTest {
  private static final String OWN_LOADS = "MATCH (l:Load {carrier: $auth.carrier}) ";
  private static final Map<String, Object> PARAMS =
      Map.of("auth.carrier", "bolt", "auth.sub", "ann", "least", 0L, "rate", 2L);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AND rate < 2 DETACH DELETE l",
        "AND rate < 2 DETACH DELETE l RETURN count(*)",
        "AND rate < 2 SET l.price = 0 RETURN l.id",
        "SET l.rate = rate WITH l WHERE l.rate < 2 SET l.price = 0"
      })
  void aWriteChangesOnlyTheRowsThatItsFilterAccepts(String rest) {
    try (Graph graph = new Graph()) {
      commit(
          graph,
          1000,
          "UNWIND [1, 2] AS i CREATE (:Load {id: i, carrier: 'bolt', price: i, km: 1})");
      commit(
          graph,
          2000,
          OWN_LOADS + "WITH l, l.price / l.km AS rate WHERE NOT (l)<-[:SEALS]-() " + rest);
      assertFindsOnly(2, graph, "MATCH (l:Load) WHERE l.price > 0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH l WHERE l.owner = $auth.sub OR l.price * $rate / l.km > 1",
        "WITH l WHERE l.owner = $auth.sub OR l.price / l.km > $rate WITH l WHERE NOT (l)<-[:SEALS]-()",
        "WITH l WHERE l.owner = $auth.sub OR l.price / l.km > $rate MATCH (l) WHERE NOT (l)-[:ON]->()",
        "AND (l.owner = $auth.sub OR l.price / l.km > $rate) WITH l WHERE NOT (l)<-[:SEALS]-()"
      })
  void aFilterProtectsALaterDivision(String rest) {
    String clauses = OWN_LOADS + "WHERE l.km > $least " + rest;
    try (Graph graph = new Graph()) {
      commit(
          graph,
          1000,
          "UNWIND [0, 1] AS i CREATE (:Load {id: i, carrier: 'bolt', owner: 'bob', price: 900, km: i})");
      assertFindsOnly(1, graph, clauses);
      commit(graph, 2000, clauses + " SET l.seen = true");
      assertFindsOnly(1, graph, "MATCH (l:Load {seen: true})");
    }
  }

  private static void commit(Graph graph, long now, String statement) {
    assertThat(graph.apply(now, Commit.of(new Change.Cypher(new Member(statement, PARAMS)))))
        .isInstanceOf(Committed.class);
  }

  private static void assertFindsOnly(long id, Graph graph, String clauses) {
    var planner = new Planner(ViewLimits.DEFAULT);
    var key = planner.key(new Member(clauses + " RETURN l.id", PARAMS));
    assertThat(new Watched(planner, key, graph).catchUp().toMemberResult())
        .isInstanceOfSatisfying(
            Rows.class, found -> assertThat(found.rows()).containsExactly(List.of(id)));
  }
}
