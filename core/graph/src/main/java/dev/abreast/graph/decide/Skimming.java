package dev.abreast.graph.decide;

import dev.abreast.transaction.Budget;

/**
 * Pays for the vertices that a {@link RangeById} looks at. Each batch of a backfill passes over all
 * that the earlier ones left, so the statements of a long run have steps for that besides their
 * budget.
 */
final class Skimming {
  private static final long SPARE_STEPS = 5_000_000;

  /** Later walks pay from the budget, so that a loop can't use up those steps on a small label. */
  private static final int MOST_WALKS = 8;

  private final Budget budget;
  private long allowed;
  private long spent;
  private int walks;

  Skimming(Budget budget) {
    this.budget = budget;
  }

  void allowSpareSteps() {
    allowed = SPARE_STEPS;
    walks = 0;
  }

  void startWalk() {
    walks++;
  }

  void charge(long steps) {
    if (walks <= MOST_WALKS && spent + steps <= allowed) {
      spent += steps;
    } else {
      budget.charge(steps);
    }
  }

  /** The steps that the budget has not counted. */
  long spent() {
    return spent;
  }
}
