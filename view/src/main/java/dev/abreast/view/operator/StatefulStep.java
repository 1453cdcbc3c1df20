package dev.abreast.view.operator;

/** A step whose rows go to an operator of the view. */
public abstract class StatefulStep extends Step {
  /** The empty state of this step, for one view. */
  abstract Operator start(Run run);

  @Override
  final void accept(Run run, long weight) {
    run.operator(this).accept(run, weight);
  }
}
