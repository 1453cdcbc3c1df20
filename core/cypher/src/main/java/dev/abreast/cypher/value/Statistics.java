package dev.abreast.cypher.value;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates that are functions of a group's collected numbers, whatever their order. */
final class Statistics {
  private Statistics() {}

  static double deviation(List<?> values, boolean ofSample) {
    List<Number> numbers = sorted("stDev()", values);
    if (numbers.size() < 2) {
      return 0.0;
    }
    ExactSum total = new ExactSum();
    numbers.forEach(number -> total.add(number.doubleValue(), 1));
    double mean = (Double) total.sum() / numbers.size();
    ExactSum squares = new ExactSum();
    numbers.forEach(number -> squares.add(StrictMath.pow(number.doubleValue() - mean, 2), 1));
    return Math.sqrt((Double) squares.sum() / (numbers.size() - (ofSample ? 1 : 0)));
  }

  static @Nullable Object percentile(List<?> values, double fraction, boolean interpolate) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new QueryError("a percentile must be between 0.0 and 1.0");
    }
    List<Number> numbers = sorted("a percentile", values);
    if (numbers.isEmpty()) {
      return null;
    }
    if (!interpolate) {
      return numbers.get(Math.max(0, (int) Math.ceil(fraction * numbers.size()) - 1));
    }
    double position = fraction * (numbers.size() - 1);
    double below = numbers.get((int) position).doubleValue();
    double above = numbers.get((int) Math.ceil(position)).doubleValue();
    return below == above ? below : below + (above - below) * (position - Math.floor(position));
  }

  private static List<Number> sorted(String who, List<?> values) {
    List<Number> numbers = new ArrayList<>();
    for (Object value : values) {
      if (!(value instanceof Number number)) {
        throw new QueryError(who + " needs numbers");
      }
      numbers.add(number);
    }
    numbers.sort(Order.TOTAL);
    return numbers;
  }
}
