package dev.abreast.cypher.time;

import dev.abreast.model.CompoundType;
import dev.abreast.model.DateTime;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import org.jspecify.annotations.Nullable;

/** What a date or a time consists of. Each of the five types has some of these parts. */
record TemporalParts(@Nullable LocalDate date, @Nullable LocalTime time, @Nullable Zone zone) {
  static TemporalParts of(Object value) {
    return switch (value) {
      case DateTime at ->
          new TemporalParts(at.local().toLocalDate(), at.local().toLocalTime(), Zone.of(at));
      case LocalDateTime at -> new TemporalParts(at.toLocalDate(), at.toLocalTime(), null);
      case LocalDate date -> new TemporalParts(date, null, null);
      case OffsetTime time ->
          new TemporalParts(null, time.toLocalTime(), new Zone(null, time.getOffset()));
      case LocalTime time -> new TemporalParts(null, time, null);
      default -> throw new DateTimeException("a date or a time is needed");
    };
  }

  static boolean hasDate(CompoundType type) {
    return type != CompoundType.TIME && type != CompoundType.LOCAL_TIME;
  }

  static boolean hasZone(CompoundType type) {
    return type == CompoundType.TIME || type == CompoundType.DATE_TIME;
  }

  LocalDate needDate() {
    if (date == null) {
      throw new DateTimeException("a time of day has no date");
    }
    return date;
  }

  LocalTime needTime() {
    if (time == null) {
      throw new DateTimeException("a date has no time of day");
    }
    return time;
  }

  /** A value of the type. A date's missing time is midnight, and a missing zone is UTC. */
  Object as(CompoundType type) {
    Zone where = zone == null ? Zone.UTC : zone;
    return switch (type) {
      case DATE -> needDate();
      case LOCAL_TIME -> needTime();
      case TIME -> needTime().atOffset(where.fixed());
      case LOCAL_DATE_TIME -> needDate().atTime(time == null ? LocalTime.MIDNIGHT : time);
      case DATE_TIME -> where.resolve(needDate().atTime(time == null ? LocalTime.MIDNIGHT : time));
      case DURATION, POINT -> throw new IllegalArgumentException(type.name());
    };
  }
}
