package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Assignments;
import dev.abreast.view.eval.Calculation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the last hop before a ranking drop a path without fetching its far vertex, which is most of
 * a path's cost. It needs the first sort key to follow from the input row and the edge, and so too
 * everything on the way that could fail the query.
 */
final class Screen {
  private final SortStep sort;
  private final Load[] loads;
  private final int[] slots;
  private final Calculation[] calculations;

  private Screen(SortStep sort, Map<Load, Integer> loads, List<Calculation> calculations) {
    this.sort = sort;
    this.loads = loads.keySet().toArray(Load[]::new);
    this.slots = loads.values().stream().mapToInt(Integer::intValue).toArray();
    this.calculations = calculations.toArray(Calculation[]::new);
  }

  /** The screen of a hop, once the steps after it are prepared, or null if it can have none. */
  static @Nullable Screen of(HopStep hop) {
    List<Calculation> onTheWay = new ArrayList<>(List.of(hop.conditions()));
    Step step = hop.onlyNext();
    for (; step instanceof CalculateStep calculate; step = calculate.onlyNext()) {
      onTheWay.add(calculate.calculation());
    }
    if (!(step instanceof SortStep sort) || sort.scope != Step.NO_SCOPE || sort.order.keys() == 0) {
      return null;
    }
    BitSet needed = Step.slotSet(sort.layout[0]);
    List<Calculation> calculations = new ArrayList<>();
    for (Calculation calculation : onTheWay.reversed()) {
      if (calculation instanceof Assignments assignments) {
        calculations.addFirst(assignments.narrowedTo(needed));
        needed.or(calculations.getFirst().reads());
      } else if (calculation.writes().intersects(needed)) {
        return null;
      }
    }
    Map<Load, Integer> loads = hop.loadsOf(needed);
    return loads.keySet().stream().noneMatch(Load::readsRecord)
        ? new Screen(sort, loads, calculations)
        : null;
  }

  /** The view's ranking, if it has rows enough to drop any. */
  @Nullable Sort ranking(Run run) {
    Sort ranking = (Sort) run.operator(sort);
    return ranking.hasBoundary() ? ranking : null;
  }

  /** Whether the frame's row, with the edge that the walk is at, would be beyond the boundary. */
  boolean drops(Run run, Sort ranking, Walk walk) {
    for (int i = 0; i < loads.length; i++) {
      run.set(slots[i], loads[i].read(run.graph(), walk.vertex, walk.edge, walk.cursor));
    }
    return drops(run, ranking);
  }

  /** The same, for a row that has its edge's values already. */
  boolean drops(Run run, Sort ranking) {
    try {
      for (Calculation calculation : calculations) {
        calculation.apply(run);
      }
    } catch (QueryError _) {
      return false;
    }
    return ranking.dropsUnseen(run.get(sort.layout[0]));
  }
}
