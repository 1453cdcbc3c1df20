package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement stores nothing that a plain change could not. */
final class PortableWritesTest {
  private final Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.TWO);
  private long now;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (t:Truck) SET t += {``: 1}",
        "CREATE (t:Truck) SET t[''] = 1",
        "CREATE (:Truck {``: 1})",
        "CREATE (:``)",
        "MERGE (:`` {id: 1})",
        "CREATE (:Truck:``)",
        "CREATE (t:Truck) SET t:``",
        "CREATE (:Truck)-[:``]->(:Depot)",
        "CREATE (:Truck)-[:AT {``: 1}]->(:Depot)"
      })
  void anEmptyNameIsRefused(String statement) {
    graph.raiseLevel(FeatureLevel.THREE);
    Failure failure = (Failure) run(statement);
    assertThat(failure.code()).isEqualTo(ErrorCode.BAD_VALUE);
    assertThat(failure.message()).endsWith("cannot be empty");
  }

  @Test
  void emptyNamesThatAreStoredCanBeRenamedAndRemoved() {
    run("CREATE (t:Truck:`` {id: 1, ``: 5})-[:`` {``: 6}]->(:`` {id: 2, ``: 7})");
    graph.raiseLevel(FeatureLevel.THREE);
    for (String statement :
        new String[] {
          "MATCH (n) WHERE n.`` IS NOT NULL SET n.unnamed = n.`` REMOVE n.``",
          "MATCH ()-[r]->() REMOVE r.``",
          "MATCH (a)-[r:``]->(b) CREATE (a)-[:AT]->(b) DELETE r",
          "MATCH (t:Truck) REMOVE t:``",
          "MATCH (n:``) DETACH DELETE n"
        }) {
      assertThat(run(statement)).as(statement).isInstanceOf(Committed.class);
    }
    assertThat(Graphs.contents(graph.pinNewest()).vertices())
        .isEqualTo(Map.of(Graphs.truck(1), Map.of("unnamed", 5L)));
  }

  @Test
  void aValueCannotGrowPastWhatARequestHolds() {
    graph.raiseLevel(FeatureLevel.THREE);
    Member append =
        new Member(
            "MERGE (t:Truck {id: 1}) SET t.log = coalesce(t.log, '') + $more",
            Map.of("more", "\1".repeat(1_000_000)));
    assertThat(run(append)).isInstanceOf(Committed.class);
    assertThat(run(append)).isInstanceOf(Committed.class);
    assertThat(((Failure) run(append)).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  private Outcome run(String statement) {
    return run(new Member(statement));
  }

  private Outcome run(Member statement) {
    return graph.apply(now += 10_000, Commit.of(new Change.Cypher(statement)));
  }
}
