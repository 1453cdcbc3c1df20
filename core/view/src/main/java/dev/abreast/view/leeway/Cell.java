package dev.abreast.view.leeway;

import org.jspecify.annotations.Nullable;

/** One value of a part during a search, with the range that is being tried for it. */
final class Cell {
  /** A small count may move this far at first. Any number may move by half of itself. */
  private static final int LEAST_FIRST_RADIUS = 4;

  private static final int NARROWING = 4;
  private static final int MOST_NARROWINGS = 12;

  private final @Nullable Object value;
  private final @Nullable Number number;
  private final boolean isPartialSum;
  private double radius;
  private int narrowings;

  /** Null once it has to stay as it is. */
  private @Nullable Span span;

  Cell(@Nullable Object value, ColumnKind kind) {
    isPartialSum = kind == ColumnKind.PARTIAL_SUM;
    this.value = isPartialSum ? value : Unknown.unlessSmall(value);
    number = kind.numberIn(value);
    if (number != null) {
      double half = Math.abs(number.doubleValue()) / 2;
      setRadius(number instanceof Long ? Math.max(half, LEAST_FIRST_RADIUS) : half);
    }
  }

  /** What a trial takes it for. */
  @Nullable Object value() {
    return span == null ? value : span;
  }

  /** Returns whether the last trial blamed it. */
  boolean narrowIfBlamed() {
    if (span == null || !span.isBlamed()) {
      return false;
    }
    setRadius(++narrowings > MOST_NARROWINGS ? 0 : radius / NARROWING);
    return true;
  }

  /** The low end of its range for a side of -1, and the high one for 1. NaN if it has none. */
  double end(int side) {
    return span == null || number == null ? Double.NaN : number.doubleValue() + side * radius;
  }

  private void setRadius(double wanted) {
    radius = number instanceof Long ? Math.floor(wanted) : wanted;
    if (radius == 0 || number == null) {
      span = null;
    } else if (number instanceof Long integer) {
      span = new Span(integer - (long) radius, integer + (long) radius, isPartialSum);
    } else {
      // A partial sum is exact, and may lie just outside a range that its total is in.
      double real = number.doubleValue();
      span = new Span(Math.nextDown(real - radius), Math.nextUp(real + radius), isPartialSum);
    }
  }
}
