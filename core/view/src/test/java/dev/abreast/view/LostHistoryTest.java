package dev.abreast.view;

import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a view's revision has left history, the handles in its state may name other vertices. */
final class LostHistoryTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH p = ANY CHEAPEST (:Depot {id: 0})-[r:ROAD COST r.km]->+(b:Depot) RETURN b.id, [d IN nodes(p) | d.id]",
        "MATCH p = ANY SHORTEST (:Depot {id: 0})-[:ROAD]->+(b) RETURN b.id, length(p)",
        "MATCH (:Depot {id: 0})-[:ROAD]->(b) RETURN b.id"
      })
  void anAdvanceThatLosesItsStartOnTheWayAsksToStartOver(String query) {
    try (Graph graph = new Graph(new GraphOptions(100, 1 << 20))) {
      Planner planner = Strategy.OPERATORS_ONLY.planner();
      graph.apply(
          0, Commit.of(Roads.setClosed(0, false), Roads.setClosed(1, false), road(0, 1, 5L)));
      Watched watched = new Watched(planner, planner.key(new Member(query)), graph);
      assertThat(watched.catchUp().rows()).hasSize(1);

      graph.apply(50, Commit.of(new Change.Delete(depot(1))));
      Snapshot deleted = graph.pinNewest();
      watched.onceBegun =
          () -> {
            for (long id = 2; id < 20; id++) {
              graph.apply(200, Commit.of(Roads.setClosed(id, false)));
            }
          };
      assertThatThrownBy(() -> watched.advanceTo(deleted))
          .isInstanceOfSatisfying(
              AbreastException.class,
              stop -> assertThat(stop.code()).isEqualTo(ErrorCode.COMPACTED));
      assertThat(deleted.isReadable()).isTrue();
    }
  }

  @Test
  void aRowViewNeedsOnlyTheRevisionThatItGoesTo() {
    try (Graph graph = new Graph(new GraphOptions(100, 1 << 20))) {
      var planner =
          new Planner(ViewLimits.DEFAULT, Tuning.DEFAULT.withRows(512, 0), new Interest());
      graph.apply(
          0, Commit.of(Roads.setClosed(0, false), Roads.setClosed(1, false), road(0, 1, 5L)));
      var member = new Member("MATCH (:Depot {id: 0})-[:ROAD]->(b) RETURN b.id");
      Watched watched = new Watched(planner, planner.key(member), graph);
      assertThat(watched.catchUp().rows()).hasSize(1);

      Snapshot start = graph.pinNewest();
      graph.apply(50, Commit.of(new Change.Delete(depot(1))));
      Snapshot deleted = graph.pinNewest();
      watched.onceBegun =
          () -> {
            for (long id = 2; id < 20; id++) {
              graph.apply(200, Commit.of(Roads.setClosed(id, false), road(0, id, 5L)));
            }
          };
      assertThat(watched.advanceTo(deleted).rows()).isEmpty();
      assertThat(start.isReadable()).isFalse();
      watched.onceBegun = () -> {};
      assertThat(watched.catchUp().rows()).hasSize(18);
      assertThat(((RowView) watched.view).isHandedOver()).isFalse();
    }
  }
}
