package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A long list that keeps a copy of its stored bytes, and decodes an element when asked. As objects
 * its elements would take about ten times the heap, before any limit had seen them.
 */
final class PackedList extends AbstractList<Object> implements RandomAccess {
  private static final int LEAST_BYTES = Scale.of(256 << 10, 4);

  /** A longer element would make each look at it slow. */
  private static final int MOST_ELEMENT_BYTES = 128;

  private final byte[] stored;
  private final int[] starts;

  private PackedList(byte[] stored, int count) {
    this.stored = stored;
    starts = new int[count];
    Bytes in = new Bytes(0).wrap(stored);
    for (int i = 0; i < count; i++) {
      starts[i] = in.at;
      Values.skip(in.readByte(), in);
    }
  }

  /** Reads the elements up to {@code end}. If they don't suit, it reads none and returns null. */
  static @Nullable PackedList read(Bytes in, int end) {
    int start = in.at;
    if (end - start < LEAST_BYTES) {
      return null;
    }
    int count = 0;
    for (; in.at < end; count++) {
      int from = in.at;
      Values.skip(in.readByte(), in);
      if (in.at - from > MOST_ELEMENT_BYTES) {
        in.seek(start);
        return null;
      }
    }
    return new PackedList(Arrays.copyOfRange(in.data, start, end), count);
  }

  @Override
  public Object get(int index) {
    Bytes in = new Bytes(0).wrap(stored).seek(starts[index]);
    return Values.read(in.readByte(), in);
  }

  @Override
  public int size() {
    return starts.length;
  }
}
