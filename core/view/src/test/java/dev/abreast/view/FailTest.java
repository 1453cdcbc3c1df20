package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The message of fail() is made of the data, so a view must follow it while the error stays. */
final class FailTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:A {id: 1}) WHERE a.n < 5 OR fail('is ' + a.s) RETURN a.id",
        "MATCH (a:A) WHERE a.n < 9 OR fail('is ' + a.n) RETURN count(a)",
        "MATCH (:Hub {id: 0})-[:R]->(a) WHERE a.n < 9 OR fail('is ' + a.s) RETURN a.id",
        "MATCH (a:A) RETURN CASE WHEN a.n > 8 THEN fail('is ' + a.s) END ORDER BY a.id LIMIT 1",
        "MATCH (a:A) WITH sum(a.n) AS n CALL apoc.util.validate(n > 15, '%d', [n]) RETURN 1"
      })
  void aViewHasTheMessageThatAReadGives(String query) {
    var planner = new Planner(ViewLimits.DEFAULT);
    var random = new SplittableRandom(1);
    var hub = new VertexId("Hub", 0);
    ViewKey key = planner.key(new Member(query));
    Set<String> seen = new HashSet<>();
    try (Graph graph = new Graph()) {
      graph.apply(0, Commit.of(put(hub, Map.of())));
      Watched view = new Watched(planner, key, graph);
      for (int step = 0; step < 400; step++) {
        var vertex = new VertexId("A", random.nextInt(4));
        Map<String, Object> change =
            random.nextBoolean()
                ? Map.of("n", random.nextLong(12))
                : Map.of("s", "s" + random.nextInt(9));
        graph.apply(0, Commit.of(put(vertex, change), link(hub, "R", vertex)));
        String read = String.valueOf(Watched.read(planner, key, graph.pinNewest()).failure());
        assertThat(String.valueOf(view.catchUp().failure())).isEqualTo(read);
        seen.add(read);
      }
    }
    assertThat(seen).hasSizeGreaterThan(3);
  }
}
