package dev.abreast.view.row;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted bag of rows: a B-tree whose versions share every node that didn't change. So
 * an update, a slice and a {@link TreeDiff} cost in proportion to the change, and any thread may
 * read any version.
 *
 * <p>Rows that the order can't tell apart are one entry, whose weight counts them. The tree doesn't
 * keep the order, to stay small: the caller passes the same one every time.
 *
 * <p>A node's <em>items</em> are the rows of a {@link Leaf}, or the children of a {@link Branch}.
 */
public abstract sealed class RowTree permits Leaf, Branch {
  private final long size;
  private final int entries;

  RowTree(long size, int entries) {
    this.size = size;
    this.entries = entries;
  }

  public static RowTree empty() {
    return Leaf.EMPTY;
  }

  /** The sum of the weights. */
  public final long size() {
    return size;
  }

  /** How many rows differ. */
  public final int entries() {
    return entries;
  }

  public final boolean isEmpty() {
    return size == 0;
  }

  /** An estimate of the heap that the rows take, which doesn't depend on the tree's shape. */
  public abstract long bytes();

  /** The heap that it takes besides these nodes and boxed rows, to which it adds its own. */
  public final long bytesBesides(Set<Object> counted) {
    if (!counted.add(this)) {
      return 0;
    }
    if (!(this instanceof Branch branch)) {
      return ((Leaf) this).rowBytesBesides(counted);
    }
    long bytes = 0;
    for (int item = 0; item < items(); item++) {
      bytes += branch.child(item).bytesBesides(counted);
    }
    return bytes;
  }

  public final Row first() {
    return rowAt(0);
  }

  public final Row last() {
    return this instanceof Branch branch ? branch.child(items() - 1).last() : head(items() - 1);
  }

  /** Visits each entry once, in order. */
  public final void forEach(Consumer<Row> visitor) {
    for (int item = 0; item < items(); item++) {
      if (this instanceof Branch branch) {
        branch.child(item).forEach(visitor);
      } else {
        visitor.accept(head(item));
      }
    }
  }

  /**
   * This tree with {@code changes} added, or this very tree if they cancel out.
   *
   * @param changes made by {@link RowOrder#row}, in any order; the list is used up
   */
  public final RowTree plus(List<Row> changes, Comparator<Row> order) {
    changes.sort(order);
    int count = consolidate(changes, order);
    if (count == 0) {
      return this;
    }
    List<RowTree> level = new ArrayList<>(1);
    withChanges(count == changes.size() ? changes : changes.subList(0, count), order, level);
    while (level.size() > 1) {
      level = Branch.above(level);
    }
    return level.isEmpty() ? empty() : level.getFirst().shortened();
  }

  /** The rows at positions {@code from} up to but not including {@code to}, where there are any. */
  public final RowTree slice(long from, long to) {
    return Math.max(0, from) < Math.min(size, to) ? cut(from, to).shortened() : empty();
  }

  /** The entry that holds this position. */
  public final Row rowAt(long position) {
    long rest = position;
    int item = 0;
    while (rest >= sizeAt(item)) {
      rest -= sizeAt(item++);
    }
    return this instanceof Branch branch ? branch.child(item).rowAt(rest) : head(item);
  }

  /** The position just after the last copy of the row at {@code position}. */
  public final long endOfCopies(long position) {
    long start = 0;
    for (int item = 0; item < items(); item++) {
      long end = start + sizeAt(item);
      if (position < end) {
        return this instanceof Branch branch
            ? start + branch.child(item).endOfCopies(position - start)
            : end;
      }
      start = end;
    }
    return size;
  }

  /** 0 for a leaf. */
  abstract int height();

  abstract int items();

  /** The weight of all the rows in one item. */
  abstract long sizeAt(int item);

  /** An item's first row, with the weight of the whole item. */
  final Row head(int item) {
    return new Row(this, item, sizeAt(item), rankAt(item));
  }

  /** The rank of an item's first row. */
  abstract long rankAt(int item);

  /** The values of an item's first row. */
  abstract @Nullable Object[] valuesAt(int item);

  /** How many items in a row of two nodes of one height are the same, without opening any. */
  abstract int shared(int item, RowTree other, int otherItem);

  /** Whether it has so few items that it should join a neighbour. */
  abstract boolean isSmall();

  /** Appends the nodes of this height, if any, that replace this one after sorted changes. */
  abstract void withChanges(List<Row> changes, Comparator<Row> order, List<RowTree> nodes);

  /** Appends the nodes that replace this one and the next of its height. */
  abstract void withNeighbour(RowTree next, List<RowTree> nodes);

  /** A node of this height with the rows in a range, which holds some of them but not all. */
  abstract RowTree part(long from, long to);

  /** The weight of a range of items. */
  final long sizeOf(int from, int to) {
    if (size == entries && this instanceof Leaf) {
      return (long) to - from;
    }
    long sum = 0;
    for (int item = from; item < to; item++) {
      sum += sizeAt(item);
    }
    return sum;
  }

  final RowTree cut(long from, long to) {
    return from <= 0 && to >= size ? this : part(from, to);
  }

  /** The first item from {@code low} on that starts after {@code row}. */
  final int firstAfter(Row row, int low, Comparator<Row> order) {
    Row probe = new Row(this, 0, 0, 0);
    int high = items();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order.compare(probe.probing(this, middle), row) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private RowTree shortened() {
    return this instanceof Branch branch && items() == 1 ? branch.child(0).shortened() : this;
  }

  /**
   * Leaves one change for each run of rows that tie, at the front of the list, and returns how
   * many. Rows can tie and yet differ, as a vertex does from itself with other properties. Then the
   * change carries the values that came in, and is kept even if its weight is 0.
   */
  private static int consolidate(List<Row> sorted, Comparator<Row> order) {
    int count = 0;
    for (int start = 0, end; start < sorted.size(); start = end) {
      Row first = sorted.get(start);
      long weight = first.weight();
      boolean alike = true;
      for (end = start + 1; end < sorted.size() && order.compare(first, sorted.get(end)) == 0; ) {
        alike &= first.hasValuesOf(sorted.get(end));
        weight = Math.addExact(weight, sorted.get(end++).weight());
      }
      Row incoming = alike ? (weight > 0 ? first : null) : incoming(sorted.subList(start, end));
      if (incoming != null) {
        sorted.set(count++, incoming.withWeight(weight));
      } else if (weight != 0) {
        sorted.set(count++, first.withWeight(weight));
      }
    }
    return count;
  }

  private static @Nullable Row incoming(List<Row> ties) {
    RowBag net = new RowBag();
    ties.forEach(row -> net.add(row.values(), row.weight()));
    long rank = ties.getFirst().rank;
    return net.rows().stream()
        .filter(row -> row.weight() > 0)
        .findFirst()
        .map(row -> new Row(row.values(), row.weight(), rank))
        .orElse(null);
  }
}
