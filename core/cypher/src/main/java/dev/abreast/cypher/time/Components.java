package dev.abreast.cypher.time;

import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The components of dates, times and durations, such as {@code d.year}. Their names ignore case.
 */
public final class Components {
  private static final Map<String, TemporalField> OF_DATE =
      Map.ofEntries(
          Map.entry("year", ChronoField.YEAR),
          Map.entry("quarter", IsoFields.QUARTER_OF_YEAR),
          Map.entry("month", ChronoField.MONTH_OF_YEAR),
          Map.entry("week", IsoFields.WEEK_OF_WEEK_BASED_YEAR),
          Map.entry("weekyear", IsoFields.WEEK_BASED_YEAR),
          Map.entry("day", ChronoField.DAY_OF_MONTH),
          Map.entry("ordinalday", ChronoField.DAY_OF_YEAR),
          Map.entry("weekday", ChronoField.DAY_OF_WEEK),
          Map.entry("dayofweek", ChronoField.DAY_OF_WEEK),
          Map.entry("dayofquarter", IsoFields.DAY_OF_QUARTER),
          Map.entry("quarterday", IsoFields.DAY_OF_QUARTER));

  private static final Map<String, TemporalField> OF_TIME =
      Map.of(
          "hour", ChronoField.HOUR_OF_DAY,
          "minute", ChronoField.MINUTE_OF_HOUR,
          "second", ChronoField.SECOND_OF_MINUTE,
          "millisecond", ChronoField.MILLI_OF_SECOND,
          "microsecond", ChronoField.MICRO_OF_SECOND,
          "nanosecond", ChronoField.NANO_OF_SECOND);

  private Components() {}

  /** Whether this component takes each of its values for one stretch of any day, at the most. */
  public static boolean changesHourlyAtMost(String name) {
    return name.equalsIgnoreCase("hour") || OF_DATE.containsKey(name.toLowerCase(Locale.ROOT));
  }

  /** The component, or null if the value has none of that name. */
  public static @Nullable Object of(Object value, String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (value instanceof IsoDuration length) {
      return ofDuration(length, key);
    }
    TemporalParts moment = TemporalParts.of(value);
    if (moment.date() != null && OF_DATE.containsKey(key)) {
      return moment.date().getLong(OF_DATE.get(key));
    }
    if (moment.time() != null && OF_TIME.containsKey(key)) {
      return moment.time().getLong(OF_TIME.get(key));
    }
    Zone zone = moment.zone();
    return zone == null
        ? null
        : switch (key) {
          case "timezone" -> zone.name() != null ? zone.name() : zone.fixed().getId();
          case "offset" -> zone.fixed().getId();
          case "offsetminutes" -> (long) zone.fixed().getTotalSeconds() / 60;
          case "offsetseconds" -> (long) zone.fixed().getTotalSeconds();
          case "epochseconds" ->
              value instanceof DateTime time ? (Object) time.epochSecond() : null;
          case "epochmillis" ->
              value instanceof DateTime time ? (Object) time.toInstant().toEpochMilli() : null;
          default -> null;
        };
  }

  private static @Nullable Long ofDuration(IsoDuration length, String key) {
    return switch (key) {
      case "years" -> length.months() / 12;
      case "quarters" -> length.months() / 3;
      case "months" -> length.months();
      case "weeks" -> length.days() / 7;
      case "days" -> length.days();
      case "hours" -> length.seconds() / 3600;
      case "minutes" -> length.seconds() / 60;
      case "seconds" -> length.seconds();
      case "milliseconds" -> inFractions(length, 1_000);
      case "microseconds" -> inFractions(length, 1_000_000);
      case "nanoseconds" -> inFractions(length, 1_000_000_000);
      case "quartersofyear" -> length.months() % 12 / 3;
      case "monthsofquarter" -> length.months() % 3;
      case "monthsofyear" -> length.months() % 12;
      case "daysofweek" -> length.days() % 7;
      case "minutesofhour" -> length.seconds() / 60 % 60;
      case "secondsofminute" -> length.seconds() % 60;
      case "millisecondsofsecond" -> (long) length.nanos() / 1_000_000;
      case "microsecondsofsecond" -> (long) length.nanos() / 1_000;
      case "nanosecondsofsecond" -> (long) length.nanos();
      default -> null;
    };
  }

  private static long inFractions(IsoDuration length, long perSecond) {
    return Math.addExact(
        Math.multiplyExact(length.seconds(), perSecond),
        length.nanos() / (1_000_000_000 / perSecond));
  }
}
