package dev.abreast.cypher.value;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The costs of paths, each a {@code Long} or a {@code BigDecimal}. Sums are exact, so the cheapest
 * path is the same from whichever end it is sought.
 */
public final class Costs {
  public static final Number ZERO = 0L;

  private Costs() {}

  /** A value as the cost of one edge. */
  public static Number checked(@Nullable Object value) {
    if (!(value instanceof Number number)) {
      throw QueryError.needs("COST", "a number", value);
    }
    double real = number.doubleValue();
    if (real < 0 || !Double.isFinite(real)) {
      throw new QueryError("COST must be finite and not negative, but got " + number);
    }
    return Equality.groupKey(number) instanceof Long whole ? whole : new BigDecimal(real);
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
