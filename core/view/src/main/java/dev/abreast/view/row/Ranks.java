package dev.abreast.view.row;

import org.jspecify.annotations.Nullable;

/**
 * A value's rank is a number that never falls as the value rises. A sorted row has that of its
 * first value, so only rows of equal rank have to be opened to be compared.
 */
final class Ranks {
  /** The characters that fit in a rank, and the first that is too large for its byte. */
  private static final int RANKED_CHARS = 7;

  private static final int WIDE_CHAR = 0xFF;

  private Ranks() {}

  /** The kinds of value ascend as in Cypher: others, strings, booleans, numbers, null. */
  static long of(@Nullable Object value) {
    if (value instanceof Long integer) {
      return ofNumber(integer.doubleValue());
    }
    if (value instanceof Number number) {
      return ofNumber(number.doubleValue());
    }
    if (value instanceof String text) {
      long prefix = 0;
      int last = 0;
      for (int i = 0; i < RANKED_CHARS; i++) {
        if (last != WIDE_CHAR) {
          last = i < text.length() ? Math.min(text.charAt(i), WIDE_CHAR) : 0;
        }
        prefix = (prefix << Byte.SIZE) | last;
      }
      return Long.MIN_VALUE + 1 + prefix;
    }
    return value == null ? Long.MAX_VALUE : value instanceof Boolean ? -1 : Long.MIN_VALUE;
  }

  static long ofNumber(double number) {
    // Adding 0.0 turns -0.0 into 0.0. The shifts make the bits ascend, in the upper half of a long.
    long bits = Double.doubleToLongBits(number + 0.0);
    return (bits ^ ((bits >> 63) | Long.MIN_VALUE)) >>> 1;
  }
}
