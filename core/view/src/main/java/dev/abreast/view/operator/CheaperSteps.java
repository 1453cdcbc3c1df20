package dev.abreast.view.operator;

import dev.abreast.cypher.value.Costs;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Event;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sieve of a {@link Corridor}: it passes a change to an edge only if that may add a step or
 * make one cheaper. It runs none of the search's tests, so views share it even if those differ.
 */
final class CheaperSteps implements Sieve.Test {
  private static final @Nullable Object[] NOTHING = {};

  private final Edges edges;
  private final List<SearchStep.Read> tested;
  private final boolean hasCost;
  private final @Nullable StepFormula cost;

  CheaperSteps(SearchStep.Rules rules) {
    this.edges = rules.edges();
    this.tested = rules.readBy(rules.tests());
    this.hasCost = rules.cost() != null;
    this.cost = rules.cost() == null ? null : rules.cost().formula();
  }

  /** The number of the sieve for the frame's row, which is to be released unless there is none. */
  int hold(Run run, Watches watches) {
    if (cost != null) {
      return watches.hold(cost.bind(this, run));
    }
    return hasCost
        ? Watches.NO_SIEVE
        : watches.hold(new Sieve(this, NOTHING, NOTHING, Screen.NO_BOUND, Region.All.EVERYWHERE));
  }

  @Override
  public boolean isWorthAsking(long mask, int views) {
    return true;
  }

  @Override
  public boolean passes(Event event, Sieve sieve) {
    Snapshot before = event.graphBefore();
    Snapshot after = event.graphAfter();
    if (after == null) {
      return false;
    }
    if (before == null
        || (event.mask() & (Keys.EXISTENCE | SearchStep.mask(tested, true, after))) != 0) {
      return true;
    }
    StepFormula formula = cost;
    try {
      return formula != null
          && edges.anyWay(
              event.edge(),
              after,
              (near, edge, far) ->
                  Costs.compare(
                          Costs.orZero(formula.eval(sieve, after, near, edge, far)),
                          Costs.orZero(formula.eval(sieve, before, near, edge, far)))
                      < 0);
    } catch (RuntimeException _) {
      // The view meets the same trouble when it advances, and ends alone.
      return true;
    }
  }
}
