package dev.abreast.view.rowview;

import dev.abreast.cypher.value.Order;
import dev.abreast.graph.memory.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the sort keys and the columns are in a query's last rows. Any thread may use it. */
public final class RowLayout {
  private final int[] keys;
  private final Order[] orders;
  private final int[] columns;

  /** For each value of a row, whether it is a column. */
  private final boolean[] isShown;

  private final boolean hasHiddenKeys;

  RowLayout(int width, int[] keys, Order[] orders, int[] columns) {
    this.keys = keys;
    this.orders = orders;
    this.columns = columns;
    isShown = new boolean[width];
    Arrays.stream(columns).forEach(position -> isShown[position] = true);
    hasHiddenKeys = Arrays.stream(columns).distinct().count() < width;
  }

  /** The columns of one row. */
  public List<@Nullable Object> columns(RowList rows, int row) {
    Bytes in = reader(rows).seek(rows.start(row));
    @Nullable Object[] values = new Object[isShown.length];
    for (int i = 0; i < values.length; i++) {
      if (isShown[i]) {
        values[i] = RowCodec.export(in);
      } else {
        RowCodec.skip(in);
      }
    }
    @Nullable Object[] shown = new Object[columns.length];
    for (int i = 0; i < shown.length; i++) {
      shown[i] = values[columns[i]];
    }
    return Arrays.asList(shown);
  }

  /** Whether a client couldn't tell two lists apart. */
  public boolean lookTheSame(RowList old, RowList now) {
    boolean isSame = old.size() == now.size();
    for (int row = 0; isSame && row < now.size(); row++) {
      isSame = looksTheSame(old, row, now, row);
    }
    return isSame;
  }

  /** Finds the positions of the rows that have left a sorted list, and of those that have come. */
  public void diff(RowList old, RowList now, IntList removed, IntList added) {
    IntComparator order = order(old, now);
    for (int i = 0, j = 0; i < old.size() || j < now.size(); ) {
      if (i < old.size() && j < now.size() && looksTheSame(old, i, now, j)) {
        i++;
        j++;
      } else if (j == now.size() || (i < old.size() && order.compare(i, j) <= 0)) {
        removed.add(i++);
      } else {
        added.add(j++);
      }
    }
  }

  /** A sorted list with other rows in the place of some. It is the same list if they are alike. */
  RowList replace(RowList sorted, IntArrayList gone, RowList fresh) {
    int[] order = new int[fresh.size()];
    Arrays.setAll(order, i -> i);
    if (order.length > 1) {
      IntArrays.mergeSort(order, order(fresh, fresh));
    }
    if (sorted.holdsAt(gone, fresh, order)) {
      return sorted;
    }
    IntComparator across = order(sorted, fresh);
    int[] places = new int[order.length];
    for (int i = 0, low = 0; i < order.length; i++) {
      for (int high = sorted.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (across.compare(middle, order[i]) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      places[i] = low;
    }
    return sorted.edit(gone, fresh, order, places);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof RowLayout that
            && Arrays.equals(keys, that.keys)
            && Arrays.equals(orders, that.orders)
            && Arrays.equals(columns, that.columns));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(keys);
  }

  private boolean looksTheSame(RowList left, int i, RowList right, int j) {
    boolean isSame = left.hasBytesOf(i, right, j);
    if (isSame || !hasHiddenKeys) {
      return isSame;
    }
    Bytes a = reader(left).seek(left.start(i));
    Bytes b = reader(right).seek(right.start(j));
    for (boolean counts : isShown) {
      int fromA = a.at;
      int fromB = b.at;
      RowCodec.skip(a);
      RowCodec.skip(b);
      if (counts && !Arrays.equals(a.data, fromA, a.at, b.data, fromB, b.at)) {
        return false;
      }
    }
    return true;
  }

  /** Compares a row of one list with a row of another, by their positions. */
  private IntComparator order(RowList left, RowList right) {
    Bytes a = reader(left);
    Bytes b = reader(right);
    return (i, j) -> {
      int reached = Integer.MAX_VALUE;
      for (int key = 0; key < keys.length; key++, reached++) {
        if (keys[key] < reached) {
          a.seek(left.start(i));
          b.seek(right.start(j));
          reached = 0;
        }
        for (; reached < keys[key]; reached++) {
          RowCodec.skip(a);
          RowCodec.skip(b);
        }
        int order = RowCodec.compare(orders[key], a, b);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  static Bytes reader(RowList rows) {
    return new Bytes(0).wrap(rows.data);
  }
}
