package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Point;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that is cheap to evaluate is served, whatever came before it. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class CheapQueriesTest {
  private static final int ITEMS = 10_000;
  private static final VertexId USER = new VertexId("User", 1);
  private static final VertexId EMPTY_SITE = new VertexId("Site", 2);
  private static final String DEAREST =
      "MATCH (:Site {id: 1})-[:HAS]->(i:Item) RETURN i.id ORDER BY i.price DESC LIMIT 1";
  private static final String LIKED =
      "MATCH (:User {id: 1})-[:LIKES]->(:Site)-[:HAS]->(i:Item)"
          + " RETURN i.price AS price, COUNT { (i)-[:IN]->() } ORDER BY price LIMIT 2";
  private static final String STOCKED =
      "MATCH (i:Item) WHERE EXISTS { (:Site {id: %d})-[:HAS]->(i) }"
          + " RETURN i.id ORDER BY i.price LIMIT %d";

  @Parameter private Strategy strategy;

  @Test
  void aJoinWithoutItsIndexDoesNotScanForEachRow() {
    try (var warehouse = new Warehouse(ITEMS, strategy.planner())) {
      ViewKey key =
          warehouse.key("MATCH (o:Order) MATCH (i:Item {price: o.price}) RETURN count(*)");
      commit(warehouse, 1, id -> put(new VertexId("Order", id), Map.of("price", 0L)));
      var watched = new Watched(warehouse.planner, key, warehouse.graph);
      watched.catchUp();
      commit(warehouse, 4000, id -> put(new VertexId("Order", id), Map.of("price", 5.0 * id)));

      assertThat(watched.catchUp().rows()).containsExactly(List.of(2000L));
      assertThat(Watched.read(warehouse.planner, key, warehouse.graph.pinNewest()).rows())
          .containsExactly(List.of(2000L));
      warehouse.commit(put(item(1), Map.of("price", 5L)));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(2001L));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i.price >= o.price AND i.price < o.price + 2",
        "i.id > o.price - 1 AND i.id <= o.price + 1",
        "i.price >= o.price AND i.price < o.price + 2 AND i.size >= 0 AND i.size < 1",
        "point.distance(i.at, point({x: o.price + 0.5, y: 0})) < 1"
      })
  void norDoesAJoinByARange(String condition) {
    try (var warehouse = new Warehouse(ITEMS, strategy.planner())) {
      commit(
          warehouse, ITEMS, id -> put(item(id), Map.of("size", 0L, "at", Point.cartesian(id, 0))));
      commit(warehouse, 4000, id -> put(new VertexId("Order", id), Map.of("price", 5L * id)));
      ViewKey key =
          warehouse.key("MATCH (o:Order) MATCH (i:Item) WHERE " + condition + " RETURN count(*)");

      assertThat(Watched.read(warehouse.planner, key, warehouse.graph.pinNewest()).rows())
          .containsExactly(List.of(4000L));
    }
  }

  @Test
  void aRankingLivesThroughALinkToManyCandidates() {
    try (var warehouse = limited(1 << 30, 1 << 19)) {
      warehouse.commit(
          put(USER, Map.of()), put(EMPTY_SITE, Map.of()), link(USER, "LIKES", EMPTY_SITE));
      Watched watched = warehouse.watch(LIKED);
      warehouse.commit(link(USER, "LIKES", SITE));

      assertThat(watched.catchUp().rows()).containsExactly(List.of(0L, 1L), List.of(1L, 1L));
      watched.close();
    }
  }

  @Test
  void aRankingStartsOverBeforeItHasTakenInManyCandidates() {
    try (var warehouse = new Warehouse(ITEMS, strategy.planner())) {
      warehouse.commit(
          put(USER, Map.of()), put(EMPTY_SITE, Map.of()), link(USER, "LIKES", EMPTY_SITE));
      Watched watched = warehouse.watch(LIKED);
      warehouse.commit(link(USER, "LIKES", SITE));

      assertThat(watched.catchUp().rows()).containsExactly(List.of(0L, 1L), List.of(1L, 1L));
      assertThat(watched.mostWatches).isLessThan(ITEMS / 10);
    }
  }

  @Test
  void aRankingThatLacksFewRowsTakesFewMoreCandidates() {
    try (var warehouse = new Warehouse(ITEMS, strategy.planner())) {
      stockSecondSite(warehouse, 49, 400);
      Watched watched = warehouse.watch(STOCKED.formatted(2, 50));

      assertThat(watched.view.result().rowCount()).isEqualTo(50);
      assertThat(watched.mostWatches).isLessThan(1000);
    }
  }

  @Test
  void aRankingThatLeapsPastItsMemoryTriesSmallerSteps() {
    try (var warehouse = limited(1 << 30, 900_000)) {
      stockSecondSite(warehouse, 0, 4000);

      assertThat(warehouse.watch(STOCKED.formatted(2, 10)).view.result().rowCount()).isEqualTo(10);
    }
  }

  /** It has the cheapest few items, and a hundred from a price on. */
  private static void stockSecondSite(Warehouse warehouse, int cheapest, int price) {
    warehouse.commit(put(EMPTY_SITE, Map.of()));
    commit(
        warehouse,
        cheapest + 100,
        i -> link(EMPTY_SITE, "HAS", item(i < cheapest ? i : price + i - cheapest)));
  }

  @Test
  void aViewLivesThroughAChangeToAHub() {
    try (var warehouse = limited(16 * 5000, 1 << 28)) {
      commit(warehouse, 100, id -> put(new VertexId("Site", 2 + id), Map.of("name", "other")));
      Watched watched =
          warehouse.watch(
              "MATCH (i:Item {kind: 'k1'}) MATCH (i)<-[:HAS]-(s:Site) RETURN s.name, count(i)");
      commit(warehouse, 2, id -> put(id == 0 ? SITE : EMPTY_SITE, Map.of("name", "south")));

      assertThat(watched.catchUp().rows()).containsExactly(List.of("south", ITEMS / 3L));
      watched.close();
    }
  }

  @Test
  void aViewThatStopsSharingComparesItsRowsWithThoseOfTheOtherPlan() {
    try (var warehouse = new Warehouse(ITEMS, strategy.planner())) {
      warehouse.commit(put(EMPTY_SITE, Map.of("name", "south")), put(USER, Map.of()));
      warehouse.commit(link(USER, "MEMBER", SITE), link(USER, "ADMIN", SITE));
      commit(warehouse, 200, id -> put(new VertexId("User", 2 + id), Map.of()));
      commit(warehouse, 200, id -> link(new VertexId("User", 2 + id), "ADMIN", SITE));
      String query =
          "MATCH (u:User {id: 1})-[:MEMBER]->(s) WITH u, collect(s) AS sites UNWIND tail([0] + sites) AS t"
              + " MATCH (u)-[:ADMIN]->(t)-[:HAS]->(i:Item)"
              + " RETURN t.name, i.price ORDER BY i.price DESC LIMIT 3";
      Watched watched = warehouse.watch(query);
      assertThat(watched.view.parts()).isNotEmpty();
      Result shared = watched.view.result();

      Result alone = warehouse.read(query);
      assertThat(alone.diffFrom(shared).isEmpty()).isTrue();
      assertThat(shared.diffFrom(alone).isEmpty()).isTrue();
    }
  }

  @Test
  void whatOneViewOfARankingNeededDoesNotEndTheNext() {
    try (var warehouse = limited(1 << 30, 3 << 19)) {
      warehouse.commit(put(EMPTY_SITE, Map.of()));
      for (int i = 0; i < 5; i++) {
        assertThat(warehouse.read(STOCKED.formatted(2, 1)).rows()).isEmpty();
      }

      assertThat(warehouse.watch(STOCKED.formatted(1, 200)).view.result().rowCount())
          .isEqualTo(200);
    }
  }

  @Test
  void aRankingThatLacksOneRowScansOnlyAFewTimes() {
    try (var warehouse = limited(8 * ITEMS, 1 << 28)) {
      String query =
          "MATCH (i:Item) WITH i, i.price * 2 AS total WHERE total > 19980"
              + " RETURN total ORDER BY total DESC LIMIT 10";

      assertThat(warehouse.read(query).rowCount()).isEqualTo(9);
    }
  }

  @Test
  void aHubIsWalkedIfItsCopyIsDroppedAtOnce() {
    try (var warehouse = limited(100 * ITEMS, 1 << 28)) {
      commit(warehouse, 1100, id -> put(new VertexId("Site", 2 + id), Map.of()));
      commit(warehouse, 1100, id -> link(new VertexId("Site", 2 + id), "HAS", item(0)));
      ViewKey key = warehouse.key(DEAREST);
      Snapshot before = warehouse.graph.pinNewest();
      warehouse.commit(put(item(0), Map.of("kind", "other")));
      Watched.read(warehouse.planner, key, warehouse.graph.pinNewest());

      assertThat(Watched.read(warehouse.planner, key, before).rows())
          .containsExactly(List.of(ITEMS - 1L));
    }
  }

  @Test
  void aHubIsWalkedIfThereIsNoRoomForItsCopy() {
    try (var warehouse = limited(100 * ITEMS, 16 * ITEMS)) {
      warehouse.read(DEAREST);
      Snapshot graph = warehouse.graph.pinNewest();
      View view = warehouse.planner.read(warehouse.key(DEAREST), graph);
      view.begin(null, graph, graph.timeMillis(), Map.of());
      while (!view.proceed(1000)) {
        warehouse.planner.tidy(graph, 0);
      }

      assertThat(view.result().rows()).containsExactly(List.of(ITEMS - 1L));
    }
  }

  @Test
  void aMalformedRegularExpressionFailsBeforeAnyMatchIsPriced() {
    try (var warehouse = new Warehouse(1, strategy.planner())) {
      warehouse.commit(put(SITE, Map.of("name", "a".repeat(50_000))));
      String regex = "a,b{9}" + "[".repeat(1980);

      Result result = warehouse.read("MATCH (s:Site) WHERE s.name =~ '" + regex + "' RETURN s.id");

      assertThat(result.failure().message()).contains("bad regular expression");
    }
  }

  private Warehouse limited(long work, long memoryBytes) {
    return new Warehouse(ITEMS, strategy.planner(new ViewLimits(1000, work, memoryBytes)));
  }

  private static void commit(Warehouse warehouse, int count, IntFunction<Change> change) {
    warehouse.commit(IntStream.range(0, count).mapToObj(change).toArray(Change[]::new));
  }
}
