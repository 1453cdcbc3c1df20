package dev.abreast.model;

import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A value's rank is a number that never falls as the value rises in Cypher's order. So values of
 * different ranks need not be compared, and a range of values lies within the ranks of its ends.
 * Ranks are never stored.
 *
 * <p>Numbers take the upper half of a long. Each kind of temporal value, and then strings, has a
 * <em>band</em> of 2^60 ranks in the lower half. There a date counts days, and the others
 * microseconds, which tells them apart for 18,000 years either side of 1970.
 */
@SuppressWarnings({
  "JavaLocalDateTimeGetNano",
  "JavaLocalTimeGetNano"
}) // They go with the seconds since 1970.
public final class Ranks {
  /** The rank of null, which sorts last. */
  public static final long NULL = Long.MAX_VALUE;

  private static final long BAND = 1L << 60;
  private static final int STRINGS = 6;
  private static final long MICROS = 1_000_000;
  private static final long MOST_SECONDS = BAND / 2 / MICROS - 2;

  private Ranks() {}

  /** Maps, vertices, edges, lists, paths and points all have the least rank. */
  public static long of(@Nullable Object value) {
    if (value instanceof Long integer) {
      return ofNumber(integer.doubleValue());
    }
    if (value instanceof Number number) {
      return ofNumber(number.doubleValue());
    }
    if (value instanceof String text) {
      return inBand(STRINGS, TextRanks.bytesFrom(text, 0, 0));
    }
    return value == null ? Long.MAX_VALUE : value instanceof Boolean ? -1 : ofOther(value);
  }

  public static boolean isOfString(long rank) {
    return rank >>> 60 == inBand(STRINGS, 0) >>> 60;
  }

  /** About the number that has this rank, or NaN if none has. */
  public static double numberAt(long rank) {
    long bits = rank << 1;
    return rank < 0
        ? Double.NaN
        : Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
  }

  public static long ofNumber(double number) {
    // Adding 0.0 turns -0.0 into 0.0. The shifts make the bits ascend, in the upper half of a long.
    long bits = Double.doubleToLongBits(number + 0.0);
    return (bits ^ ((bits >> 63) | Long.MIN_VALUE)) >>> 1;
  }

  private static long ofOther(Object value) {
    if (value instanceof DateTime time) {
      return inBand(0, micros(time.epochSecond(), time.local().getNano()));
    } else if (value instanceof LocalDateTime time) {
      return inBand(1, micros(time.toEpochSecond(ZoneOffset.UTC), time.getNano()));
    } else if (value instanceof LocalDate date) {
      return inBand(2, date.toEpochDay());
    } else if (value instanceof OffsetTime time) {
      return inBand(3, micros(time.toEpochSecond(LocalDate.EPOCH), time.getNano()));
    } else if (value instanceof LocalTime time) {
      return inBand(4, micros(time.toSecondOfDay(), time.getNano()));
    } else if (value instanceof IsoDuration length) {
      return inBand(
          5,
          micros(
              (long) length.meanSeconds().setScale(0, RoundingMode.FLOOR).doubleValue(),
              length.nanos()));
    }
    return Long.MIN_VALUE;
  }

  private static long micros(long seconds, int nanos) {
    return seconds > MOST_SECONDS || seconds < -MOST_SECONDS
        ? Long.signum(seconds) * (MOST_SECONDS + 1) * MICROS
        : seconds * MICROS + nanos / 1000;
  }

  private static long inBand(int band, long fromMiddle) {
    return Long.MIN_VALUE + band * BAND + BAND / 2 + fromMiddle;
  }
}
