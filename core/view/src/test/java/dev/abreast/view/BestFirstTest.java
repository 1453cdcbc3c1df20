package dev.abreast.view;

import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.VertexId;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ranking by a calculation takes the best edges of a copied hub first, and stops there. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class BestFirstTest {
  private static final int OFFERS = 3000;
  private static final VertexId MARKET = new VertexId("Market", 0);

  @AutoClose private final Graph graph = new Graph();

  @Parameter private Strategy strategy;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o.price + m.fee",
        "o.price + m.fee DESC",
        "m.fee - o.price",
        "m.fee - o.price DESC",
        "o.price * m.rebate",
        "o.price * m.rebate DESC",
        "round(o.price * m.fee, 1)"
      })
  void aCopyGivesWhatAWalkDoes(String order) {
    graph.apply(0, Commit.of(put(MARKET, Map.of("fee", 2.5, "rebate", -3L))));
    for (int i = 0; i < OFFERS; i++) {
      long price = i * 7919L % 2000 - 500;
      offer(i, Map.of("price", i % 2 == 0 ? (Object) price : (Object) (price / 1.5)));
    }
    var member =
        new Member(
            "MATCH (m:Market {id: 0})-[:HAS]->(o:Offer) RETURN o.id ORDER BY "
                + order
                + " LIMIT 5");

    assertThat(workWithACopy(member)).isLessThan(OFFERS / 4);

    offer(OFFERS, Map.of());
    offer(OFFERS + 1, Map.of("price", 1e300));
    offer(OFFERS + 2, Map.of("price", -1e300));
    assertThat(workWithACopy(member)).isLessThan(OFFERS / 4);

    offer(OFFERS + 3, Map.of("price", true));
    var _ = workWithACopy(member);
  }

  private void offer(int id, Map<String, Object> properties) {
    var offer = new VertexId("Offer", id);
    graph.apply(0, Commit.of(put(offer, properties), Warehouse.link(MARKET, "HAS", offer)));
  }

  /** The first view walks the hub, the second copies it, and the third finds the copy. */
  private long workWithACopy(Member member) {
    var planner = strategy.planner();
    MemberResult walked =
        new Watched(planner, planner.key(member), graph).catchUp().toMemberResult();
    var second = new Watched(planner, planner.key(member), graph);
    var third = new Watched(planner, planner.key(member), graph);
    assertThat(second.catchUp().toMemberResult()).isEqualTo(walked);
    assertThat(third.catchUp().toMemberResult()).isEqualTo(walked);
    return third.workWithParts();
  }
}
