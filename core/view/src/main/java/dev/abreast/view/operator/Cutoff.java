package dev.abreast.view.operator;

import org.jspecify.annotations.Nullable;

/**
 * How far one view's {@link Screen} lets rows through. The bound is set each time that the view
 * starts over, and stays. The view starts over when too few rows are left within it, or when so
 * many have come that a new start has been paid for.
 */
final class Cutoff {
  private static final int MOST_WANTED = 1 << 28;
  private static final double LEAST_GROWTH = 2;
  private static final double MOST_GROWTH = 16;
  private static final double MARGIN = 1.5;
  private static final double DECAY = 0.95;
  private static final int CROWDED = 4;

  /** A new start pays once the rows that came are this share of its work. */
  private static final int WORK_A_ROW = 16;

  final Screen screen;
  long bound = Screen.NO_BOUND;

  /** How many rows the lookup has let through and not taken back. */
  long admitted;

  private @Nullable String origin;
  private double yield;
  private long mostAdmitted = Long.MAX_VALUE;

  Cutoff(Screen screen) {
    this.screen = screen;
    this.yield = screen.yield;
  }

  /**
   * Has strings ranked {@linkplain dev.abreast.model.TextRanks#around around} the first that is
   * offered, which tells apart those with a long start in common. No string may have been ranked
   * since the view started over.
   */
  void offerOrigin(Run run, String text) {
    origin = origin == null ? text : origin;
    begin(run);
  }

  /** Gets a frame ready for the screen. */
  void begin(Run run) {
    run.set(screen.origin, origin);
  }

  void reset(Run run) {
    origin = null;
    begin(run);
    bound = Screen.NO_BOUND;
    admitted = 0;
    mostAdmitted = Long.MAX_VALUE;
  }

  /** How many elements to admit. */
  int wanted(Run run) {
    return (int) Math.min(MOST_WANTED, Math.ceil(ranking(run).capacity(run) * yield));
  }

  /** Once an advance has nothing left to do: whether the view has to start over. */
  boolean isSpent(Run run) {
    Sort ranking = ranking(run);
    if (bound == Screen.NO_BOUND || ranking.isFull()) {
      if (run.fromScratch) {
        settle(run, ranking);
      }
      return admitted > mostAdmitted;
    }
    if (run.fromScratch) {
      double lack = MARGIN * ranking.capacity(run) / (ranking.rows() + 1);
      yield *= Math.clamp(lack, LEAST_GROWTH, MOST_GROWTH);
      screen.yield = Math.min(yield, LEAST_GROWTH * screen.yield);
    } else {
      run.pipeline.keepMoreSpares();
    }
    return true;
  }

  private void settle(Run run, Sort ranking) {
    mostAdmitted = CROWDED * Math.max(admitted, wanted(run)) + run.work() / WORK_A_ROW;
    if (bound != Screen.NO_BOUND && ranking.rows() > MARGIN * ranking.capacity(run)) {
      screen.yield = Math.max(1, DECAY * screen.yield);
    }
  }

  private Sort ranking(Run run) {
    return (Sort) run.operator(screen.sort);
  }
}
