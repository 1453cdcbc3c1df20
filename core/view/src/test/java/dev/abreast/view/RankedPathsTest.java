package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A ranking by the sum of two hops, whose bound means something else for each first hop. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class RankedPathsTest {
  private static final int ITEMS = 30;
  private static final String QUERY =
      "MATCH (:Site {id: 1})-[h:HAS]->(i:Item)-[s:SOLD_BY]->(shop:Shop)"
          + " RETURN i.id, shop.id ORDER BY h.rank + s.km LIMIT 1";

  private final Strategy strategy;
  @AutoClose private final Warehouse warehouse;

  RankedPathsTest(Strategy strategy) {
    this.strategy = strategy;
    warehouse = new Warehouse(ITEMS, strategy.planner());
  }

  @BeforeEach
  void openShops() {
    for (int shop = 0; shop < 20; shop++) {
      warehouse.commit(put(new VertexId("Shop", shop), Map.of()));
      for (int item = 0; item < ITEMS; item++) {
        sell(item, shop, 1000 + 100L * shop);
      }
    }
  }

  @Test
  void itSiftsEachRowOnlyOnceItHasBeenWokenInVain() {
    Watched watched = warehouse.watch(QUERY);
    watched.spendCredit(i -> sell(i % ITEMS, 19, 4000L + i));
    int advances = watched.advances;
    long leanBytes = watched.view.memoryBytes();

    for (int i = 0; i < 100; i++) {
      sell(i % ITEMS, 19, 5000L + i);
      assertThat(watched.catchUp().rows()).containsExactly(List.of(0L, 0L));
    }
    assertThat(watched.advances - advances).isBetween(1, 7);
    assertThat(watched.view.memoryBytes()).isGreaterThan(leanBytes);

    sell(7, 19, 1);
    assertThat(watched.catchUp().rows()).containsExactly(List.of(7L, 19L));
    warehouse.commit(Warehouse.unlink(SITE, "HAS", item(7)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(0L, 0L));
    watched.close();
  }

  @Test
  void aViewThatHasNoMemoryForThoseSievesLeavesNoWatchBehind() {
    var planner = strategy.planner(new ViewLimits(10, 1_000_000, 32_000));
    var watched = new Watched(planner, planner.key(new Member(QUERY)), warehouse.graph);
    watched.catchUp();
    for (int i = ITEMS; i < 1000 && watched.view.memoryBytes() < 20_000; i++) {
      var stocked = new EdgeId(SITE, "HAS", item(i));
      warehouse.commit(
          put(item(i), Map.of()), new Change.Link(stocked, Update.setting(Map.of("rank", 1L + i))));
      watched.catchUp();
    }

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < ITEMS; i++) {
                sell(i, 19, 5000L + i);
                watched.catchUp();
              }
            })
        .hasMessageContaining("needs more than");
    watched.close();
  }

  private void sell(int item, int shop, long km) {
    warehouse.commit(
        new Change.Link(
            new EdgeId(item(item), "SOLD_BY", new VertexId("Shop", shop)),
            Update.setting(Map.of("km", km))));
  }
}
