package dev.abreast.view.row;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows with their weights, in the order they came. A row whose weight reaches 0 is gone.
 *
 * <p>Most bags hold one row, which costs no table.
 */
public final class RowBag {
  /** Lets a hash table take arrays of values as its keys. */
  public static final Hash.Strategy<@Nullable Object[]> BY_VALUES = new ByValues();

  private @Nullable Object @Nullable [] only;
  private long onlyWeight;
  private @Nullable Object2LongLinkedOpenCustomHashMap<@Nullable Object[]> many;

  /** Adds to a row's weight, and returns the change in the number of distinct rows: -1, 0 or 1. */
  public int add(@Nullable Object[] values, long weight) {
    if (many == null) {
      if (only == null) {
        only = values;
        onlyWeight = weight;
        return 1;
      }
      if (Arrays.equals(only, values)) {
        onlyWeight = Math.addExact(onlyWeight, weight);
        only = onlyWeight == 0 ? null : only;
        return onlyWeight == 0 ? -1 : 0;
      }
      many = new Object2LongLinkedOpenCustomHashMap<>(2, BY_VALUES);
      many.put(only, onlyWeight);
      only = null;
    }
    long before = many.addTo(values, weight);
    if (Math.addExact(before, weight) != 0) {
      return before == 0 ? 1 : 0;
    }
    many.removeLong(values);
    if (many.size() == 1) {
      only = many.firstKey();
      onlyWeight = many.getLong(only);
      many = null;
    }
    return -1;
  }

  public boolean isEmpty() {
    return only == null && many == null;
  }

  /** A copy of the contents. */
  public List<Row> rows() {
    if (many == null) {
      return only == null ? List.of() : List.of(new Row(only, onlyWeight));
    }
    List<Row> rows = new ArrayList<>(many.size());
    many.object2LongEntrySet().fastForEach(e -> rows.add(new Row(e.getKey(), e.getLongValue())));
    return rows;
  }

  private static final class ByValues implements Hash.Strategy<@Nullable Object[]> {
    @Override
    public int hashCode(@Nullable Object[] values) {
      return Arrays.hashCode(values);
    }

    @Override
    public boolean equals(@Nullable Object[] left, @Nullable Object[] right) {
      return Arrays.equals(left, right);
    }
  }
}
