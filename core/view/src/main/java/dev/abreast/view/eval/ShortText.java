package dev.abreast.view.eval;

import dev.abreast.model.Ranks;
import java.nio.charset.StandardCharsets;

/**
 * A string of up to eight ASCII characters other than NUL, as a long. The first character is the
 * highest byte, so such longs are never negative, and they sort as their strings do.
 */
public final class ShortText {
  /** In place of the bits of a string that has none. */
  public static final long NONE = -1;

  private static final int ASCII = 128;

  private static final long FIRST_RANK = Ranks.of("");

  private ShortText() {}

  /** The string's bits, or {@link #NONE}. */
  public static long of(String text) {
    int length = text.length();
    if (length > Long.BYTES) {
      return NONE;
    }
    long bits = 0;
    for (int i = 0; i < length; i++) {
      char next = text.charAt(i);
      if (next == 0 || next >= ASCII) {
        return NONE;
      }
      bits |= (long) next << shiftOf(i);
    }
    return bits;
  }

  /** The same for a string in UTF-8 or Latin-1. */
  public static long of(byte[] bytes, int from, int to) {
    if (to - from > Long.BYTES) {
      return NONE;
    }
    long bits = 0;
    for (int at = from; at < to; at++) {
      if (bytes[at] <= 0) {
        return NONE;
      }
      bits |= (long) bytes[at] << shiftOf(at - from);
    }
    return bits;
  }

  public static int length(long bits) {
    return Long.BYTES - Long.numberOfTrailingZeros(bits) / Byte.SIZE;
  }

  /** As {@link Ranks#of}, for any string that starts with these eight characters too. */
  public static long rank(long bits) {
    return FIRST_RANK + (bits >>> Byte.SIZE);
  }

  public static String toString(long bits) {
    byte[] chars = new byte[length(bits)];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = (byte) (bits >>> shiftOf(i));
    }
    return new String(chars, StandardCharsets.ISO_8859_1);
  }

  private static int shiftOf(int index) {
    return Long.SIZE - Byte.SIZE * (index + 1);
  }
}
