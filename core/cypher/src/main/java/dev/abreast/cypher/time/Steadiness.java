package dev.abreast.cypher.time;

import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;

/**
 * For a value that <em>ticks</em> along with the clock: for how many milliseconds an operation on
 * it is sure not to jump back. Local time goes back when daylight saving ends, a time of day wraps
 * at midnight, and a month after both the 30th and the 31st of January is the 28th of February.
 */
@SuppressWarnings("JavaLocalDateTimeGetNano") // They go with the seconds since 1970.
public final class Steadiness {
  public static final long FOR_EVER = Long.MAX_VALUE / 4;

  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long DAY_NANOS = 86_400 * SECOND_NANOS;

  private Steadiness() {}

  /** The value itself: until its offset changes, or until a time of day wraps. */
  public static long of(Object ticking) {
    return switch (ticking) {
      case DateTime time -> untilTransition(Zone.of(time), time);
      case LocalDateTime _ -> FOR_EVER;
      default -> ofCalendar(ticking);
    };
  }

  /** What is read from its calendar or its hour: until its midnight. */
  public static long ofCalendar(Object ticking) {
    return untilMultiple(ticking, DAY_NANOS);
  }

  /**
   * Its truncation: until the unit or the day ends. A later unit may give the same value again, if
   * a field is overridden.
   */
  public static long ofTruncation(Object ticking, Object unit) {
    return switch (unit.toString().toLowerCase(Locale.ROOT)) {
      case "microsecond", "millisecond" -> 1;
      case "second" -> untilMultiple(ticking, SECOND_NANOS);
      case "minute" -> untilMultiple(ticking, 60 * SECOND_NANOS);
      case "hour" -> untilMultiple(ticking, 3600 * SECOND_NANOS);
      default -> ofCalendar(ticking);
    };
  }

  /** Its sum with a duration, apart from what {@link #of} says of that sum. */
  public static long ofSum(Object ticking, IsoDuration length) {
    long millis = length.months() == 0 ? FOR_EVER : ofCalendar(ticking);
    if (ticking instanceof DateTime time && (length.months() != 0 || length.days() != 0)) {
      LocalDateTime moved = Durations.onCalendar(time.local(), length);
      long second = moved.toEpochSecond(ZoneOffset.UTC);
      millis =
          Math.min(millis, until(Zone.of(time).nextLocalEdge(second), second, moved.getNano()));
    }
    return millis;
  }

  /** The duration between it and a fixed value, in one kind of unit. */
  public static long ofDistance(Object ticking, Object fixed) {
    if (ticking instanceof DateTime time && fixed instanceof DateTime other) {
      return untilTransition(Zone.of(other), time);
    }
    TemporalParts other = TemporalParts.of(fixed);
    boolean isAsGiven =
        TemporalParts.of(ticking).date() != null && other.date() != null && other.zone() == null;
    return isAsGiven ? FOR_EVER : 1;
  }

  private static long untilMultiple(Object ticking, long nanos) {
    long ofDay = TemporalParts.of(ticking).needTime().toNanoOfDay();
    return Math.ceilDiv(nanos - ofDay % nanos, 1_000_000);
  }

  private static long untilTransition(Zone zone, DateTime time) {
    return until(
        zone.nextTransition(time.epochSecond()), time.epochSecond(), time.local().getNano());
  }

  private static long until(long endSecond, long second, int nano) {
    return endSecond == Long.MAX_VALUE || endSecond - second > FOR_EVER / 1000
        ? FOR_EVER
        : (endSecond - second) * 1000 - nano / 1_000_000;
  }
}
