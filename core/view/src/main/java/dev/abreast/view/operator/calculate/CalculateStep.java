package dev.abreast.view.operator.calculate;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Assignments;
import dev.abreast.view.eval.Assignments.Assignment;
import dev.abreast.view.eval.Calculation;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Step;
import java.util.BitSet;
import java.util.List;

/** Tests or extends each row by its own values, and so needs no state. */
public final class CalculateStep extends Step {
  private final int errorScope;
  private Calculation calculation;

  private CalculateStep(Calculation calculation, int errorScope) {
    this.calculation = calculation;
    this.errorScope = errorScope;
  }

  /** A step for any calculation: one with state if it reads the graph or the clock. */
  public static Step of(Calculation calculation, int errorScope) {
    return calculation.tracked()
        ? new TrackStep(calculation, errorScope)
        : new CalculateStep(calculation, errorScope);
  }

  static BitSet inputOf(Calculation calculation, BitSet later, int errorScope) {
    BitSet input = without(later, calculation.writes());
    input.or(calculation.reads());
    return withScope(input, errorScope);
  }

  @Override
  public BitSet require(BitSet later) {
    calculation = calculation.narrowedTo(later);
    return inputOf(calculation, later, errorScope);
  }

  @Override
  public void accept(Run run, long weight) {
    try {
      if (!calculation.apply(run)) {
        return;
      }
    } catch (QueryError error) {
      run.fail(errorScope, error, weight);
      return;
    }
    emit(run, weight);
  }

  @Override
  public List<Assignment> assignments() {
    return calculation instanceof Assignments some ? some.list() : List.of();
  }
}
