package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A view may grow, one advance at a time, past what a first evaluation may cost. */
final class GrowthTest {
  private final Planner planner = new Planner(new ViewLimits(100, 1 << 28, 1 << 28));

  @Test
  void aViewThatHasGrownPastTheLimitOfWorkCanStillStartOver() {
    try (Graph graph = new Graph()) {
      put(graph, "Load", 0, 60_000);
      ViewKey key =
          planner.key(
              new Member("MATCH (t:Truck) MATCH (l:Load) WHERE l.n % 1000 = t.n RETURN count(*)"));
      put(graph, "Truck", 0, 1);
      var watched = new Watched(planner, key, graph);
      Result grown = watched.catchUp();
      for (int id = 1; id < 300; id += 20) {
        put(graph, "Truck", id, id + 20);
        grown = watched.catchUp();
      }
      assertThatThrownBy(() -> Watched.read(planner, key, graph.pinNewest()))
          .hasMessageContaining("steps");

      watched.forget();

      assertThat(watched.catchUp()).isSameAs(grown);
    }
  }

  private static void put(Graph graph, String label, int from, int to) {
    List<Change> changes =
        IntStream.range(from, to)
            .<Change>mapToObj(id ->
                new Change.Put(new VertexId(label, id), Update.setting(Map.of("n", (long) id))))
            .toList();
    graph.apply(0, new Commit(List.of(), changes));
  }
}
