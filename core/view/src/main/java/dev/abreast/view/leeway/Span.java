package dev.abreast.view.leeway;

import dev.abreast.cypher.value.Order;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In a trial, a number that may be anywhere between two finite ones of the same type. Every other
 * value is <b>steady</b>: it is the same wherever in their ranges the parts' numbers are. Two uses
 * of one span stand for the same number.
 */
final class Span {
  final Number low;
  final Number high;

  /** If so, it stands for a list of which only the total is known. */
  final boolean isPartialSum;

  private final List<@Nullable Object> operands;
  private boolean isBlamed;

  Span(Number low, Number high, boolean isPartialSum) {
    this(low, high, isPartialSum, List.of());
  }

  private Span(Number low, Number high, boolean isPartialSum, List<@Nullable Object> operands) {
    this.low = low;
    this.high = high;
    this.isPartialSum = isPartialSum;
    this.operands = operands;
  }

  /** The value of a calculation whose least and greatest results are among the extremes. */
  static Object over(List<@Nullable Object> extremes, List<@Nullable Object> operands) {
    if (Collections.min(extremes, Order.TOTAL) instanceof Number low
        && Collections.max(extremes, Order.TOTAL) instanceof Number high
        && low.getClass() == high.getClass()
        && Double.isFinite(low.doubleValue())
        && Double.isFinite(high.doubleValue())
        && !extremes.contains(-0.0)) {
      return low.equals(high) ? low : new Span(low, high, false, operands);
    }
    return blameAll(operands);
  }

  /** One end of a span, or else the value itself. */
  static @Nullable Object end(@Nullable Object value, boolean isHigh) {
    return value instanceof Span span ? (isHigh ? span.high : span.low) : value;
  }

  static boolean isAmong(List<@Nullable Object> values) {
    for (Object value : values) {
      if (value instanceof Span) {
        return true;
      }
    }
    return false;
  }

  static double widthOf(@Nullable Object value) {
    return value instanceof Span span ? span.high.doubleValue() - span.low.doubleValue() : 0;
  }

  /** Fails the trial unless the value is steady. */
  static void blame(@Nullable Object value) {
    if (value instanceof Span span && !span.isBlamed) {
      span.isBlamed = true;
      span.operands.forEach(Span::blame);
    }
  }

  /** The value of a calculation that is understood only to depend on its operands. */
  static Unknown blameAll(List<@Nullable Object> operands) {
    operands.forEach(Span::blame);
    return Unknown.VALUE;
  }

  boolean isBlamed() {
    return isBlamed;
  }
}
