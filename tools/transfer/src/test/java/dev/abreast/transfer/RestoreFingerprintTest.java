package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreFingerprintTest {
  /** A graph with a short history uses the places of deleted vertices again sooner. */
  @Test
  void oneRevisionInTwoOrdersIsTwoInputs() {
    try (Graph node = churned(GraphOptions.DEFAULT);
        Graph replay = churned(new GraphOptions(1, 1 << 20));
        Graph again = churned(new GraphOptions(1, 1 << 20))) {
      assertThat(replay.head()).isEqualTo(node.head());
      assertThat(idsOf(replay)).isNotEqualTo(idsOf(node));

      assertThat(Restore.fingerprintOf(replay))
          .isNotEqualTo(Restore.fingerprintOf(node))
          .isEqualTo(Restore.fingerprintOf(again));
    }
  }

  private static Graph churned(GraphOptions options) {
    Graph graph = new Graph(options);
    for (int n = 1; n <= 300; n++) {
      graph.apply(10L * n, Commit.of(new Change.Put(new VertexId("Load", n), Update.NONE)));
      if (n % 3 == 0) {
        graph.apply(10L * n, Commit.of(new Change.Delete(new VertexId("Load", n / 3))));
      }
    }
    return graph;
  }

  private static List<VertexId> idsOf(Graph graph) {
    Snapshot state = graph.pinNewest();
    List<VertexId> ids = new ArrayList<>();
    for (Cursor all = state.vertices(null, new Cursor()); all.next(); ) {
      ids.add(state.vertexId(all.vertex()));
    }
    return ids;
  }
}
