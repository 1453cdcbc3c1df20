package dev.abreast.view.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values that nobody changes any more, and their weight. */
public final class Row {
  private final @Nullable Object[] values;
  private final long weight;

  /** For a row that a {@link RowOrder} made: what settles most comparisons. */
  final long rank;

  public Row(@Nullable Object[] values, long weight) {
    this(values, weight, 0);
  }

  Row(@Nullable Object[] values, long weight, long rank) {
    this.rank = rank;
    this.values = values;
    this.weight = weight;
  }

  public @Nullable Object[] values() {
    return values;
  }

  public long weight() {
    return weight;
  }

  Row withWeight(long newWeight) {
    return newWeight == weight ? this : new Row(values, newWeight, rank);
  }

  boolean hasValuesOf(Row other) {
    return Arrays.equals(values, other.values);
  }
}
