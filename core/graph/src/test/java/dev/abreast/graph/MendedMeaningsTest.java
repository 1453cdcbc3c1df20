package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What some statements give today, and what they must go on giving in a log of level 6. */
final class MendedMeaningsTest {
  private static final String SETUP =
      "CREATE (:N {id: 1})-[:R]->(:N {id: 2})-[:R]->(:N {id: 3}), (:Hold {id: 9})";

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          MATCH (h:Hold) CALL () { MATCH (n:N) RETURN n ORDER BY n.id DESC } RETURN n.id, count(*) @ [1, 2, 3] @ [3, 2, 1]
          MATCH (h:Hold) UNWIND [1, 2] AS i CALL () { MATCH (n:N) RETURN n ORDER BY n.id DESC } RETURN n.id, count(*) @ [1, 2, 3] @ [3, 2, 1]
          MATCH (h:Hold) CALL () { CALL () { MATCH (n:N) RETURN n ORDER BY n.id DESC } UNWIND [n.id] AS i RETURN DISTINCT i } RETURN i, count(*) @ [1, 2, 3] @ [3, 2, 1]
          CALL () { MATCH (h:Hold) RETURN 2 AS i UNION ALL MATCH (n:N) RETURN 1 AS i } RETURN i, count(*) @ [1, 2] @ [2, 1]
          MATCH (n:N) CALL () { UNWIND [2, 1] AS i RETURN i } RETURN i, count(*) @ [1, 2] @ [1, 2]
          MATCH (n:N) FOREACH (m IN [(n)-->(x) | x] | CREATE (m)-[:R]->(n)) RETURN DISTINCT COUNT { ()-->() } @ UNSUPPORTED @ [4]
          MATCH (n:N), (h:Hold) FOREACH (i IN CASE WHEN [(h)-->(x) | x] = [] THEN [1] END | CREATE (h)-[:R]->(n)) RETURN DISTINCT COUNT { (h)-->() } @ UNSUPPORTED @ [1]
          MATCH (n:N) CALL (n) { MATCH (n)-->() WITH *, count(*) AS k RETURN k } RETURN n.id @ [1, 2, 3] @ [1, 2]
          MATCH (n:N) CALL (n) { MATCH (n)-->() RETURN count(*) AS k } RETURN n.id @ [1, 2, 3] @ [1, 2, 3]
          MATCH (n:Hold) CALL { WITH COUNT { (n:N) } AS k RETURN k } RETURN k @ [0] @ BAD_QUERY
          MATCH (n:Hold) CALL { WITH 1 AS k WHERE EXISTS { (n:N) } RETURN k } RETURN k @ [] @ BAD_QUERY
          MATCH (n:Hold) CALL { WITH n, COUNT { (n:N) } AS k RETURN k } RETURN k @ [0] @ [0]
          MATCH (n:Hold) CALL { WITH n.id AS i MATCH (n:N) RETURN count(n) AS k } RETURN k @ [3] @ [3]
          MATCH (n:N {id: 1}) RETURN length(shortestPath((n)-[*]->(:N {id: 3}))) @ UNSUPPORTED @ [2]
          """)
  void aStatementMeansWhatItsLevelSays(String statement, String atSix, String today) {
    assertThat(List.of(answer(statement, FeatureLevel.SIX), answer(statement, FeatureLevel.NEWEST)))
        .containsExactly(atSix, today);
  }

  private static String answer(String statement, FeatureLevel level) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level)) {
      graph.apply(0, Statements.commitOf(SETUP));
      Outcome outcome = graph.apply(0, Statements.commitOf(statement));
      return outcome instanceof Failure failure
          ? failure.code().name()
          : Statements.column(outcome).toString();
    }
  }
}
