package dev.abreast.view.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import org.junit.jupiter.api.Test;

final class RouterTest {
  private static final VertexId DEPOT = new VertexId("Depot", 0);

  @Test
  void aBatchWhoseStartHasLeftHistoryIsNotRoutedByHandlesThatMayHaveBeenReused() {
    try (Graph graph = new Graph(new GraphOptions(100, 1 << 20))) {
      graph.apply(
          0,
          Commit.of(
              new Change.Put(DEPOT, Update.NONE),
              new Change.Link(new EdgeId(DEPOT, "AT", DEPOT, "old"), Update.NONE)));
      graph.apply(50, Commit.of(new Change.Unlink(new EdgePattern(DEPOT, "AT", DEPOT))));
      Snapshot unlinked = graph.pinNewest();
      Batch batch = Batch.of(unlinked.revision() - 1, unlinked, false);
      graph.apply(200, Commit.of());
      WatchIndex index = WatchIndex.forOneView();

      assertThat(unlinked.isReadable()).isTrue();
      assertThatThrownBy(() -> new Router(index.interest).route(batch, 0, batch.size(), index))
          .isInstanceOf(AbreastException.class)
          .hasMessageContaining("older than the history kept");
    }
  }
}
