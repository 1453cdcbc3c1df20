package dev.abreast.view.operator.search;

import dev.abreast.cypher.value.Costs;
import org.jspecify.annotations.Nullable;

/**
 * The costs of steps as doubles, which are quick to add and small to keep. They never choose a
 * path. They only rule out the paths that weigh more than a {@link #limit}, and exact sums choose
 * among the rest.
 */
final class Weights {
  /** In place of a weight: a test rejects the step. */
  static final double REJECTED = -1;

  /** Of a step in a search without costs. */
  static final double HOP = 1;

  /** Far more than rounding can add up to, even over 2^31 steps. */
  private static final double TOLERANCE = 1e-6;

  /** A free step weighs this, so that of free paths the one with fewest edges is lightest. */
  private static final double FREE = 1e-300;

  /** Any other weighs at least this, which no number of free steps comes to. */
  private static final double LEAST = 1e-240;

  /** More than {@link #LEAST} can add to a path. */
  private static final double MARGIN = 1e-200;

  /** No sum of weights up to this overflows. */
  private static final double MOST = 1e290;

  private Weights() {}

  /** A value that is no cost counts as 0. */
  static double of(@Nullable Object cost) {
    double real = cost instanceof Number number && Costs.isCost(number) ? number.doubleValue() : 0;
    return real == 0 ? FREE : Math.clamp(real, LEAST, MOST);
  }

  /** The least weight of a path that costs this much. */
  static double ofSum(Number cost) {
    return cost.doubleValue() == 0 ? 0 : Math.max(cost.doubleValue(), LEAST);
  }

  /** Given the weight of the lightest path, the best paths are well under this. */
  static double limit(double lightest) {
    return lightest >= MOST
        ? Double.POSITIVE_INFINITY
        : lightest * (1 + TOLERANCE) + (lightest < LEAST ? 0 : MARGIN);
  }
}
