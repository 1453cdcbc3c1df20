package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A policy that reads the clock last allows just the elements for which its text is true. */
final class ClockPoliciesTest {
  private static final int LOADS = 64;

  /** Each test is true, false, null or an error, in every combination. A grant may have a twin. */
  private static final String SCENE =
      """
      WITH [1, 2, null, 0] AS values UNWIND range(0, 63) AS i
      CREATE (l:Load {id: i, a: values[i % 4], b: values[i / 4 % 4], c: values[i / 16]})
      CREATE (:Grant {a: l.a, b: l.b})-[:ON]->(l), (:Grant {a: l.c, b: 1})-[:ON]->(l)
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LATE(this.b) AND ONE(this.a)",
        "ONE(this.c) OR (ONE(this.a) AND LATE(this.b))",
        "LATE(this.c) AND (LATE(this.b) AND this.a = 1 OR this.a = 2)",
        "NOT (ONE(this.a) AND LATE(this.b))",
        "EXISTS { (g)-->(this) WHERE LATE(g.b) AND ONE(g.a) }",
        "this.c = 2 OR EXISTS { (g)-->(this) WHERE LATE(g.b) AND g.a = 1 }",
        "NOT EXISTS { (g)-->(this) WHERE LATE(g.b) AND ONE(g.a) }"
      })
  void itHidesWhatItsTextDoesNotAccept(String form) {
    String visible =
        form.replaceAll("ONE\\(([\\w.]+)\\)", "2 / $1 = 2")
            .replaceAll("LATE\\(([\\w.]+)\\)", "2000 / $1 > timestamp()");
    Member confined =
        new Policies(Map.of("Load", visible), Map.of())
            .applyTo(new Member("MATCH (l:Load) RETURN l.id ORDER BY l.id"), Policies.Use.NAMED);
    var planner = new Planner(ViewLimits.DEFAULT);
    try (Graph graph = new Graph()) {
      graph.apply(1500, Commit.of(new Change.Cypher(new Member(SCENE))));
      String text = "MATCH (this:Load {id: $id}) WHERE " + visible + " RETURN 1";
      List<List<Object>> accepted =
          LongStream.range(0, LOADS)
              .filter(id ->
                  Watched.read(
                                  planner,
                                  planner.key(new Member(text, Map.of("id", id))),
                                  graph.pinNewest())
                              .toMemberResult()
                          instanceof Rows found
                      && !found.rows().isEmpty())
              .mapToObj(id -> List.<Object>of(id))
              .toList();

      assertThat(accepted).hasSizeBetween(1, LOADS - 1);
      assertThat(new Watched(planner, planner.key(confined), graph).catchUp().rows())
          .isEqualTo(accepted);
      assertThat(graph.apply(1500, Commit.of(new Change.Cypher(confined))))
          .isInstanceOfSatisfying(
              Committed.class,
              done -> assertThat(done.results().getFirst().rows()).isEqualTo(accepted));
    }
  }
}
