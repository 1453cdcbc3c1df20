package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.eval.Sizes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A row or none for each number from 0, as {@linkplain Packer records} of one width in one array. A
 * change writes in place, and leaves the collector nothing to do.
 */
public abstract class RowColumn {
  /** One long row widens every record, so this is less than a packer can take. */
  static final int MAX_BYTES = 64;

  private static final byte[] NO_DATA = {};

  private byte[] data = NO_DATA;
  private @Nullable Object @Nullable [] @Nullable [] boxes;
  private int width = 1;
  private int capacity;
  private int rows;
  private long growth;
  private long reportedRounding;

  RowColumn() {}

  /**
   * By how much the estimate of its heap has changed since the last call. The estimate depends only
   * on the rows that are here.
   */
  public final long takeGrowth() {
    long bytes = growth;
    growth = 0;
    return bytes;
  }

  /**
   * By how much the collector's rounding of its large arrays has changed since the last call. With
   * no rows there is none, so that it can then be dropped.
   */
  public final long takeRoundingGrowth() {
    long before = reportedRounding;
    reportedRounding = roundingBytes();
    return reportedRounding - before;
  }

  long roundingBytes() {
    return rows == 0 ? 0 : roundingOf(data.length);
  }

  static long roundingOf(long arrayBytes) {
    return Sizes.ofBytes(arrayBytes) - arrayBytes;
  }

  final void grow(long bytes) {
    growth += bytes;
  }

  final int capacity() {
    return capacity;
  }

  final boolean has(int number) {
    return number < capacity && data[number * width] != Packer.NO_ROW;
  }

  /** Whether the row at a number is the one that was packed from these values, weight and all. */
  final boolean matches(int number, Packer packed, @Nullable Object[] values) {
    int at = number * width;
    return packed.length <= width
        && Arrays.equals(data, at, at + packed.length, packed.bytes, 0, packed.length)
        && (!packed.isBoxed() || Arrays.equals(requireNonNull(boxes)[number], values));
  }

  final @Nullable Object[] valuesAt(int number) {
    int at = number * width;
    return Records.isBoxed(data, at)
        ? requireNonNull(requireNonNull(boxes)[number])
        : Records.values(data, at);
  }

  final Packer recordAt(int number) {
    return Packer.copyOf(data, number * width, width);
  }

  final long weightAt(int number) {
    return Records.weight(data, number * width);
  }

  /** Puts a row where there is none. */
  final void put(int number, Packer packed, @Nullable Object[] values) {
    if (number >= capacity || packed.length > width) {
      int wanted = number < capacity ? capacity : number + 1 + Math.min(2 * number, 6 + number / 2);
      resize(wanted, Math.max(width, packed.length));
    }
    System.arraycopy(packed.bytes, 0, data, number * width, packed.length);
    if (packed.isBoxed()) {
      boxes = boxes == null ? new Object[capacity][] : boxes;
      boxes[number] = values;
    }
    growth += bytesAt(number);
    rows++;
  }

  /** Removes a row that is there. */
  final void erase(int number) {
    growth -= bytesAt(number);
    rows--;
    Arrays.fill(data, number * width, (number + 1) * width, (byte) Packer.NO_ROW);
    if (boxes != null) {
      boxes[number] = null;
    }
  }

  /** A record's length, without the zeros that it ends in, or else what its box takes. */
  private long bytesAt(int number) {
    int at = number * width;
    if (Records.isBoxed(data, at)) {
      return Sizes.ofRow(valuesAt(number));
    }
    int length = width;
    while (data[at + length - 1] == 0) {
      length--;
    }
    return 2L * length;
  }

  private void resize(int newCapacity, int newWidth) {
    byte[] old = data;
    int bytes = Math.multiplyExact(newCapacity, newWidth);
    data = newWidth == width ? Arrays.copyOf(old, bytes) : new byte[bytes];
    for (int number = 0; newWidth != width && number < capacity; number++) {
      System.arraycopy(old, number * width, data, number * newWidth, width);
    }
    if (boxes != null && newCapacity != capacity) {
      boxes = Arrays.copyOf(boxes, newCapacity);
    }
    capacity = newCapacity;
    width = newWidth;
  }
}
