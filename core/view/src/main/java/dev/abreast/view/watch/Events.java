package dev.abreast.view.watch;

import java.util.Arrays;

/** A list of events, packed into longs. */
public final class Events {
  /** The flags: that the element was not under the key before the event, or is not after it. */
  static final int ARRIVES = 1;

  static final int LEAVES = 2;

  /** The flag that the graph has to be asked. */
  static final int COMES_OR_GOES = 4;

  /** The longs that one event takes. */
  public static final int STRIDE = 6;

  private static final int MASK = 1;
  private static final int DETAIL = 2;
  private static final int VERTEX = 3;
  private static final int BEFORE = 4;
  private static final int AFTER = 5;

  private long[] data;
  private int size;

  public Events(int capacity) {
    data = new long[capacity * STRIDE];
  }

  /** A list of the same events, to which none may be added. */
  public Events copy() {
    var copy = new Events(size);
    System.arraycopy(data, 0, copy.data, 0, size * STRIDE);
    copy.size = size;
    return copy;
  }

  public int size() {
    return size;
  }

  public long key(int event) {
    return data[event * STRIDE];
  }

  public long mask(int event) {
    return data[event * STRIDE + MASK];
  }

  /** The vertex or the edge, as {@link Keys} says. */
  public long detail(int event) {
    return data[event * STRIDE + DETAIL];
  }

  /** The last revision that is known to be without the change. */
  public long before(int event) {
    return data[event * STRIDE + BEFORE];
  }

  /** The first that is known to have it. Unless commits were merged, that is the next. */
  public long after(int event) {
    return data[event * STRIDE + AFTER];
  }

  /** Overwrites the event at a position within the capacity. */
  public void copy(int position, Events source, int event) {
    System.arraycopy(source.data, event * STRIDE, data, position * STRIDE, STRIDE);
  }

  int vertex(int event) {
    return (int) data[event * STRIDE + VERTEX];
  }

  int flags(int event) {
    return (int) (data[event * STRIDE + VERTEX] >>> Integer.SIZE);
  }

  void add(long key, long mask, long detail, int vertex, int flags, long before, long after) {
    int at = size++ * STRIDE;
    if (at == data.length) {
      data = Arrays.copyOf(data, 2 * at);
    }
    data[at] = key;
    data[at + MASK] = mask;
    data[at + DETAIL] = detail;
    data[at + VERTEX] = ((long) flags << Integer.SIZE) | vertex;
    data[at + BEFORE] = before;
    data[at + AFTER] = after;
  }

  void clear() {
    size = 0;
  }
}
