package dev.abreast.view.rowview;

import dev.abreast.graph.memory.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Rows as {@link RowCodec} writes them, each with a tag that tells what gave it. It is immutable.
 */
public final class RowList {
  static final RowList EMPTY = new RowList(new int[0], new byte[0]);

  private static final int OWN_BYTES = 56;

  final byte[] data;

  /** For each row, its tag and its end. */
  private final int[] index;

  private RowList(int[] index, byte[] data) {
    this.index = index;
    this.data = data;
  }

  public int size() {
    return index.length / 2;
  }

  /** About the heap that it takes. */
  public long bytes() {
    return OWN_BYTES + (long) Integer.BYTES * index.length + data.length;
  }

  int tag(int row) {
    return index[2 * row];
  }

  int start(int row) {
    return row == 0 ? 0 : index[2 * row - 1];
  }

  int end(int row) {
    return index[2 * row + 1];
  }

  boolean hasBytesOf(int row, RowList other, int otherRow) {
    return Arrays.equals(
        data, start(row), end(row), other.data, other.start(otherRow), other.end(otherRow));
  }

  boolean isSameAs(RowList other) {
    return Arrays.equals(index, other.index) && Arrays.equals(data, other.data);
  }

  /** The positions of the rows whose tags are among some, which ascend. */
  IntArrayList find(IntArrayList tags) {
    var found = new IntArrayList(Math.min(size(), tags.size()));
    for (int row = 0; row < size(); row++) {
      if (Arrays.binarySearch(tags.elements(), 0, tags.size(), tag(row)) >= 0) {
        found.add(row);
      }
    }
    return found;
  }

  /** Whether the rows at these positions are those of another list, in some order. */
  boolean holdsAt(IntArrayList rows, RowList other, int[] order) {
    boolean isSame = rows.size() == order.length;
    for (int i = 0; isSame && i < order.length; i++) {
      int row = rows.getInt(i);
      isSame = tag(row) == other.tag(order[i]) && hasBytesOf(row, other, order[i]);
    }
    return isSame;
  }

  /**
   * A copy without some rows, and with those of another list.
   *
   * @param gone ascending positions
   * @param order the other's rows, in the order in which they are to come
   * @param places for each of those, the position here before which it goes. They ascend
   */
  RowList edit(IntArrayList gone, RowList other, int[] order, int[] places) {
    int length = data.length + other.data.length;
    for (int i = 0; i < gone.size(); i++) {
      length -= end(gone.getInt(i)) - start(gone.getInt(i));
    }
    var next = new RowList(new int[2 * (size() - gone.size() + order.length)], new byte[length]);
    int count = 0;
    int row = 0;
    for (int removed = 0, added = 0; removed < gone.size() || added < order.length; ) {
      boolean adds =
          added < order.length && (removed == gone.size() || places[added] <= gone.getInt(removed));
      int stop = adds ? places[added] : gone.getInt(removed);
      count = next.fill(count, this, row, stop);
      if (adds) {
        count = next.fill(count, other, order[added], order[added] + 1);
        added++;
      } else {
        removed++;
      }
      row = adds ? stop : stop + 1;
    }
    next.fill(count, this, row, size());
    return next;
  }

  /** The rows from one position up to but not including another. */
  RowList range(int from, int to) {
    if (from == 0 && to == size()) {
      return this;
    }
    var part = new RowList(new int[2 * (to - from)], new byte[start(to) - start(from)]);
    part.fill(0, this, from, to);
    return part;
  }

  /** While it is being made: copies some rows after its first {@code count}, and counts on. */
  private int fill(int count, RowList source, int from, int to) {
    int first = source.start(from);
    int shift = start(count) - first;
    System.arraycopy(source.data, first, data, first + shift, source.start(to) - first);
    for (int i = 0; i < to - from; i++) {
      index[2 * (count + i)] = source.tag(from + i);
      index[2 * (count + i) + 1] = source.end(from + i) + shift;
    }
    return count + to - from;
  }

  /** Takes rows one after another. */
  static final class Builder {
    final Bytes bytes = new Bytes(1024);
    private final IntArrayList index = new IntArrayList();

    void clear() {
      bytes.release();
      bytes.clear();
      index.clear();
    }

    int size() {
      return index.size() / 2;
    }

    /** Ends the row whose values have been written to {@link #bytes}. */
    void endRow(int tag) {
      index.add(tag);
      index.add(bytes.length);
    }

    /** The rows so far, which it then forgets. */
    RowList take() {
      RowList all = index.isEmpty() ? EMPTY : new RowList(index.toIntArray(), bytes.toArray());
      clear();
      return all;
    }
  }
}
