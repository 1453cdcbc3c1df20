package dev.abreast.view.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gathers rows in order, and cuts them into leaves. Each thread reuses one. */
final class LeafBuilder {
  /** Past this many rows it is emptied, so that it stays small however many pass through. */
  private static final int FULL_ROWS = 4 * Leaf.MAX_ROWS;

  private static final int LINE_BYTES = 64;

  /** A leaf that is edited again and again gets this part of its size as room to grow. */
  private static final int ROOM_SHARE = 6;

  private static final int ROOM_ROWS = FULL_ROWS + 2 * Leaf.MAX_ROWS;
  private static final ThreadLocal<LeafBuilder> OWN = ThreadLocal.withInitial(LeafBuilder::new);

  private final byte[] records = new byte[ROOM_ROWS * (Packer.MAX_BYTES + Packer.MAX_WEIGHT_BYTES)];
  private final int[] starts = new int[ROOM_ROWS + 1];

  /** Null until a row is boxed. */
  private @Nullable Object @Nullable [] @Nullable [] boxes;

  private int count;
  private boolean isWeighted;

  @SuppressWarnings("UnusedVariable") // Storing the sum keeps the compiler from skipping the loads.
  private int fetched;

  private LeafBuilder() {}

  /** This thread's builder, empty. */
  static LeafBuilder take() {
    LeafBuilder builder = OWN.get();
    builder.clear();
    return builder;
  }

  /** Fetches a leaf's cache lines side by side. A search would wait for them one by one. */
  void fetch(Leaf leaf) {
    int sum = 0;
    for (int at = leaf.data.length - 1; at >= 0; at -= LINE_BYTES) {
      sum += leaf.data[at];
    }
    fetched = sum;
  }

  void add(Leaf leaf, int from, int to) {
    if (from == to) {
      return;
    }
    int first = leaf.start(from);
    int shift = starts[count] - first;
    System.arraycopy(leaf.data, first, records, starts[count], leaf.start(to) - first);
    if (leaf.boxes != null) {
      System.arraycopy(leaf.boxes, from, boxes(to - from), count, to - from);
    }
    for (int item = from; item < to; item++) {
      starts[count + 1 + item - from] = leaf.start(item + 1) + shift;
    }
    count += to - from;
    isWeighted |= leaf.size() != leaf.entries();
  }

  void add(PackedRow row, long weight) {
    if (row.box != null) {
      boxes(1)[count] = row.box;
    }
    starts[count + 1] = Packer.copy(row.data, row.at, weight, records, starts[count]);
    count++;
    isWeighted |= weight != 1;
  }

  void buildIfFull(TreeEdit edit) {
    if (count >= FULL_ROWS) {
      build(edit, null);
    }
  }

  /**
   * Spreads the rows evenly over as few leaves as can hold them.
   *
   * @param spare a leaf that nobody needs any more, which it may fill again
   */
  void build(TreeEdit edit, @Nullable Leaf spare) {
    int pieces =
        Math.max(Math.ceilDiv(count, Leaf.MAX_ROWS), Math.ceilDiv(starts[count], Leaf.MAX_BYTES));
    for (int i = 0; i < pieces; i++) {
      int from = i * count / pieces;
      int to = (i + 1) * count / pieces;
      int bytes = bytesOf(from, to);
      Leaf leaf = spare;
      if (leaf == null || pieces > 1 || bytes > leaf.data.length || 2 * bytes < leaf.data.length) {
        leaf = new Leaf(edit.epoch, new byte[bytes + (spare == null ? 0 : bytes / ROOM_SHARE)]);
      }
      edit.nodes.add(fill(leaf, from, to));
    }
    clear();
  }

  Leaf buildFrozen() {
    Leaf leaf = fill(new Leaf(RowTree.FROZEN, new byte[bytesOf(0, count)]), 0, count);
    clear();
    return leaf;
  }

  private int bytesOf(int from, int to) {
    return starts[to] - starts[from] + Leaf.END_BYTES * (to - from);
  }

  private Leaf fill(Leaf leaf, int from, int to) {
    byte[] data = leaf.data;
    int first = starts[from];
    System.arraycopy(records, first, data, 0, starts[to] - first);
    for (int item = from + 1, at = data.length; item <= to; item++) {
      at -= Leaf.END_BYTES;
      Packer.CHARS.set(data, at, (char) (starts[item] - first));
    }
    long size = isWeighted ? 0 : (long) to - from;
    long boxedBytes = 0;
    for (int item = from; (isWeighted || boxes != null) && item < to; item++) {
      int record = starts[item];
      size = isWeighted ? Math.addExact(size, Records.weight(records, record)) : size;
      boxedBytes += Records.isBoxed(records, record) ? Records.boxBytes(records, record) : 0;
    }
    if (boxedBytes != 0 || leaf.boxes != null) {
      leaf.boxes = boxedBytes == 0 ? null : Arrays.copyOfRange(boxes(0), from, to);
    }
    leaf.setTotals(size, to - from, bytesOf(from, to) + boxedBytes);
    return leaf;
  }

  /** The boxes, with room for some more. */
  private @Nullable Object[] @Nullable [] boxes(int more) {
    if (boxes == null) {
      boxes = new Object[count + more + Leaf.MAX_ROWS][];
    } else if (count + more > boxes.length) {
      boxes = Arrays.copyOf(boxes, ROOM_ROWS);
    }
    return boxes;
  }

  private void clear() {
    count = 0;
    boxes = null;
    isWeighted = false;
  }
}
