package dev.abreast.view.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted bag of rows: a B-tree whose versions share every node that didn't change. So
 * an update, a slice and a {@link TreeDiff} cost in proportion to the change, and any thread may
 * read any version.
 *
 * <p>Rows that the order can't tell apart are one entry, whose weight counts them. The tree doesn't
 * keep the order, to stay small: the caller passes the same one every time.
 */
public final class RowTree {
  public static final RowTree EMPTY = of(new Object[0], 0);

  private static final int MAX_ITEMS = 32;
  private static final int MIN_ITEMS = 8;

  /** Rows at height 0, else trees that are one lower. */
  final Object[] items;

  final int height;
  private final long size;
  private final int entries;

  private RowTree(Object[] items, int height, long size, int entries) {
    this.items = items;
    this.height = height;
    this.size = size;
    this.entries = entries;
  }

  private static RowTree of(Object[] items, int height) {
    long total = 0;
    int count = 0;
    for (Object item : items) {
      total = Math.addExact(total, sizeOf(item));
      count += item instanceof RowTree child ? child.entries : 1;
    }
    return new RowTree(items, height, total, count);
  }

  /** The sum of the weights. */
  public long size() {
    return size;
  }

  /** How many rows differ. */
  public int entries() {
    return entries;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public Row first() {
    return height == 0 ? (Row) items[0] : ((RowTree) items[0]).first();
  }

  public Row last() {
    Object last = items[items.length - 1];
    return height == 0 ? (Row) last : ((RowTree) last).last();
  }

  /** Visits each entry once, in order. */
  public void forEach(Consumer<Row> visitor) {
    for (Object item : items) {
      if (height == 0) {
        visitor.accept((Row) item);
      } else {
        ((RowTree) item).forEach(visitor);
      }
    }
  }

  /**
   * This tree with {@code changes} added, or this very tree if they cancel out.
   *
   * @param changes made by {@link RowOrder#row}, in any order; the list is used up
   */
  public RowTree plus(List<Row> changes, Comparator<Row> order) {
    changes.sort(order);
    int count = consolidate(changes, order);
    if (count == 0) {
      return this;
    }
    List<Row> net = changes.subList(0, count);
    List<Object> level = itemsWith(net, order);
    if (height == 0 && level.size() <= MAX_ITEMS) {
      return leafWith(level, net).shortened();
    }
    int levelHeight = height;
    while (level.size() > MAX_ITEMS) {
      List<Object> parents = new ArrayList<>();
      pack(level, levelHeight++, parents);
      level = parents;
    }
    return of(level.toArray(), levelHeight).shortened();
  }

  /** The rows at positions {@code from} up to but not including {@code to}, where there are any. */
  public RowTree slice(long from, long to) {
    return cut(from, to).shortened();
  }

  /** The entry that holds this position. */
  public Row rowAt(long position) {
    long rest = position;
    int index = 0;
    while (rest >= sizeOf(items[index])) {
      rest -= sizeOf(items[index++]);
    }
    return items[index] instanceof RowTree child ? child.rowAt(rest) : (Row) items[index];
  }

  /** The position just after the last copy of the row at {@code position}. */
  public long endOfCopies(long position) {
    long start = 0;
    for (Object item : items) {
      long end = start + sizeOf(item);
      if (position < end) {
        return item instanceof RowTree child ? start + child.endOfCopies(position - start) : end;
      }
      start = end;
    }
    return size;
  }

  /** The weight of one item. Mostly it is known without fetching the row. */
  long sizeAt(int index) {
    return height == 0 && size == entries ? 1 : sizeOf(items[index]);
  }

  private static long sizeOf(Object item) {
    return item instanceof Row row ? row.weight() : ((RowTree) item).size;
  }

  private RowTree cut(long from, long to) {
    if (from <= 0 && to >= size) {
      return this;
    }
    if (height == 0 && size == entries) {
      int first = Math.clamp(from, 0, entries);
      int count = Math.clamp(to, first, entries) - first;
      return new RowTree(Arrays.copyOfRange(items, first, first + count), 0, count, count);
    }
    List<Object> kept = new ArrayList<>();
    long start = 0;
    for (int i = 0; i < items.length && start < to; i++) {
      long end = start + sizeOf(items[i]);
      long overlap = Math.min(to, end) - Math.max(from, start);
      if (overlap > 0) {
        kept.add(
            items[i] instanceof RowTree child
                ? child.cut(from - start, to - start)
                : ((Row) items[i]).withWeight(overlap));
      }
      start = end;
    }
    return of(kept.toArray(), height);
  }

  private RowTree shortened() {
    if (items.length == 0) {
      return EMPTY;
    }
    return height > 0 && items.length == 1 ? ((RowTree) items[0]).shortened() : this;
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

  /** A leaf of the rows that these changes left, sized without fetching each of them. */
  private RowTree leafWith(List<Object> rows, List<Row> changes) {
    long total = size;
    for (Row change : changes) {
      total = Math.addExact(total, change.weight());
    }
    return new RowTree(rows.toArray(), 0, total, rows.size());
  }

  /** This node's items after the changes. There may be any number of them. */
  private List<Object> itemsWith(List<Row> changes, Comparator<Row> order) {
    return height == 0 ? rowsWith(changes, order) : childrenWith(changes, order);
  }

  private List<Object> rowsWith(List<Row> changes, Comparator<Row> order) {
    // Summing the weights fetches the rows side by side. Searches would wait for them one by one.
    if (changes.size() >= MIN_ITEMS && of(items, 0).size != size) {
      throw new IllegalStateException("a leaf has lost count of its rows");
    }
    List<Object> merged = new ArrayList<>(items.length + changes.size());
    int next = 0;
    for (Row change : changes) {
      int from = next;
      for (int end = firstAfter(change, next, order); next < end; next++) {
        merged.add(items[next]);
      }
      Row row = change;
      if (next > from && order.compare((Row) merged.getLast(), change) == 0) {
        Row old = (Row) merged.removeLast();
        row = change.withWeight(Math.addExact(old.weight(), change.weight()));
      }
      if (row.weight() < 0) {
        throw new IllegalStateException("a row left a sorted bag that didn't hold it");
      }
      if (row.weight() > 0) {
        merged.add(row);
      }
    }
    merged.addAll(Arrays.asList(items).subList(next, items.length));
    return merged;
  }

  private List<Object> childrenWith(List<Row> changes, Comparator<Row> order) {
    List<Object> children = new ArrayList<>(items.length + 1);
    int next = 0;
    for (int start = 0, end; start < changes.size(); start = end) {
      int child = Math.max(next, firstAfter(changes.get(start), next, order) - 1);
      end = child + 1 == items.length ? changes.size() : start + 1;
      while (end < changes.size() && order.compare(changes.get(end), firstOf(child + 1)) < 0) {
        end++;
      }
      children.addAll(Arrays.asList(items).subList(next, child));
      RowTree old = (RowTree) items[child];
      List<Object> changed = old.itemsWith(changes.subList(start, end), order);
      next = child + 1;
      if (height == 1 && changed.size() >= MIN_ITEMS && changed.size() <= MAX_ITEMS) {
        children.add(old.leafWith(changed, changes.subList(start, end)));
        continue;
      }
      if (!changed.isEmpty() && changed.size() < MIN_ITEMS && !children.isEmpty()) {
        changed.addAll(0, Arrays.asList(((RowTree) children.removeLast()).items));
      }
      pack(changed, height - 1, children);
    }
    children.addAll(Arrays.asList(items).subList(next, items.length));
    return children;
  }

  /** The index of the first item from {@code low} on that starts after {@code row}. */
  private int firstAfter(Row row, int low, Comparator<Row> order) {
    int high = items.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order.compare(firstOf(middle), row) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Row firstOf(int index) {
    return height == 0 ? (Row) items[index] : ((RowTree) items[index]).first();
  }

  /** Spreads the items evenly over as few nodes as can hold them. */
  private static void pack(List<Object> items, int height, List<Object> nodes) {
    long count = Math.ceilDiv(items.size(), MAX_ITEMS);
    for (long i = 0; i < count; i++) {
      int from = (int) (i * items.size() / count);
      int to = (int) ((i + 1) * items.size() / count);
      nodes.add(of(items.subList(from, to).toArray(), height));
    }
  }
}
