package dev.abreast.view.operator.reduce;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Aggregation.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a {@link ReduceStep}.
 *
 * @param argument its slot, or {@link #EVERY_ROW}
 * @param listing the order for COLLECT and FIRST, else null. One FIRST gives the whole first row
 */
public record Aggregator(
    Kind kind, int argument, boolean distinct, @Nullable Listing listing, int result) {
  /** The argument of {@code count(*)}. */
  public static final int EVERY_ROW = -1;

  /** Whether its value is just how many values it has had. */
  boolean isPlainCount() {
    return kind == Kind.COUNT && !distinct;
  }

  /** Whether a count and a sum give its value, while all that it has had are integers. */
  boolean isPlainSum() {
    return (kind == Kind.SUM || kind == Kind.AVG) && !distinct;
  }

  @Nullable Object ofNothing() {
    return switch (kind) {
      case COUNT, SUM, SUM_OF_PARTS -> 0L;
      case AVG, MIN, MAX, FIRST, PART_OF_SUM, AVG_OF_PARTS -> null;
      case COLLECT -> List.of();
    };
  }

  /** The state for values that a count and a sum can't stand for. */
  Accumulator start() {
    return switch (kind) {
      case COUNT -> new Accumulator.DistinctCount();
      case SUM, AVG -> new Accumulator.Sum(kind == Kind.AVG, distinct);
      case MIN, MAX -> new Accumulator.Extreme(kind == Kind.MAX);
      case PART_OF_SUM, SUM_OF_PARTS, AVG_OF_PARTS -> new Accumulator.Halved(kind);
      case FIRST -> new Accumulator.First(requireNonNull(listing));
      case COLLECT -> new Accumulator.Collect(requireNonNull(listing), distinct);
    };
  }
}
