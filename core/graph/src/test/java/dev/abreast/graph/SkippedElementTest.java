package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A permission in a loop fails for an element that the loop skips, at feature level 5 alone. */
final class SkippedElementTest {
  private static final Map<String, Object> PARAMS =
      Map.of(
          "auth.grants",
          List.of(
              Map.of("kind", "region", "scope", "north"),
              Map.of("kind", "load", "scope", Map.of("carrier", "bolt"))),
          "auth.carriers",
          List.of("acme", "bolt"),
          "kind",
          "load",
          "skip",
          "acme");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(g IN $auth.grants WHERE g.kind = $kind AND g.scope.carrier = l.carrier)",
        "any(c IN $auth.carriers WHERE c <> $skip"
            + " AND EXISTS { (l)<-[:BIDS]-(k:Carrier {id: c}) WHERE l.price / k.trucks > 1 })"
      })
  void guardsAndWritesFailOnlyAtLevelFive(String test) {
    var query = new Member("MATCH (l:Load {id: 1}) WHERE " + test + " RETURN l.id", PARAMS);
    var write = new Member(query.query().replace("RETURN", "SET l.seen = true RETURN"), PARAMS);
    var guard = new Guard.Some(query);
    for (Commit commit :
        List.of(
            new Commit(List.of(guard), List.of()),
            new Commit(List.of(), List.of(new Change.Cypher(write))))) {
      assertThat(outcome(FeatureLevel.FOUR, commit)).isInstanceOf(Committed.class);
      assertThat(outcome(FeatureLevel.FIVE, commit))
          .isInstanceOfSatisfying(
              Failure.class,
              failure -> assertThat(failure.code().name()).isEqualTo("QUERY_FAILED"));
      assertThat(outcome(FeatureLevel.SIX, commit)).isInstanceOf(Committed.class);
    }
  }

  private static Outcome outcome(FeatureLevel level, Commit commit) {
    String scene =
        """
        CREATE (l:Load {id: 1, carrier: 'bolt', price: 5}),
          (:Carrier {id: 'acme', trucks: 0})-[:BIDS]->(l), (:Carrier {id: 'bolt', trucks: 1})-[:BIDS]->(l)
        """;
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level)) {
      assertThat(graph.apply(1000, Commit.of(new Change.Cypher(new Member(scene)))))
          .isInstanceOf(Committed.class);
      return graph.apply(2000, commit);
    }
  }
}
