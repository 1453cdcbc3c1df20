package dev.abreast.cypher.value;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The costs of paths, each a {@code Long} or a {@code BigDecimal}. Sums are exact, so the cheapest
 * path is the same from whichever end it is sought.
 */
public final class Costs {
  public static final Number ZERO = 0L;

  /** It names no edge, since that may be one which the asker is not meant to see. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // It is a value, and has no trace.
  public static final QueryError NEGATIVE =
      new QueryError(
          "COST is negative on an edge that the search may take; mend that edge, or leave it out"
              + " with a WHERE in the step");

  private Costs() {}

  /** A value as the cost of one edge. */
  public static Number checked(@Nullable Object value) {
    if (!(value instanceof Number number)) {
      throw QueryError.needs("COST", "a number", value);
    }
    if (isNegative(number)) {
      throw NEGATIVE;
    }
    if (!isCost(number)) {
      throw new QueryError("COST must be finite, but got " + number);
    }
    return Equality.groupKey(number) instanceof Long whole
        ? whole
        : new BigDecimal(number.doubleValue());
  }

  /** Whether {@link #checked} takes a value. */
  public static boolean isCost(@Nullable Object value) {
    return value instanceof Number number
        && number.doubleValue() >= 0
        && Double.isFinite(number.doubleValue());
  }

  /** Minus infinity, which dividing by -0.0 gives, counts only as not finite. */
  public static boolean isNegative(@Nullable Object value) {
    return value instanceof Number number
        && number.doubleValue() < 0
        && Double.isFinite(number.doubleValue());
  }

  /** What a value counts as while a path is being chosen. */
  public static Number orZero(@Nullable Object value) {
    return isCost(value) ? checked(value) : ZERO;
  }

  public static Number add(Number a, Number b) {
    if (a instanceof Long x && b instanceof Long y && x + y >= 0) {
      return x + y;
    }
    return exact(a).add(exact(b));
  }

  public static int compare(Number a, Number b) {
    return a instanceof Long x && b instanceof Long y
        ? Long.compare(x, y)
        : exact(a).compareTo(exact(b));
  }

  private static BigDecimal exact(Number cost) {
    return cost instanceof BigDecimal exact ? exact : BigDecimal.valueOf(cost.longValue());
  }
}
