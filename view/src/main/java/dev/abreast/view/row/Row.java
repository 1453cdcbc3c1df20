package dev.abreast.view.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values that nobody changes any more, and their weight. */
public final class Row {
  private final @Nullable Object[] values;
  private final long weight;

  public Row(@Nullable Object[] values, long weight) {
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
    return newWeight == weight ? this : new Row(values, newWeight);
  }

  boolean hasValuesOf(Row other) {
    return Arrays.equals(values, other.values);
  }
}
