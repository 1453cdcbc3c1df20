package dev.abreast.view.terms;

import dev.abreast.model.Limits;

/**
 * What one view may cost.
 *
 * @param rows the most rows in a result; with more, the result is {@code too_many_rows}
 * @param work the most units of work in one advance; past it the view is {@code too_expensive}
 * @param memoryBytes the most state, as estimated; past it the view is {@code too_expensive}
 */
public record ViewLimits(int rows, long work, long memoryBytes) {
  public static final ViewLimits DEFAULT =
      new ViewLimits(Limits.ROWS_IN_MEMBER, 200_000_000, 512L << 20);
}
