package dev.abreast.cypher.time;

import dev.abreast.model.CompoundType;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;

/** Makes durations, and computes with them. */
@SuppressWarnings("JavaLocalDateTimeGetNano") // They go with the seconds since 1970.
public final class Durations {
  private static final long DAY_SECONDS = 86_400;

  /** The units in which to measure from one time to another. */
  public enum Units {
    /** Whole months, then whole days, then the seconds that are left. */
    ALL,
    MONTHS,
    DAYS,
    SECONDS
  }

  private Durations() {}

  /** Cypher's {@code duration(source)}, of a text, a map or a duration. */
  public static IsoDuration make(Object source) {
    if (!(source instanceof Map<?, ?> map)) {
      return source instanceof String text ? IsoDuration.parse(text) : (IsoDuration) source;
    }
    Fields fields = new Fields(map);
    BigDecimal months =
        amount(fields, "years", 12)
            .add(amount(fields, "quarters", 3))
            .add(amount(fields, "months", 1));
    BigDecimal days = amount(fields, "weeks", 7).add(amount(fields, "days", 1));
    BigDecimal seconds =
        amount(fields, "hours", 3600)
            .add(amount(fields, "minutes", 60))
            .add(amount(fields, "seconds", 1))
            .add(amount(fields, "milliseconds", 1).movePointLeft(3))
            .add(amount(fields, "microseconds", 1).movePointLeft(6))
            .add(amount(fields, "nanoseconds", 1).movePointLeft(9));
    fields.finish();
    return IsoDuration.of(months, days, seconds, BigDecimal.ONE);
  }

  public static IsoDuration negated(IsoDuration length) {
    return new IsoDuration(
        Math.negateExact(length.months()),
        Math.negateExact(length.days()),
        length.nanos() == 0 ? Math.negateExact(length.seconds()) : -1 - length.seconds(),
        length.nanos() == 0 ? 0 : 1_000_000_000 - length.nanos());
  }

  /** The duration times one number, over another. */
  public static IsoDuration scaled(IsoDuration length, Number factor, Number divisor) {
    BigDecimal times = exact(factor);
    return IsoDuration.of(
        times.multiply(BigDecimal.valueOf(length.months())),
        times.multiply(BigDecimal.valueOf(length.days())),
        times.multiply(length.exactSeconds()),
        exact(divisor));
  }

  /**
   * Adds to a date, a time or a duration. Months and days move along the calendar and keep the time
   * of day, even past a change of offset. Seconds move along the time line.
   */
  public static Object plus(Object value, IsoDuration length) {
    return switch (value) {
      case DateTime time -> {
        DateTime moved = onCalendar(time, length);
        int nanos = moved.local().getNano() + length.nanos();
        long seconds = Math.addExact(moved.epochSecond() + nanos / 1_000_000_000, length.seconds());
        yield Zone.of(time).at(seconds, nanos % 1_000_000_000);
      }
      case LocalDateTime time ->
          onCalendar(time, length).plusSeconds(length.seconds()).plusNanos(length.nanos());
      case LocalDate date ->
          date.plusMonths(length.months())
              .plusDays(length.days())
              .plusDays(wholeSeconds(length) / DAY_SECONDS);
      case OffsetTime time -> time.plusSeconds(length.seconds()).plusNanos(length.nanos());
      case LocalTime time -> time.plusSeconds(length.seconds()).plusNanos(length.nanos());
      default -> {
        IsoDuration other = (IsoDuration) value;
        int nanos = other.nanos() + length.nanos();
        yield new IsoDuration(
            Math.addExact(other.months(), length.months()),
            Math.addExact(other.days(), length.days()),
            Math.addExact(Math.addExact(other.seconds(), length.seconds()), nanos / 1_000_000_000),
            nanos % 1_000_000_000);
      }
    };
  }

  /** From one date or time to another. Each takes a date or a zone that it lacks from the other. */
  public static IsoDuration between(Object from, Object to, Units units) {
    DateTime start = completed(from, to);
    DateTime end = completed(to, from);
    boolean hasDates = TemporalParts.of(from).date() != null && TemporalParts.of(to).date() != null;
    long months = 0;
    long days = 0;
    if (hasDates && units != Units.SECONDS) {
      LocalDateTime localEnd = Zone.of(start).at(end).local();
      months = units == Units.DAYS ? 0 : start.local().until(localEnd, ChronoUnit.MONTHS);
      days =
          units == Units.MONTHS
              ? 0
              : start.local().plusMonths(months).until(localEnd, ChronoUnit.DAYS);
    }
    IsoDuration whole = new IsoDuration(months, days, 0, 0);
    if (units == Units.MONTHS || units == Units.DAYS) {
      return whole;
    }
    start = onCalendar(start, whole);
    Duration rest =
        Duration.ofSeconds(
            end.epochSecond() - start.epochSecond(),
            end.local().getNano() - start.local().getNano());
    return new IsoDuration(months, days, rest.getSeconds(), rest.getNano());
  }

  static LocalDateTime onCalendar(LocalDateTime time, IsoDuration length) {
    return time.plusMonths(length.months()).plusDays(length.days());
  }

  static DateTime onCalendar(DateTime time, IsoDuration length) {
    return length.months() == 0 && length.days() == 0
        ? time
        : Zone.of(time).resolve(onCalendar(time.local(), length));
  }

  private static long wholeSeconds(IsoDuration length) {
    return length.seconds() + (length.seconds() < 0 && length.nanos() > 0 ? 1 : 0);
  }

  private static DateTime completed(Object value, Object other) {
    if (value instanceof DateTime time) {
      return time;
    }
    TemporalParts own = TemporalParts.of(value);
    TemporalParts theirs = TemporalParts.of(other);
    LocalDate date =
        own.date() != null
            ? own.date()
            : Objects.requireNonNullElse(theirs.date(), LocalDate.EPOCH);
    return (DateTime)
        new TemporalParts(date, own.time(), own.zone() != null ? own.zone() : theirs.zone())
            .as(CompoundType.DATE_TIME);
  }

  private static BigDecimal amount(Fields fields, String name, int factor) {
    return switch (fields.take(name)) {
      case null -> BigDecimal.ZERO;
      case Number number -> exact(number).multiply(BigDecimal.valueOf(factor));
      default -> throw new DateTimeException("the field " + name + " must be a number");
    };
  }

  private static BigDecimal exact(Number number) {
    if (!Double.isFinite(number.doubleValue())) {
      throw new DateTimeException("a duration needs finite numbers");
    }
    return number instanceof Long integer
        ? BigDecimal.valueOf(integer)
        : BigDecimal.valueOf(number.doubleValue());
  }
}
