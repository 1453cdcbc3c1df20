package dev.abreast.view.operator;

/** A step whose rows go to an operator of the view. */
public abstract class StatefulStep extends Step {
  /** The empty state of this step, for one view. */
  public abstract Operator start(Run run);

  /**
   * Whether the run's touches or its clock could give the operator work, as far as the plan knows.
   */
  public boolean mayBeWoken(Run run) {
    return false;
  }

  @Override
  public final void accept(Run run, long weight) {
    run.task(this).accept(run, weight);
  }
}
