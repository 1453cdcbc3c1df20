package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Ranks;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Values that nobody changes any more, and their weight. One that comes from a tree unpacks its
 * values when they are first asked for, so it is for one thread at a time.
 */
public final class Row {
  /** For a row of a tree, or one that a {@link RowOrder} made: see {@link Ranks}. */
  long rank;

  private final long weight;
  private @Nullable Object @Nullable [] values;

  /** Where the values are, until they have been unpacked. */
  private @Nullable RowTree home;

  private int item;

  public Row(@Nullable Object[] values, long weight) {
    this(values, weight, 0);
  }

  Row(@Nullable Object[] values, long weight, long rank) {
    this.rank = rank;
    this.values = values;
    this.weight = weight;
  }

  Row(RowTree home, int item, long weight, long rank) {
    this.rank = rank;
    this.home = home;
    this.item = item;
    this.weight = weight;
  }

  public @Nullable Object[] values() {
    if (values == null) {
      values = requireNonNull(home).valuesAt(item);
      home = null;
    }
    return values;
  }

  public long weight() {
    return weight;
  }

  /** Makes this stand for an item's first row in the next comparison of a search. */
  Row probing(RowTree node, int index) {
    rank = node.rankAt(index);
    values = null;
    home = node;
    item = index;
    return this;
  }

  /** An equal row that keeps no tree alive. */
  public Row detached() {
    return new Row(values(), weight, rank);
  }

  Row withWeight(long newWeight) {
    return newWeight == weight ? this : new Row(values(), newWeight, rank);
  }

  boolean hasValuesOf(Row other) {
    return Arrays.equals(values(), other.values());
  }
}
