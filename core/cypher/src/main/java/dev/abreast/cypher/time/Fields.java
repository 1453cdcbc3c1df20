package dev.abreast.cypher.time;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.time.temporal.ValueRange;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The map that a date, a time or a duration is made from. Each field is taken at most once. */
final class Fields {
  /** By lower-case name, and sorted, so that an error names the same one on every node. */
  private final Map<String, Object> rest = new TreeMap<>();

  Fields(Map<?, ?> map) {
    map.forEach((name, value) -> {
      if (rest.put(name.toString().toLowerCase(Locale.ROOT), value) != null) {
        throw new DateTimeException("two fields differ only in their case");
      }
    });
  }

  boolean has(String name) {
    return rest.containsKey(name.toLowerCase(Locale.ROOT));
  }

  @Nullable Object take(String name) {
    return rest.remove(name.toLowerCase(Locale.ROOT));
  }

  long integer(String name, long otherwise) {
    return switch (take(name)) {
      case null -> otherwise;
      case Long integer -> integer;
      case Double real when real == Math.rint(real) && Math.abs(real) <= 0x1p53 -> real.longValue();
      default -> throw new DateTimeException("the field " + name + " must be an integer");
    };
  }

  @Nullable Zone zone() {
    return switch (take("timezone")) {
      case null -> null;
      case String text -> Zone.parse(text);
      default -> throw new DateTimeException("the field timezone must be a string");
    };
  }

  /** Fails if a field has not been taken. */
  void finish() {
    if (!rest.isEmpty()) {
      String name = rest.keySet().iterator().next();
      throw new DateTimeException(
          "the field "
              + TemporalText.quoted(name)
              + " is unknown here, or doesn't go with the others");
    }
  }

  /** The date of these fields. Those that are missing come from {@code base}, or are the first. */
  LocalDate date(@Nullable LocalDate base) {
    if (base == null) {
      need("year");
      needFor("day", "month");
      needFor("dayOfWeek", "week");
      needFor("dayOfQuarter", "quarter");
    }
    if (has("week") || has("dayOfWeek")) {
      // The fourth of January is always in a year's first week.
      LocalDate date = base != null ? base : LocalDate.of(2021, 1, 4);
      date = with(date, "year", IsoFields.WEEK_BASED_YEAR);
      return with(
          with(date, "week", IsoFields.WEEK_OF_WEEK_BASED_YEAR),
          "dayOfWeek",
          ChronoField.DAY_OF_WEEK);
    }
    LocalDate date = with(base != null ? base : LocalDate.EPOCH, "year", ChronoField.YEAR);
    if (has("quarter") || has("dayOfQuarter")) {
      return with(
          with(date, "quarter", IsoFields.QUARTER_OF_YEAR),
          "dayOfQuarter",
          IsoFields.DAY_OF_QUARTER);
    }
    if (has("ordinalDay")) {
      return with(date, "ordinalDay", ChronoField.DAY_OF_YEAR);
    }
    return with(with(date, "month", ChronoField.MONTH_OF_YEAR), "day", ChronoField.DAY_OF_MONTH);
  }

  /**
   * The same for a time of day.
   *
   * @param keptNanos the part of the second that the fields for its fractions add to
   */
  LocalTime time(@Nullable LocalTime base, long keptNanos) {
    boolean hasFraction = has("millisecond") || has("microsecond") || has("nanosecond");
    if (base == null) {
      needFor("minute", "hour");
      needFor("second", "minute");
      if (hasFraction) {
        need("second");
      }
    }
    LocalTime time = base != null ? base : LocalTime.MIDNIGHT;
    time = time.with(ChronoField.HOUR_OF_DAY, integer("hour", time.getHour()));
    time = time.with(ChronoField.MINUTE_OF_HOUR, integer("minute", time.getMinute()));
    time = time.with(ChronoField.SECOND_OF_MINUTE, integer("second", time.getSecond()));
    return hasFraction ? time.with(ChronoField.NANO_OF_SECOND, keptNanos + nanos()) : time;
  }

  void need(String name) {
    if (!has(name)) {
      throw new DateTimeException("the field " + name + " is needed");
    }
  }

  /** A fraction that follows a larger one is below 1,000. */
  private long nanos() {
    long nanos = 0;
    long limit = 1;
    for (String name : List.of("millisecond", "microsecond", "nanosecond")) {
      limit *= 1000;
      boolean isGiven = has(name);
      long part = integer(name, 0);
      if (part < 0 || part >= limit) {
        throw new DateTimeException("the field " + name + " must be from 0 to " + (limit - 1));
      }
      nanos = nanos * 1000 + part;
      limit = isGiven ? 1 : limit;
    }
    return nanos;
  }

  private void needFor(String smaller, String larger) {
    if (has(smaller)) {
      need(larger);
    }
  }

  private LocalDate with(LocalDate date, String name, TemporalField field) {
    if (!has(name)) {
      return date;
    }
    long value = integer(name, 0);
    ValueRange range = date.range(field);
    if (!range.isValidValue(value)) {
      throw new DateTimeException(
          "the "
              + name
              + " must be from "
              + range.getMinimum()
              + " to "
              + range.getMaximum()
              + ", not "
              + value);
    }
    return date.with(field, value);
  }
}
