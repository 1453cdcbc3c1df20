package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Plan;
import org.junit.jupiter.api.Test;

final class PlannerTest {
  private final Planner planner = new Planner(new ViewLimits(100, 1 << 20, 1 << 20));

  @Test
  void aFewLongQueriesEmptyTheCacheOfShapes() {
    Shape first = shapeOf("MATCH (v) RETURN v.a");
    assertThat(shapeOf("MATCH (v) RETURN v.a")).isSameAs(first);

    for (int i = 0; i < 6; i++) {
      shapeOf("MATCH (v) RETURN v." + "p".repeat(200_000 + i));
    }

    assertThat(shapeOf("MATCH (v) RETURN v.a")).isEqualTo(first).isNotSameAs(first);
  }

  @Test
  void aShapeThatIsHeldGivesUpItsPlanToNewerOnes() {
    try (Graph graph = new Graph()) {
      ViewKey held = planner.key(new Member("MATCH (v) RETURN v.a"));
      Plan first = planner.read(held, graph.pinNewest()).plan();
      assertThat(planner.read(held, graph.pinNewest()).plan()).isSameAs(first);

      for (int i = 0; i < 4; i++) {
        planner.read(
            planner.key(new Member("MATCH (v)-[*1..32]->() RETURN v.p" + i)), graph.pinNewest());
      }

      assertThat(planner.read(held, graph.pinNewest()).plan()).isNotSameAs(first);
    }
  }

  private Shape shapeOf(String query) {
    return ((ShapeKey) planner.key(new Member(query))).shape;
  }
}
