package dev.abreast.cypher.time;

import dev.abreast.model.CompoundType;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes dates and times: from text, from fields, from one another, and from the clock. */
@SuppressWarnings({
  "JavaLocalDateTimeGetNano",
  "JavaLocalTimeGetNano"
}) // They go with the seconds since 1970.
public final class Temporals {
  private static final Map<String, ChronoUnit> WITHIN_A_DAY =
      Map.of(
          "hour", ChronoUnit.HOURS,
          "minute", ChronoUnit.MINUTES,
          "second", ChronoUnit.SECONDS,
          "millisecond", ChronoUnit.MILLIS,
          "microsecond", ChronoUnit.MICROS);

  private Temporals() {}

  /** The instant of these Unix milliseconds, in a zone. */
  public static DateTime ofEpochMillis(long millis, String zone) {
    return at(millis, Zone.parse(zone));
  }

  public static DateTime ofEpoch(long seconds, long nanos) {
    return DateTime.of(Instant.ofEpochSecond(seconds, nanos));
  }

  /**
   * Reads a date, a time or a duration as Cypher does. {@code zone} serves where the text has none.
   */
  public static Object parse(CompoundType type, String text, String zone) {
    return type == CompoundType.DURATION
        ? IsoDuration.parse(text)
        : TemporalText.parse(type, text, Zone.parse(zone));
  }

  /** Cypher's {@code date(source)} and its kin. The source is a text, a map, a date or a time. */
  public static Object make(CompoundType type, Object source) {
    return switch (source) {
      case String text -> TemporalText.parse(type, text, Zone.UTC);
      case Map<?, ?> map -> {
        Fields fields = new Fields(map);
        Object value = ofFields(type, fields);
        fields.finish();
        yield value;
      }
      default -> TemporalParts.of(source).as(type);
    };
  }

  /** The same instant, with the offset that this release's rules give its zone, if they know it. */
  public static DateTime byRules(DateTime time) {
    Zone zone = Zone.of(time);
    return zone.hasRulesAt(time.epochSecond()) ? zone.at(time) : time;
  }

  /**
   * The start of the unit that a value is in, as a value of the type, with some fields changed.
   *
   * @param takesFirstMidnight whether a day that has two midnights starts at the first. Otherwise
   *     it starts at the one that has the value's offset
   */
  public static Object truncate(
      CompoundType type, String unit, Object value, Map<?, ?> changes, boolean takesFirstMidnight) {
    String name = unit.toLowerCase(Locale.ROOT);
    TemporalParts start = truncated(TemporalParts.of(value), name, type);
    Fields fields = new Fields(changes);
    LocalDate date = TemporalParts.hasDate(type) ? fields.date(start.needDate()) : null;
    LocalTime time =
        type == CompoundType.DATE
            ? null
            : fields.time(start.needTime(), start.needTime().getNano());
    Zone zone = TemporalParts.hasZone(type) ? fields.zone() : null;
    fields.finish();
    if (zone == null && start.zone() != null) {
      boolean startsAtMidnight = type == CompoundType.DATE_TIME && !WITHIN_A_DAY.containsKey(name);
      zone =
          startsAtMidnight && takesFirstMidnight ? start.zone().preferringEarlier() : start.zone();
    }
    return new TemporalParts(date, time, zone).as(type);
  }

  private static DateTime at(long millis, Zone zone) {
    return zone.at(Math.floorDiv(millis, 1000), Math.floorMod(millis, 1000) * 1_000_000);
  }

  private static Object ofFields(CompoundType type, Fields fields) {
    if (type == CompoundType.DATE_TIME
        && (fields.has("epochSeconds") || fields.has("epochMillis"))) {
      DateTime time =
          fields.has("epochMillis")
              ? at(fields.integer("epochMillis", 0), Zone.UTC)
              : ofEpoch(fields.integer("epochSeconds", 0), 0);
      time =
          ofEpoch(
              time.epochSecond(),
              Math.addExact(time.local().getNano(), fields.integer("nanosecond", 0)));
      return Objects.requireNonNullElse(fields.zone(), Zone.UTC).at(time);
    }
    TemporalParts both = selected(fields, "datetime", null);
    LocalDate date = null;
    if (TemporalParts.hasDate(type)) {
      TemporalParts base = selected(fields, "date", both);
      date = fields.date(base == null ? null : base.needDate());
    }
    if (type == CompoundType.DATE) {
      return Objects.requireNonNull(date);
    }
    TemporalParts base = selected(fields, "time", both);
    if (base == null && date == null) {
      fields.need("hour");
    }
    LocalTime time = fields.time(base == null ? null : base.needTime(), 0);
    Zone from = base == null ? null : base.zone();
    Zone to = TemporalParts.hasZone(type) ? fields.zone() : null;
    if (from == null || to == null) {
      return new TemporalParts(date, time, from != null ? from : to).as(type);
    }
    // A time that has a zone keeps its instant in another.
    Object inOldZone = new TemporalParts(date, time, from).as(type);
    return inOldZone instanceof DateTime at
        ? to.at(at)
        : ((OffsetTime) inOldZone).withOffsetSameInstant(to.fixed());
  }

  private static @Nullable TemporalParts selected(
      Fields fields, String name, @Nullable TemporalParts otherwise) {
    Object value = otherwise != null ? null : fields.take(name);
    return value == null ? otherwise : TemporalParts.of(value);
  }

  private static TemporalParts truncated(TemporalParts value, String unit, CompoundType type) {
    ChronoUnit ofTime = WITHIN_A_DAY.get(unit);
    if (unit.equals("day")) {
      return new TemporalParts(value.date(), LocalTime.MIDNIGHT, value.zone());
    }
    if ((ofTime == null && !TemporalParts.hasDate(type))
        || (ofTime != null && type == CompoundType.DATE)) {
      throw noUnit(unit);
    }
    return ofTime == null
        ? new TemporalParts(truncated(value.needDate(), unit), LocalTime.MIDNIGHT, value.zone())
        : new TemporalParts(value.date(), value.needTime().truncatedTo(ofTime), value.zone());
  }

  private static LocalDate truncated(LocalDate date, String unit) {
    return switch (unit) {
      case "millennium" -> LocalDate.of(Math.floorDiv(date.getYear(), 1000) * 1000, 1, 1);
      case "century" -> LocalDate.of(Math.floorDiv(date.getYear(), 100) * 100, 1, 1);
      case "decade" -> LocalDate.of(Math.floorDiv(date.getYear(), 10) * 10, 1, 1);
      case "year" -> date.withDayOfYear(1);
      case "weekyear" -> date.with(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 1).with(DayOfWeek.MONDAY);
      case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
      case "month" -> date.withDayOfMonth(1);
      case "week" -> date.with(DayOfWeek.MONDAY);
      default -> throw noUnit(unit);
    };
  }

  private static DateTimeException noUnit(String unit) {
    return new DateTimeException(TemporalText.quoted(unit) + " is no unit of this type");
  }
}
