package dev.abreast.view.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Estimates;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class SamplesTest {
  @Test
  void countsMayChangeWhileTheLabelsAreRanked() {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      VertexId vertex = new VertexId("L" + i, 1);
      changes.add(new Change.Put(vertex, Update.NONE));
      changes.add(new Change.Link(new EdgeId(vertex, "SELF", vertex), Update.NONE));
    }
    try (Graph graph = new Graph()) {
      var _ = graph.apply(0, new Commit(List.of(), changes));
      Snapshot still = graph.pinNewest();
      Random random = new Random(1);
      Estimates moving =
          answering(
              Estimates.class, still.estimates(), "vertices", () -> random.nextLong(100, 120));
      Snapshot busy = answering(Snapshot.class, still, "estimates", () -> moving);

      for (int i = 0; i < 20; i++) {
        assertThat(new Samples().degree(busy, Name.of("SELF"), Direction.OUT).typical()).isOne();
      }
    }
  }

  /** The original, but for one method. */
  private static <T> T answering(Class<T> type, T original, String name, Supplier<?> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                method.getName().equals(name) ? answer.get() : method.invoke(original, arguments)));
  }
}
