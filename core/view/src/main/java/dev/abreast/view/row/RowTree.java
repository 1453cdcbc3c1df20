package dev.abreast.view.row;

import java.util.Set;
import java.util.function.Consumer;

/**
 * A sorted bag of rows: a B-tree whose versions share every node that didn't change. So an update,
 * a slice and a {@link TreeDiff} cost in proportion to the change. One that a {@link SortedBag} has
 * frozen never changes, and any thread may read it.
 *
 * <p>Rows that the order can't tell apart are one entry, whose weight counts them. The tree doesn't
 * keep the order, to stay small: the caller passes the same one every time.
 *
 * <p>A node's <em>items</em> are the rows of a {@link Leaf}, or the children of a {@link Branch}.
 */
public abstract sealed class RowTree permits Leaf, Branch {
  /** The epoch of a node that no bag may change. */
  static final long FROZEN = -1;

  final long epoch;
  private long size;
  private long bytes;
  private int entries;

  RowTree(long epoch) {
    this.epoch = epoch;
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
  public final long bytes() {
    return bytes;
  }

  /** The heap that it takes besides these nodes and boxed rows, to which it adds its own. */
  public final long bytesBesides(Set<Object> counted) {
    if (!counted.add(this)) {
      return 0;
    }
    if (!(this instanceof Branch branch)) {
      return ((Leaf) this).rowBytesBesides(counted);
    }
    long sum = 0;
    for (int item = 0; item < items(); item++) {
      sum += branch.child(item).bytesBesides(counted);
    }
    return sum;
  }

  public final PackedRow first() {
    return rowAt(0);
  }

  public final PackedRow last() {
    return this instanceof Branch branch ? branch.child(items() - 1).last() : head(items() - 1);
  }

  /** Visits each entry once, in order. */
  public final void forEach(Consumer<PackedRow> visitor) {
    for (int item = 0; item < items(); item++) {
      if (this instanceof Branch branch) {
        branch.child(item).forEach(visitor);
      } else {
        visitor.accept(head(item));
      }
    }
  }

  /** The rows at positions {@code from} up to but not including {@code to}, where there are any. */
  public final RowTree slice(long from, long to) {
    return Math.max(0, from) < Math.min(size, to) ? cut(from, to).shortened() : empty();
  }

  /** The entry that holds this position. */
  public final PackedRow rowAt(long position) {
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

  final void setTotals(long newSize, int newEntries, long newBytes) {
    size = newSize;
    entries = newEntries;
    bytes = newBytes;
  }

  /** 0 for a leaf. */
  abstract int height();

  abstract int items();

  /** The weight of all the rows in one item. */
  abstract long sizeAt(int item);

  /** An item's first row, with the weight of the whole item. */
  final PackedRow head(int item) {
    return point(item, new PackedRow()).weigh(sizeAt(item));
  }

  /** Points at an item's first row, and leaves the weight alone. */
  abstract PackedRow point(int item, PackedRow target);

  /** The rank of an item's first row. */
  abstract long rankAt(int item);

  /** How many items in a row of two nodes of one height are the same, without opening any. */
  abstract int shared(int item, RowTree other, int otherItem);

  /** Whether it has so few items that it should join a neighbour. */
  abstract boolean isSmall();

  /** Takes a range of changes, and appends the nodes of this height that then stand for it. */
  abstract void edit(TreeEdit edit, int from, int to);

  /** Appends the nodes that replace this one and the next of its height. */
  abstract void join(RowTree next, TreeEdit edit);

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

  final RowTree shortened() {
    return this instanceof Branch branch && items() == 1 ? branch.child(0).shortened() : this;
  }
}
