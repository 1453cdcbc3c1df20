package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The work that views skip, on graphs too large for the naive evaluator, and where they may not.
 */
@ParameterizedClass
@EnumSource(Strategy.class)
class ShortcutTest {
  private static final int ITEMS = 10_000;
  private static final String BEST_RANKS =
      "MATCH (:Site {id: 1})-[h:HAS]->(i:Item) RETURN i.id ORDER BY h.rank + 1 LIMIT 2";

  @AutoClose private final Warehouse warehouse;

  ShortcutTest(Strategy strategy) {
    warehouse = new Warehouse(ITEMS, strategy.planner());
  }

  @Test
  void aRangeIsSoughtAndWakesOnlyForValuesThatEnterOrLeaveIt() {
    Watched watched =
        warehouse.watch("MATCH (i:Item) WHERE i.price >= 70 AND i.price < 72.5 RETURN i.id");
    assertThat(watched.view.result().rowCount()).isEqualTo(3);
    assertThat(watched.view.work()).isLessThan(100);

    warehouse.commit(put(item(5), Map.of("price", 69L)), put(item(6), Map.of("price", "71")));
    watched.catchUp();
    assertThat(watched.advances).isEqualTo(1);

    warehouse.commit(put(item(5), Map.of("price", 70.5)), new Change.Delete(item(71)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(5L), List.of(70L), List.of(72L));
    watched.close();
  }

  @Test
  void alternativeValuesAreSought() {
    Watched watched =
        warehouse.watch("MATCH (i:Item) WHERE i.id = 3 OR i.id = 5 OR i.id = 3.0 RETURN i.price");
    assertThat(watched.view.result().rows()).containsExactly(List.of(3L), List.of(5L));
    assertThat(watched.view.work()).isLessThan(100);
  }

  @Test
  void aPathOfVariableLengthIsWalkedOnceAndNotForEachVertexThatCouldEndIt() {
    Watched watched =
        warehouse.watch("MATCH (:Site {id: 1})-[:HAS|IN*1..2]->(b:Bin {size: 4}) RETURN count(*)");
    assertThat(watched.view.result().rows()).containsExactly(List.of((long) ITEMS));
    assertThat(watched.view.work()).isLessThan(20L * ITEMS);
  }

  @Test
  void aWideRangeKeepsNothingForEachVertex() {
    Watched watched = warehouse.watch("MATCH (i:Item) WHERE i.price > 7600 RETURN sum(i.price)");
    assertThat(watched.watchCount()).isLessThan(250);
    assertThat(watched.view.memoryBytes()).isLessThan(2_000);
  }

  @Test
  void aHubsEdgesAreCountedInBulkUntilOneLeadsToAnotherLabel() {
    String query = "MATCH (s:Site) OPTIONAL MATCH (s)-[:HAS]->(i:Item) RETURN count(i)";
    Watched watched = warehouse.watch(query);
    assertThat(watched.view.result().rows()).containsExactly(List.of((long) ITEMS));
    assertThat(watched.view.work()).isLessThan(ITEMS / 4);
    assertThat(watched.view.memoryBytes()).isLessThan(2_000);

    warehouse.commit(link(SITE, "HAS", bin(0)), unlink(SITE, "HAS", item(0)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(ITEMS - 1L));
    assertThat(warehouse.read(query).rows()).containsExactly(List.of(ITEMS - 1L));
  }

  @Test
  void aLabelIsCountedInBulk() {
    Watched watched = warehouse.watch("MATCH (i:Item) RETURN count(i)");
    assertThat(watched.view.work()).isLessThan(ITEMS / 4);
    warehouse.commit(new Change.Delete(item(7)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(ITEMS - 1L));
  }

  @Test
  void aOneOffExistsStopsAtItsFirstMatchUnlessALaterOneCouldFail() {
    String query = "MATCH (s:Site) RETURN EXISTS { (s)-[:HAS]->(i) WHERE %s > 0 }";
    Snapshot now = warehouse.graph.pinNewest();
    View view = warehouse.planner.read(warehouse.key(query.formatted("i.price")), now);
    view.begin(null, now, now.timeMillis(), Map.of());
    assertThat(view.proceed(100)).isTrue();
    assertThat(view.result().rows()).containsExactly(List.of(true));

    Result failing = warehouse.read(query.formatted("9999 / (9999 - i.price)"));
    assertThat(failing.failure().code()).isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @Test
  void aRankingThatDropsPathsUnseenStillFindsThemWhenItsTopLeaves() {
    Watched watched = warehouse.watch(BEST_RANKS);
    for (long i = 0; i < 300; i++) {
      assertThat(watched.catchUp().rows()).containsExactly(List.of(i), List.of(i + 1));
      warehouse.commit(unlink(SITE, "HAS", item((int) i)));
    }
  }

  @Test
  void aPathFarBeyondARankingStillFailsIt() {
    Update unranked = Update.setting(Map.of("rank", true));
    warehouse.commit(new Change.Link(new EdgeId(SITE, "HAS", item(ITEMS - 1)), unranked));
    assertThat(warehouse.watch(BEST_RANKS).view.result().failure()).isNotNull();
  }

  @Test
  void viewsThatReadAHubsPropertyShareTheSearchForItsEdges() {
    String query = "MATCH (:Bin {id: ID})<-[:IN]-(i)<-[:HAS]-(s) RETURN s.name, count(*)";
    Update none = Update.NONE;
    warehouse.commit(
        unlink(SITE, "HAS", item(1199)),
        new Change.Link(new EdgeId(SITE, "HAS", item(1198), "twin"), none),
        new Change.Link(new EdgeId(SITE, "HAS", item(1198), "triplet"), none));
    List<Watched> views =
        IntStream.range(0, 300)
            .mapToObj(bin -> warehouse.watch(query.replace("ID", "" + bin)))
            .toList();

    warehouse.commit(put(SITE, Map.of("name", "south")));
    Snapshot now = warehouse.graph.pinNewest();
    for (int bin = 0; bin < views.size(); bin++) {
      assertThat(views.get(bin).advanceTo(now).rows())
          .containsExactly(List.of("south", bin == 299 ? 5L : 4L));
    }
  }

  @Test
  void aLongCollectIsEditedAndNotBuiltAgain() {
    Watched watched = warehouse.watch("MATCH (i:Item) RETURN collect(i.price)");
    List<Long> prices = new ArrayList<>(LongStream.range(0, ITEMS).boxed().toList());
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      for (int change = 0; change < 5; change++) {
        int item = random.nextInt(100);
        prices.set(item, random.nextLong(100));
        warehouse.commit(put(item(item), Map.of("price", prices.get(item))));
      }
      assertThat(watched.catchUp().rows())
          .isEqualTo(List.of(List.of(prices.stream().sorted().toList())));
    }
    warehouse.commit(put(item(0), Map.of("price", List.of(1L))));
    assertThat((List<?>) watched.catchUp().rows().getFirst().getFirst())
        .hasSize(ITEMS)
        .first()
        .isEqualTo(List.of(1L));
  }
}
