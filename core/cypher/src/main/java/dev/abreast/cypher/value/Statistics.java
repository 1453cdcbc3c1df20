package dev.abreast.cypher.value;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates that are functions of a group's collected numbers, whatever their order. */
final class Statistics {
  private Statistics() {}

  static double deviation(List<?> values, boolean ofSample) {
    ExactSum total = new ExactSum();
    for (Object value : values) {
      total.addReal(number("stDev()", value).doubleValue(), 1);
    }
    if (values.size() < 2) {
      return 0.0;
    }
    double mean = (Double) total.sum() / values.size();
    ExactSum squares = new ExactSum();
    for (Object value : values) {
      double distance = ((Number) value).doubleValue() - mean;
      squares.addReal(distance * distance, 1);
    }
    return Math.sqrt((Double) squares.sum() / (values.size() - (ofSample ? 1 : 0)));
  }

  static @Nullable Object percentile(
      List<?> values, double fraction, boolean interpolate, Edition edition) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new QueryError("a percentile must be between 0.0 and 1.0");
    }
    List<Number> numbers = sorted(values);
    if (numbers.isEmpty()) {
      return null;
    }
    if (!interpolate) {
      return numbers.get(rank(fraction, numbers.size(), edition) - 1);
    }
    double position = fraction * (numbers.size() - 1);
    double below = numbers.get((int) position).doubleValue();
    double above = numbers.get((int) Math.ceil(position)).doubleValue();
    return below == above ? below : below + (above - below) * (position - Math.floor(position));
  }

  /**
   * The least number of values that make up a fraction of them all. The product alone may be off by
   * one, as 0.07 times 100 is a little over 7.
   */
  private static int rank(double fraction, int count, Edition edition) {
    int rank = Math.max(1, (int) Math.ceil(fraction * count));
    if (!edition.atLeast(Edition.SIXTH)) {
      return rank;
    }
    if (rank > 1 && (rank - 1.0) / count >= fraction) {
      return rank - 1;
    }
    return (double) rank / count < fraction ? rank + 1 : rank;
  }

  private static List<Number> sorted(List<?> values) {
    List<Number> numbers = new ArrayList<>(values.size());
    values.forEach(value -> numbers.add(number("a percentile", value)));
    numbers.sort(Order.TOTAL);
    return numbers;
  }

  private static Number number(String who, @Nullable Object value) {
    if (!(value instanceof Number number)) {
      throw new QueryError(who + " needs numbers");
    }
    return number;
  }
}
