package dev.abreast.model;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of scalar that JSON lacks: points, dates, times and durations, in Cypher's ascending
 * order. Whatever stores, sends or hashes one goes through its {@linkplain #parts parts} or its
 * {@linkplain #toJson JSON}, and needs to know no more about it. Two are equal in Cypher exactly
 * when they are in Java.
 */
@SuppressWarnings("JavaLocalDateTimeGetNano") // They go with the seconds since 1970.
public enum CompoundType {
  POINT(0, "point", "{\"latitude\":52.5,\"longitude\":13.4}"),
  DATE_TIME(1, "datetime", "\"2027-01-05T14:30+01:00\""),
  LOCAL_DATE_TIME(2, "localdatetime", "\"2027-01-05T14:30\""),
  DATE(3, "date", "\"2027-01-05\""),
  TIME(4, "time", "\"14:30+01:00\""),
  LOCAL_TIME(5, "localtime", "\"14:30\""),
  DURATION(6, "duration", "\"P1DT2H30M\"");

  private static final CompoundType[] ALL = values();

  /** The first of its parts. It is stored, so it never changes. */
  private final long code;

  private final String function;
  private final String key;
  private final String example;

  CompoundType(long code, String function, String example) {
    this.code = code;
    this.function = function;
    this.key = "$" + function;
    this.example = example;
  }

  /** The type of a value, or null if it has none of these. */
  public static @Nullable CompoundType of(@Nullable Object value) {
    if (value instanceof DateTime) {
      return DATE_TIME;
    } else if (value instanceof LocalDate) {
      return DATE;
    } else if (value instanceof Point) {
      return POINT;
    } else if (value instanceof IsoDuration) {
      return DURATION;
    } else if (value instanceof LocalDateTime) {
      return LOCAL_DATE_TIME;
    } else if (value instanceof LocalTime) {
      return LOCAL_TIME;
    }
    return value instanceof OffsetTime ? TIME : null;
  }

  /** The type that JSON marks with this key, such as {@code $date}, or null if there is none. */
  public static @Nullable CompoundType withKey(Object key) {
    for (CompoundType type : ALL) {
      if (type.key.equals(key)) {
        return type;
      }
    }
    return null;
  }

  /** The value that stands for one of Java's other classes of time, or else the object itself. */
  public static Object adapt(Object value) {
    if (value instanceof Instant instant) {
      return DateTime.of(instant);
    } else if (value instanceof OffsetDateTime time) {
      return DateTime.of(time);
    } else if (value instanceof ZonedDateTime time) {
      return DateTime.of(time);
    } else if (value instanceof Duration duration) {
      return IsoDuration.of(duration);
    }
    return value instanceof Period period ? IsoDuration.of(period) : value;
  }

  /** The value with these {@linkplain #parts parts}. */
  public static Object fromParts(List<?> parts) {
    return switch (ALL[(int) integer(parts, 0)]) {
      case POINT ->
          new Point(
              (Boolean) parts.get(1),
              (Double) parts.get(2),
              (Double) parts.get(3),
              parts.size() > 4 ? (Double) parts.get(4) : null);
      case DATE_TIME ->
          new DateTime(
              local(parts), offset(parts, 3), parts.size() > 4 ? (String) parts.get(4) : null);
      case LOCAL_DATE_TIME -> local(parts);
      case DATE -> LocalDate.ofEpochDay(integer(parts, 1));
      case TIME -> LocalTime.ofNanoOfDay(integer(parts, 1)).atOffset(offset(parts, 2));
      case LOCAL_TIME -> LocalTime.ofNanoOfDay(integer(parts, 1));
      case DURATION ->
          new IsoDuration(
              integer(parts, 1), integer(parts, 2), integer(parts, 3), (int) integer(parts, 4));
    };
  }

  /**
   * A value of this type as a few integers, floats, booleans and strings. This is a stored form.
   */
  public List<Object> parts(Object value) {
    return switch (this) {
      case POINT -> {
        Point point = (Point) value;
        yield partsOf(point.z(), point.isGeographic(), point.x(), point.y());
      }
      case DATE_TIME -> {
        DateTime time = (DateTime) value;
        yield partsOf(
            time.zone(),
            seconds(time.local()),
            (long) time.local().getNano(),
            (long) time.offset().getTotalSeconds());
      }
      case LOCAL_DATE_TIME ->
          List.of(code, seconds((LocalDateTime) value), (long) ((LocalDateTime) value).getNano());
      case DATE -> List.of(code, ((LocalDate) value).toEpochDay());
      case TIME -> {
        OffsetTime time = (OffsetTime) value;
        yield List.of(
            code, time.toLocalTime().toNanoOfDay(), (long) time.getOffset().getTotalSeconds());
      }
      case LOCAL_TIME -> List.of(code, ((LocalTime) value).toNanoOfDay());
      case DURATION -> {
        IsoDuration length = (IsoDuration) value;
        yield List.of(
            code, length.months(), length.days(), length.seconds(), (long) length.nanos());
      }
    };
  }

  /** The name of the Cypher function that makes one. */
  public String function() {
    return function;
  }

  /** The one key of the JSON object that stands for such a value. */
  public String key() {
    return key;
  }

  /** What goes under the {@link #key}: ISO 8601 text, or a point's coordinates. */
  public Object toJson(Object value) {
    return this == POINT ? ((Point) value).coordinates() : value.toString();
  }

  /**
   * Reads what {@link #toJson} gives.
   *
   * @throws IllegalArgumentException with advice, if it is anything else
   */
  public Object fromJson(@Nullable Object json) {
    if (this == POINT && json instanceof Map<?, ?> coordinates) {
      return Point.of(coordinates);
    }
    try {
      String text = json instanceof String given ? given : "";
      return switch (this) {
        case DATE_TIME -> DateTime.parse(text);
        case LOCAL_DATE_TIME -> LocalDateTime.parse(text);
        case DATE -> LocalDate.parse(text);
        case TIME -> OffsetTime.parse(text);
        case LOCAL_TIME -> LocalTime.parse(text);
        case DURATION -> IsoDuration.parse(text);
        case POINT -> throw new DateTimeException("a point is no text");
      };
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "a valid " + function + " looks like {\"" + key + "\":" + example + "}", e);
    }
  }

  private List<Object> partsOf(
      @Nullable Object optional, Object first, Object second, Object third) {
    return optional == null
        ? List.of(code, first, second, third)
        : List.of(code, first, second, third, optional);
  }

  private static long seconds(LocalDateTime time) {
    return time.toEpochSecond(ZoneOffset.UTC);
  }

  private static LocalDateTime local(List<?> parts) {
    return LocalDateTime.ofEpochSecond(integer(parts, 1), (int) integer(parts, 2), ZoneOffset.UTC);
  }

  private static ZoneOffset offset(List<?> parts, int index) {
    return ZoneOffset.ofTotalSeconds((int) integer(parts, index));
  }

  private static long integer(List<?> parts, int index) {
    return (Long) parts.get(index);
  }
}
