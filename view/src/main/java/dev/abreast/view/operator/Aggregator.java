package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Aggregation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a {@link ReduceStep}.
 *
 * @param argument its slot, or {@link #EVERY_ROW}
 * @param listing the order for COLLECT, else null
 */
public record Aggregator(
    Kind kind, int argument, boolean distinct, @Nullable Listing listing, int result) {
  /** The argument of {@code count(*)}. */
  public static final int EVERY_ROW = -1;

  Accumulator start() {
    return switch (kind) {
      case COUNT -> distinct ? new Accumulator.DistinctCount() : new Accumulator.Count();
      case SUM, AVG -> new Accumulator.Sum(kind == Kind.AVG, distinct);
      case MIN, MAX -> new Accumulator.Extreme(kind == Kind.MAX);
      case COLLECT -> new Accumulator.Collect(requireNonNull(listing), distinct);
    };
  }
}
