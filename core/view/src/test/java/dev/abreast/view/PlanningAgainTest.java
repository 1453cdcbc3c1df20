package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Member;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.terms.PlanningWork;
import dev.abreast.view.terms.ViewLimits;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class PlanningAgainTest {
  @AutoClose private final Graph graph = new Graph();
  private final Planner planner = new Planner(ViewLimits.DEFAULT);

  @Test
  void aRunningViewKeepsItsPlanIfABetterOneTakesTooLongToMake() {
    Snapshot data = graph.pinNewest();
    var query = new Member("MATCH (:List {id: 1})-->(t:Track) RETURN round(avg(t.plays))");
    Planning running = planner.plans(planner.key(query), data);
    Map<Object, Long> busy = Map.of(new Statistics.BusyValues(Set.of("plays")), 1L);

    boolean keepsIt =
        PlanningWork.counted(() -> {
          // The limit is looked at every 10,000 steps, and next at the first step past it.
          PlanningWork.charge(5 * PlanningWork.MOST_FOR_A_PLAN - 9_999);
          PlanningWork.charge(9_999);
          return planner.planFor(running, busy, data) == null;
        });

    assertThat(keepsIt).isTrue();
    assertThat(planner.planFor(running, busy, data)).as("with time to plan").isNotNull();
  }
}
