package dev.abreast.graph;

import dev.abreast.graph.tree.Node;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How a range index files numbers. Each has a <em>place</em>, an int that never falls as the number
 * rises. Numbers that agree in their first 24 bits share one, so a reader checks what it finds.
 *
 * <p>Places are grouped into runs of 1, 16, 256 and so on, each with a {@linkplain Keys key}. Any
 * range is made of at most 210 runs, and a value that moves touches only those it leaves or enters.
 */
public final class Ranges {
  /** The place of anything but a number, and of NaN. */
  public static final int NOWHERE = -1;

  public static final int LAST = Integer.MAX_VALUE;

  private static final int RUN_BITS = 4;
  private static final int MOST_SHIFT = 28;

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

  /**
   * Gives the keys of which one is touched, as {@link Keys#EXISTENCE}, when a vertex enters or
   * leaves the places from {@code first} up to and with {@code last}. The detail is the vertex.
   * They are reported after any revision whose snapshot {@linkplain Snapshot#hasRangeIndex has the
   * index}.
   */
  public static void keys(Name label, Name property, int first, int last, LongConsumer keys) {
    for (long place = first; place <= last; ) {
      int shift = 0;
      while (shift < MOST_SHIFT && holdsRun(place, shift + RUN_BITS, last)) {
        shift += RUN_BITS;
      }
      keys.accept(key(label, property, (int) place, shift));
      place += 1L << shift;
    }
  }

  /** Gives the keys of the runs that hold {@code place} but not {@code other}. */
  public static void keysApart(Name label, Name property, int place, int other, LongConsumer keys) {
    for (int shift = 0; shift <= MOST_SHIFT && place != NOWHERE; shift += RUN_BITS) {
      if (place >> shift != other >> shift) {
        keys.accept(key(label, property, place, shift));
      }
    }
  }

  private static boolean holdsRun(long place, int shift, int last) {
    long length = 1L << shift;
    return place % length == 0 && place + length - 1 <= last;
  }

  private static long key(Name label, Name property, int place, int shift) {
    return Keys.run(label, property, Node.key(shift, place >> shift));
  }
}
