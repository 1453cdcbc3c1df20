package dev.abreast.view.row;

import dev.abreast.graph.memory.Scale;
import dev.abreast.view.eval.Registers;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Changes that wait to be sorted into a {@link SortedBag}, as {@linkplain Packer records}. */
public final class RowBuffer {
  // The facts of one row.
  private static final int START = 0;
  private static final int WEIGHT = 1;
  private static final int RANK = 2;
  private static final int FACTS = 3;

  /** What a row takes besides its record, with room to grow and to be sorted. */
  private static final int ROW_BYTES = 44;

  /** What the buffer itself takes while it has few rows. */
  private static final int OWN_BYTES = 160;

  private static final int FEW_ROWS = Scale.of(15, 2);
  private static final int RANKED_KEYS = 4;
  private static final int FEW_BYTES = 16 << 10;
  private static final int[] NO_ROWS = {};

  private byte[] data = new byte[32];
  private long[] facts = new long[2 * FACTS];
  private @Nullable Object @Nullable [] @Nullable [] boxes;
  private int count;
  private int length;
  private long boxedBytes;

  /** Once it is sorted: the row that stands for each change. */
  private int[] changes = NO_ROWS;

  public int size() {
    return count;
  }

  /** An estimate of the heap that it takes. */
  public long bytes() {
    return count == 0 ? 0 : OWN_BYTES + (long) ROW_BYTES * count + length + boxedBytes;
  }

  /** Whether its arrays are small enough to be kept for another use. */
  public boolean isSmall() {
    return data.length + (long) Long.BYTES * facts.length <= FEW_BYTES;
  }

  /** Adds the row in these slots. */
  public void add(Registers row, int[] slots, long weight) {
    Packer packer = Packer.of(row, slots);
    if (Math.addExact(length, packer.length) > data.length) {
      data = Arrays.copyOf(data, Math.addExact(length + packer.length, length / 2));
    }
    if (count * FACTS == facts.length) {
      facts = Arrays.copyOf(facts, Math.multiplyExact(count + 2 + count / 2, FACTS));
    }
    System.arraycopy(packer.bytes, 0, data, length, packer.length);
    facts[count * FACTS + START] = length;
    facts[count * FACTS + WEIGHT] = weight;
    facts[count * FACTS + RANK] = slots.length == 0 ? 0 : row.rank(slots[0]);
    if (packer.isBoxed()) {
      box(row, slots);
    }
    length += packer.length;
    count++;
  }

  public void clear() {
    count = 0;
    length = 0;
    boxes = null;
    boxedBytes = 0;
  }

  /** Leaves one change for each run of rows that tie, in order, and returns how many. */
  int sort(RowOrder order) {
    changes = changes.length < count ? new int[count] : changes;
    for (int row = 0; row < count; row++) {
      changes[row] = row;
    }
    var sorter = new Sorter(order);
    sorter.sort(0, count, 0);
    int kept = 0;
    for (int start = 0, end; start < count; start = end) {
      end = start + 1;
      while (end < count && sorter.compare(changes[start], changes[end]) == 0) {
        end++;
      }
      int row = end == start + 1 ? changes[start] : sorter.consolidate(start, end);
      if (row >= 0) {
        changes[kept++] = row;
      }
    }
    return kept;
  }

  /** Points at one of the sorted changes. */
  PackedRow change(int index, PackedRow target) {
    return point(changes[index], target).weigh(facts[changes[index] * FACTS + WEIGHT]);
  }

  long rankOfChange(int index) {
    return facts[changes[index] * FACTS + RANK];
  }

  private PackedRow point(int row, PackedRow target) {
    @Nullable Object[] box = boxes == null || row >= boxes.length ? null : boxes[row];
    return target.point(data, (int) facts[row * FACTS + START], box);
  }

  private void box(Registers row, int[] slots) {
    if (boxes == null || count >= boxes.length) {
      int room = count + 2 + count / 2;
      boxes = boxes == null ? new Object[room][] : Arrays.copyOf(boxes, room);
    }
    boxes[count] = row.values(slots);
    boxedBytes += Records.boxBytes(data, length);
  }

  private final class Sorter implements IntComparator {
    private final RowOrder order;
    private final PackedRow left = new PackedRow();
    private final PackedRow right = new PackedRow();

    Sorter(RowOrder order) {
      this.order = order;
    }

    @Override
    public int compare(int a, int b) {
      int byRank = order.compareRanks(facts[a * FACTS + RANK], facts[b * FACTS + RANK]);
      return byRank != 0 ? byRank : order.compare(point(a, left), point(b, right));
    }

    /**
     * Sorts a range whose rows are the same in all keys before one. Many rows are sorted by that
     * key's ranks, and each run of one value by the next key, so that few are compared whole.
     */
    void sort(int from, int to, int key) {
      if (to - from <= FEW_ROWS || key == Math.min(order.keys(), RANKED_KEYS)) {
        sortWhole(from, to);
        return;
      }
      long[] places = new long[to - from];
      long[] rows = new long[to - from];
      for (int i = 0; i < rows.length; i++) {
        rows[i] = changes[from + i];
        places[i] = order.place(key, point(changes[from + i], left));
      }
      LongArrays.radixSort(places, rows);
      for (int i = 0; i < rows.length; i++) {
        changes[from + i] = (int) rows[i];
      }
      int position = order.position(key);
      for (int start = 0, end; start < rows.length; start = end) {
        boolean isOneValue = true;
        point((int) rows[start], left);
        for (end = start + 1; end < rows.length && places[end] == places[start]; end++) {
          isOneValue =
              isOneValue && left.hasValueOf(position, point((int) rows[end], right), position);
        }
        if (end > start + 1) {
          sort(
              from + start, from + end, isOneValue ? key + 1 : Math.min(order.keys(), RANKED_KEYS));
        }
      }
    }

    /** Past a few rows, the library would copy all that lies before the range too. */
    private void sortWhole(int from, int to) {
      if (to - from <= FEW_ROWS) {
        IntArrays.mergeSort(changes, from, to, this);
      } else {
        int[] range = Arrays.copyOfRange(changes, from, to);
        IntArrays.mergeSort(range, this);
        System.arraycopy(range, 0, changes, from, range.length);
      }
    }

    /**
     * Gives one row of a run the weight of all, and returns it, or -1 if they cancel out. Rows can
     * tie and yet differ, as a vertex does from itself with other properties. Then the change
     * carries the values that came in, and is kept even if its weight is 0.
     */
    int consolidate(int start, int end) {
      long total = 0;
      int incoming = -1;
      for (int i = start; i < end; i++) {
        long net = takeWeight(changes[i]);
        for (int j = net == 0 ? end : i + 1; j < end; j++) {
          if (facts[changes[j] * FACTS + WEIGHT] != 0
              && point(changes[i], left).hasValuesOf(point(changes[j], right))) {
            net = Math.addExact(net, takeWeight(changes[j]));
          }
        }
        total = Math.addExact(total, net);
        incoming = incoming < 0 && net > 0 ? changes[i] : incoming;
      }
      int row = incoming >= 0 ? incoming : changes[start];
      facts[row * FACTS + WEIGHT] = total;
      return incoming >= 0 || total != 0 ? row : -1;
    }

    private long takeWeight(int row) {
      long weight = facts[row * FACTS + WEIGHT];
      facts[row * FACTS + WEIGHT] = 0;
      return weight;
    }
  }
}
