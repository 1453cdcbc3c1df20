package dev.abreast.view.rowview;

import dev.abreast.view.eval.Frame;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;

/**
 * Past any of these, the operators take a view over. None is above the node's own limits, so only
 * the operators ever refuse a view.
 *
 * @param drivers how many edges may lead to drivers when it starts over
 * @param unitWork the work of the head, or of one unit
 * @param work the work of one advance
 * @param bytes its state
 * @param rows the rows of its result
 * @param spareRows as in {@link Tuning}, and so is {@code hubEdges}
 */
record RowLimits(
    int drivers, int unitWork, int work, int bytes, int rows, int spareRows, int hubEdges) {
  private static final int CANDIDATES_A_DRIVER = 16;
  private static final int UNIT_WORK_A_DRIVER = 2;
  private static final int WORK_A_DRIVER = 64;
  private static final int BYTES_A_DRIVER = 256;
  private static final int KEPT_BYTES_A_UNIT = 64;
  private static final int DRIVERS_A_GROUP_ROW = 8;
  private static final int LEAST_GROUP_ROWS = 4;

  /** So that a few drivers can be tried at all. */
  private static final int LEAST_UNIT_WORK = 32;

  static RowLimits of(Tuning tuning, ViewLimits limits) {
    int drivers = tuning.rowDrivers();
    long atOnce = Frame.mostWorkAtOnce(limits);
    return new RowLimits(
        drivers,
        (int) Math.min(atOnce, LEAST_UNIT_WORK + (long) UNIT_WORK_A_DRIVER * drivers),
        (int) Math.min(atOnce, (long) WORK_A_DRIVER * drivers),
        (int) Math.min(limits.memoryBytes() / 2, (long) BYTES_A_DRIVER * drivers),
        limits.rows(),
        tuning.spareRows(),
        tuning.hubEdges());
  }

  /**
   * The rows of one group of the tail. Each change of a row has its whole group added up again,
   * where the operators add and take back that row alone.
   */
  int groupRows() {
    return Math.max(LEAST_GROUP_ROWS, drivers / DRIVERS_A_GROUP_ROW);
  }

  /** The rows of all its groups, which each change goes through and copies. */
  int tailRows() {
    return 2 * groupRows();
  }

  /** What the steps of one part may keep while it runs. */
  long keptBytes() {
    return (long) KEPT_BYTES_A_UNIT * Math.max(work, unitWork);
  }

  /** How many drivers a narrowed view may rank when it starts over. */
  int candidates() {
    return CANDIDATES_A_DRIVER * drivers;
  }
}
