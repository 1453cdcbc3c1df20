package dev.abreast.view;

import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** When a pattern starts from the value of an edge's property, and when from a vertex's range. */
final class EdgeSeekChoiceTest {
  private static final int SELLERS = 20_000;
  private static final String NEARBY =
      "MATCH (s:Seller)-[o:OFFERS]->(:Shop) WHERE s.x >= 100 AND s.x < 110 AND o.good = 7 RETURN s.id";

  @AutoClose private final Warehouse warehouse = new Warehouse(0);

  @Test
  void aValueIsSeenToBeCommonThoughFewVerticesHaveSuchEdges() {
    for (long seller = 0; seller < SELLERS; seller++) {
      addSeller(seller, seller % 50 == 0 ? 25 : 0, seller / 50 % 40);
    }

    assertThat(plan()).doesNotContain("seek -[o:OFFERS]->");
  }

  @Test
  void aRareValueIsSoughtThoughFewVerticesHaveSuchEdges() {
    for (long seller = 0; seller < SELLERS; seller++) {
      addSeller(seller, seller % 10 == 0 ? 1 : 0, seller);
    }

    assertThat(plan()).contains("seek -[o:OFFERS]->");
  }

  private String plan() {
    return warehouse.planner.explain(warehouse.key(NEARBY), warehouse.graph.pinNewest());
  }

  private void addSeller(long id, int offers, long good) {
    var seller = new VertexId("Seller", id);
    List<Change> changes = new ArrayList<>(List.of(put(seller, Map.of("x", id))));
    for (long number = 0; number < offers; number++) {
      var shop = new VertexId("Shop", number);
      changes.add(put(shop, Map.of()));
      changes.add(
          new Change.Link(
              new EdgeId(seller, "OFFERS", shop), Update.setting(Map.of("good", good))));
    }
    warehouse.commit(changes.toArray(Change[]::new));
  }
}
