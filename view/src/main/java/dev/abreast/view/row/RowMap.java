package dev.abreast.view.row;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A table whose keys are arrays of values, compared by content. */
public final class RowMap<V> {
  private static final Hash.Strategy<@Nullable Object[]> BY_VALUES = new ByValues();

  @SuppressWarnings("UndefinedEquals") // The table is given a strategy that compares contents.
  private final Object2ObjectOpenCustomHashMap<@Nullable Object[], V> table =
      new Object2ObjectOpenCustomHashMap<>(1, BY_VALUES);

  public @Nullable V get(@Nullable Object[] key) {
    return table.get(key);
  }

  /** The table keeps the key, which must not change. */
  public void put(@Nullable Object[] key, V value) {
    table.put(key, value);
  }

  public void remove(@Nullable Object[] key) {
    table.remove(key);
  }

  private static final class ByValues implements Hash.Strategy<@Nullable Object[]> {
    @Override
    public int hashCode(@Nullable Object[] values) {
      return RowHashes.of(values);
    }

    @Override
    public boolean equals(@Nullable Object[] left, @Nullable Object[] right) {
      return Arrays.equals(left, right);
    }
  }
}
