package dev.abreast.graph;

import org.jspecify.annotations.Nullable;

/**
 * How a range index files numbers. Each has a <em>place</em>, an int that never falls as the number
 * rises. Numbers that agree in their first 24 bits share one, so a reader checks what it finds.
 */
public final class Ranges {
  /** The place of anything but a number, and of NaN. */
  public static final int NOWHERE = -1;

  public static final int LAST = Integer.MAX_VALUE;

  // A place is a sign, six bits of exponent and 24 of fraction. All magnitudes under 2^-16 share
  // one, as do those over 2^48.
  private static final int DROPPED_BITS = 28;
  private static final long LEAST_MAGNITUDE = Double.doubleToLongBits(0x1p-16) >>> DROPPED_BITS;
  private static final int ZERO = 1 << 30;

  private Ranges() {}

  public static int place(@Nullable Object value) {
    if (!(value instanceof Number number) || Double.isNaN(number.doubleValue())) {
      return NOWHERE;
    }
    double real = number.doubleValue();
    long bits = Double.doubleToLongBits(Math.abs(real)) >>> DROPPED_BITS;
    int magnitude = Math.clamp(bits - LEAST_MAGNITUDE, 0, ZERO - 1);
    return real < 0 ? ZERO - magnitude : ZERO + magnitude;
  }
}
