package dev.abreast.view.row;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.CompoundType;
import java.util.Arrays;

/** Compares lists, maps and times where they are {@linkplain Packer packed}, part by part. */
final class Sequences {
  private static final CompoundType[] TYPES = CompoundType.values();

  /** A tag and a size come before the parts. */
  private static final int HEAD_BYTES = 2;

  /** The parts of a date and time begin with its type, seconds and nanoseconds, then its offset. */
  private static final int OFFSET_PART = 3;

  private Sequences() {}

  /** The ascending order of two different values with one tag, or 0 if their parts don't tell. */
  static int compare(int tag, byte[] left, int a, byte[] right, int b) {
    if (tag != Packer.LIST && tag != Packer.MAP && tag != Packer.COMPOUND) {
      return 0;
    }
    int size = Math.min(Records.size(left, a), Records.size(right, b));
    int first = a + HEAD_BYTES;
    int other = b + HEAD_BYTES;
    int parts = size;
    if (tag == Packer.MAP) {
      parts =
          Records.size(left, a) == Records.size(right, b)
                  && haveSameKeys(left, first, right, other, size)
              ? 2 * size
              : 0;
    } else if (tag == Packer.COMPOUND) {
      parts = orderedParts(left, first, right, other, size);
    }
    for (int i = 0; i < parts; i++) {
      int order = Records.compare(Order.ASCENDING, left, first, right, other);
      if (order != 0) {
        return order;
      }
      first = Records.end(left, first);
      other = Records.end(right, other);
    }
    return 0;
  }

  /** How many of their first parts put two compound values in order. */
  private static int orderedParts(byte[] left, int a, byte[] right, int b, int size) {
    if (!areSame(left, a, right, b)) {
      return 0;
    }
    return switch (TYPES[(int) Records.integer(left, a)]) {
      case DATE, LOCAL_DATE_TIME, LOCAL_TIME -> size;
      case DATE_TIME ->
          areSame(
                  left,
                  Records.endOfAll(left, a, OFFSET_PART),
                  right,
                  Records.endOfAll(right, b, OFFSET_PART))
              ? OFFSET_PART
              : 0;
      case POINT, TIME, DURATION -> 0;
    };
  }

  private static boolean haveSameKeys(byte[] left, int a, byte[] right, int b, int size) {
    for (int i = 0, key = a, other = b; i < size; i++) {
      if (!areSame(left, key, right, other)) {
        return false;
      }
      key = Records.endOfAll(left, key, 2);
      other = Records.endOfAll(right, other, 2);
    }
    return true;
  }

  private static boolean areSame(byte[] left, int a, byte[] right, int b) {
    return Arrays.equals(left, a, Records.end(left, a), right, b, Records.end(right, b));
  }
}
