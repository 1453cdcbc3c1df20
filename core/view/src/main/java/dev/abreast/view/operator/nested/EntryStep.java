package dev.abreast.view.operator.nested;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Conditions;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Step;
import java.util.BitSet;

/**
 * Ends a subquery that runs once for many outer rows, which makes its join a hash join. It puts
 * each of the subquery's rows in the {@link Scope} with the same keys, whether or not an outer row
 * has those.
 */
public final class EntryStep extends Step {
  private final JoinStep join;
  private final int[] keys;
  private final int mark;
  private final Object site;

  /**
   * Makes the step.
   *
   * @param keys the slots that stand for the {@linkplain JoinStep#setKeys outer rows' keys}
   * @param mark the slot of the error that the row's conditions have had, if they can fail
   * @param site what the planner calls it
   */
  public EntryStep(JoinStep join, int[] keys, int mark, Object site) {
    this.join = join;
    this.keys = keys;
    this.mark = mark;
    this.site = site;
  }

  @Override
  public BitSet require(BitSet later) {
    later.clear(join.scope);
    later.or(slotSet(keys));
    if (mark != Conditions.NO_MARK) {
      later.set(mark);
    }
    return later;
  }

  @Override
  public void accept(Run run, long weight) {
    run.setHandle(join.scope, join.changes(run).enter(run, keys, weight, site));
    if (mark != Conditions.NO_MARK && run.get(mark) instanceof QueryError error) {
      join.fail(run, error, weight);
    } else {
      emit(run, weight);
    }
  }
}
