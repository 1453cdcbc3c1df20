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
 * <p>Numbers take the upper half of a long, and at most four neighbouring floats or integers share
 * a rank. Each kind of temporal value, and then strings, has a <em>band</em> of 2^60 ranks in the
 * lower half. There a date counts days, and the others microseconds, which tells them apart for
 * 18,000 years either side of 1970.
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

  private static final long ZERO = 1L << 62;
  private static final int DROPPED_BITS = 2;

  /** From here up to 2^63, floats are too sparse for the integers, which get ranks of their own. */
  private static final long LARGE = 1L << 53;

  private static final long FIRST_LARGE = Double.doubleToLongBits((double) LARGE) >>> DROPPED_BITS;
  private static final long LARGE_RANKS = 1L << 61;

  private Ranks() {}

  /** Maps, vertices, edges, lists and paths all have the least rank, and points the next. */
  public static long of(@Nullable Object value) {
    if (value instanceof Long integer) {
      return ofInteger(integer);
    }
    if (value instanceof Number number) {
      return ofNumber(number.doubleValue());
    }
    if (value instanceof String text) {
      return inBand(STRINGS, TextRanks.bytesFrom(text, 0, 0));
    }
    return value == null ? Long.MAX_VALUE : value instanceof Boolean ? -1 : ofOther(value);
  }

  /** Where the band of a rank starts, or the numbers do. */
  public static long firstOfKind(long rank) {
    return rank < 0 ? rank & -BAND : 0;
  }

  /** Where they end. */
  public static long lastOfKind(long rank) {
    return rank < 0 ? rank | (BAND - 1) : NULL - 1;
  }

  public static boolean isOfString(long rank) {
    return rank >>> 60 == inBand(STRINGS, 0) >>> 60;
  }

  /** About the number that has this rank, or NaN if none has. */
  public static double numberAt(long rank) {
    if (rank < 0) {
      return Double.NaN;
    }
    long size = Math.abs(rank - ZERO);
    boolean isLarge = size >= FIRST_LARGE && size <= ofLarge(Long.MAX_VALUE);
    double magnitude =
        isLarge
            ? (double) (LARGE + ((size - FIRST_LARGE) << DROPPED_BITS))
            : Double.longBitsToDouble(
                (size < FIRST_LARGE ? size : size - LARGE_RANKS) << DROPPED_BITS);
    return rank < ZERO ? -magnitude : magnitude;
  }

  public static long ofInteger(long integer) {
    long size = integer == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(integer);
    return size < LARGE ? ofNumber((double) integer) : ZERO + Long.signum(integer) * ofLarge(size);
  }

  public static long ofNumber(double number) {
    double magnitude = Math.abs(number);
    long size = Double.doubleToLongBits(magnitude) >>> DROPPED_BITS;
    if (size >= FIRST_LARGE) {
      size = magnitude <= 0x1p63 ? ofLarge((long) magnitude) : size + LARGE_RANKS;
    }
    return number < 0 ? ZERO - size : ZERO + size;
  }

  private static long ofLarge(long magnitude) {
    return FIRST_LARGE + ((magnitude - LARGE) >>> DROPPED_BITS);
  }

  @SuppressWarnings("IfChainToSwitch") // The clients' Java has no switch on types.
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
    return value instanceof Point ? Long.MIN_VALUE + 1 : Long.MIN_VALUE;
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
