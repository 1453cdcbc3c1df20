package dev.abreast.view.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RouterTest {
  private static final VertexId DEPOT = new VertexId("Depot", 0);

  @Test
  void aLargeCommitIsListedInPiecesAndAHubIsRelayedInSlices() {
    int loads = 20_000;
    try (Graph graph = new Graph()) {
      List<Change> changes = new ArrayList<>(List.of(new Change.Put(DEPOT, Update.NONE)));
      for (int id = 0; id < loads; id++) {
        changes.add(new Change.Put(new VertexId("Load", id), Update.NONE));
        changes.add(
            new Change.Link(new EdgeId(new VertexId("Load", id), "AT", DEPOT), Update.NONE));
      }
      graph.apply(0, new Commit(List.of(), changes));
      List<Integer> sizes = new ArrayList<>();
      Batch.inPieces(0, graph.pinNewest(), false, 1000, piece -> sizes.add(piece.size()));
      assertThat(sizes).hasSizeGreaterThan(2 * loads / 1000).allMatch(size -> size <= 1000);

      graph.apply(0, Commit.of(new Change.Put(DEPOT, Update.setting(Map.of("open", false)))));
      Snapshot closed = graph.pinNewest();
      WatchIndex index = WatchIndex.forOneView();
      Name at = Name.of("AT");
      index.interest.relay(new Relay.AlongEdges(null, at, Direction.OUT), -1, true);
      for (long id = 0; id < loads; id++) {
        int load = closed.findVertex(Name.of("Load"), id);
        index.add(Keys.edges(load, at, Direction.OUT), -1, Watches.NO_SIEVE, (int) id + 1);
      }
      var router = new Router(index.interest, 0);
      List<Integer> reached = new ArrayList<>();
      Routing.route(
          router,
          index,
          1,
          closed,
          false,
          (view, _) -> {
            assertThat(router.events.size()).isLessThan(loads / 4);
            reached.add(view);
          });
      assertThat(reached).hasSize(loads).doesNotHaveDuplicates();
    }
  }

  @Test
  void anEventWithMoreViewsThanASliceHoldsWaitsUntilItsRouterIsAlone() {
    int views = 100_000;
    try (Graph graph = new Graph()) {
      graph.apply(0, Commit.of(new Change.Put(DEPOT, Update.NONE)));
      WatchIndex whole = WatchIndex.forOneView();
      for (int view = 1; view <= views; view++) {
        whole.add(
            Keys.label(Name.of("Depot")), 1 + 2L * view | Keys.EXISTENCE, Watches.NO_SIEVE, view);
      }
      var index = new ThinnedIndex(whole, 0);
      var router = new Router(whole.interest, 0);
      List<Batch> pieces = new ArrayList<>();
      Batch.inPieces(0, graph.pinNewest(), true, 10, pieces::add);
      router.begin(pieces.getFirst(), 0, pieces.getFirst().size());

      router.proceed(index, false);
      assertThat(router.hits.size()).isZero();
      assertThat(router.probe.views.size()).isLessThan(views / 4);
      assertThat(router.isHeldUp()).isTrue();

      router.proceed(index, true);
      assertThat(router.hits.size()).isEqualTo(2 * views);
      router.dropHits();
      assertThat(router.hits.elements().length).isLessThan(views);
    }
  }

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
      List<Batch> pieces = new ArrayList<>();
      Batch.inPieces(unlinked.revision() - 1, unlinked, false, 10, pieces::add);
      graph.apply(200, Commit.of());
      WatchIndex index = WatchIndex.forOneView();

      assertThat(unlinked.isReadable()).isTrue();
      var router = new Router(index.interest, 0);
      router.begin(pieces.getFirst(), 0, pieces.getFirst().size());
      assertThatThrownBy(() -> router.proceed(index))
          .isInstanceOf(AbreastException.class)
          .hasMessageContaining("older than the history kept");
    }
  }
}
