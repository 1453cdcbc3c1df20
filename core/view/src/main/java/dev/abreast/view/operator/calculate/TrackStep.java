package dev.abreast.view.operator.calculate;

import dev.abreast.view.eval.Assignments;
import dev.abreast.view.eval.Assignments.Assignment;
import dev.abreast.view.eval.Calculation;
import dev.abreast.view.operator.Resident;
import dev.abreast.view.operator.ResidentStep;
import dev.abreast.view.operator.ViewState;
import java.util.BitSet;
import java.util.List;

/** A calculation that reads the graph or the clock in ways that the plan can't foresee. */
final class TrackStep extends ResidentStep {
  final int errorScope;
  Calculation calculation;

  /** The slots that it writes and later steps read. */
  int[] output = NO_SLOTS;

  /** The slots of its input that the calculation reads, and the others. */
  int[] given = NO_SLOTS;

  int[] carried = NO_SLOTS;

  TrackStep(Calculation calculation, int errorScope) {
    this.calculation = calculation;
    this.errorScope = errorScope;
  }

  @Override
  public List<String> watches() {
    return List.of("the properties and times that each row reads");
  }

  @Override
  public BitSet require(BitSet later) {
    calculation = calculation.narrowedTo(later);
    output = calculation.writes().stream().filter(later::get).toArray();
    BitSet input = CalculateStep.inputOf(calculation, later, errorScope);
    given = calculation.reads().stream().toArray();
    carried = without(input, calculation.reads()).stream().toArray();
    return input;
  }

  @Override
  protected Resident start(ViewState state) {
    return new Track(this, state);
  }

  @Override
  public List<Assignment> assignments() {
    return calculation instanceof Assignments some ? some.list() : List.of();
  }
}
