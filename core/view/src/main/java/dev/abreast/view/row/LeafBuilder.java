package dev.abreast.view.row;

import dev.abreast.view.eval.Sizes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers rows in order, and cuts them into leaves. Each thread reuses one. */
final class LeafBuilder {
  /** Past this many rows it is emptied, so that it stays small however many pass through. */
  private static final int FULL_ROWS = 4 * Leaf.MAX_ROWS;

  private static final int LINE_BYTES = 64;
  private static final int ROOM_ROWS = FULL_ROWS + 2 * Leaf.MAX_ROWS;
  private static final ThreadLocal<LeafBuilder> OWN = ThreadLocal.withInitial(LeafBuilder::new);

  private final byte[] records = new byte[ROOM_ROWS * Packer.MAX_BYTES];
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

  void add(Row row, long weight) {
    Packer packer = Packer.of(row.values(), weight, Packer.MAX_BYTES);
    if (packer.isBoxed()) {
      boxes(1)[count] = row.values();
      packer.integer(row.rank);
      packer.integer(Sizes.ofRow(row.values()));
    }
    System.arraycopy(packer.bytes, 0, records, starts[count], packer.length);
    starts[count + 1] = starts[count] + packer.length;
    count++;
    isWeighted |= weight != 1;
  }

  void buildIfFull(List<RowTree> leaves) {
    if (count >= FULL_ROWS) {
      build(leaves);
    }
  }

  /** Spreads the rows evenly over as few leaves as can hold them. */
  void build(List<RowTree> leaves) {
    int pieces =
        Math.max(Math.ceilDiv(count, Leaf.MAX_ROWS), Math.ceilDiv(starts[count], Leaf.MAX_BYTES));
    for (int i = 0; i < pieces; i++) {
      leaves.add(leaf(i * count / pieces, (i + 1) * count / pieces));
    }
    clear();
  }

  Leaf buildOne() {
    Leaf leaf = leaf(0, count);
    clear();
    return leaf;
  }

  private Leaf leaf(int from, int to) {
    int first = starts[from];
    int at = starts[to] - first;
    byte[] data = new byte[at + Leaf.END_BYTES * (to - from)];
    System.arraycopy(records, first, data, 0, at);
    for (int item = from; item < to; item++) {
      int end = starts[item + 1] - first;
      data[at++] = (byte) end;
      data[at++] = (byte) (end >> Byte.SIZE);
    }
    if (!isWeighted && boxes == null) {
      return new Leaf(data, null, 0, to - from, to - from);
    }
    long size = 0;
    long boxedBytes = 0;
    for (int item = from; item < to; item++) {
      int record = starts[item];
      size = Math.addExact(size, Records.weight(records, record));
      boxedBytes += Records.isBoxed(records, record) ? Records.boxBytes(records, record) : 0;
    }
    var own = boxedBytes == 0 ? null : Arrays.copyOfRange(boxes(0), from, to);
    return new Leaf(data, own, boxedBytes, size, to - from);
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
