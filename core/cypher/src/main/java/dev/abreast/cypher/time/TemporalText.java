package dev.abreast.cypher.time;

import dev.abreast.model.CompoundType;
import dev.abreast.model.DateTime;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the forms of ISO 8601 that Cypher takes, with or without their hyphens and colons. */
final class TemporalText {
  private static final int QUOTED_CHARS = 60;

  /** A year with a sign may have more digits, and then needs the hyphens. */
  private static final Pattern DATE =
      Pattern.compile(
          "(?<year>\\d{4}|[+-]\\d{1,9}(?!\\d))(?:"
              + "-?(?<month>\\d\\d)(?:-?(?<day>\\d\\d))?"
              + "|-(?<shortMonth>\\d\\d?)-(?<shortDay>\\d\\d?)"
              + "|-?W(?<week>\\d\\d)(?:-?(?<dayOfWeek>\\d))?"
              + "|-?Q(?<quarter>\\d)(?:-?(?<dayOfQuarter>\\d\\d))?"
              + "|-?(?<ordinalDay>\\d{3}))?");

  private static final Pattern TIME =
      Pattern.compile(
          "T?(?<hour>\\d\\d|\\d(?=:))(?::?(?<minute>\\d\\d)(?::?(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?)?"
              + "(?<offset>[Zz]|[+-][\\d:]{2,8})?(?:\\[(?<zone>[^\\]]{1,64})\\])?");

  private TemporalText() {}

  /** {@code fallback} is the zone of a text that names none. */
  static Object parse(CompoundType type, String text, Zone fallback) {
    if (!TemporalParts.hasDate(type)) {
      return withTime(type, null, text, text, fallback);
    }
    int split = text.indexOf('T');
    Matcher date =
        DATE.matcher(split < 0 || type == CompoundType.DATE ? text : text.substring(0, split));
    if (!date.matches()) {
      throw unreadable(type, text);
    }
    return split < 0
        ? new TemporalParts(date(date), null, fallback).as(type)
        : withTime(type, date(date), text.substring(split), text, fallback);
  }

  /** Text from the data, cut to a length that suits a message. */
  static String quoted(String text) {
    boolean isLong = text.codePointCount(0, text.length()) > QUOTED_CHARS;
    return "'"
        + (isLong ? text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARS)) + "..." : text)
        + "'";
  }

  private static LocalDate date(Matcher parts) {
    Map<String, Object> fields = new HashMap<>();
    for (String name :
        List.of(
            "year", "month", "day", "week", "dayOfWeek", "quarter", "dayOfQuarter", "ordinalDay")) {
      if (parts.group(name) != null) {
        fields.put(name, Long.valueOf(parts.group(name)));
      }
    }
    if (parts.group("shortMonth") != null) {
      fields.put("month", Long.valueOf(parts.group("shortMonth")));
      fields.put("day", Long.valueOf(parts.group("shortDay")));
    }
    return new Fields(fields).date(null);
  }

  private static Object withTime(
      CompoundType type, @Nullable LocalDate date, String text, String whole, Zone fallback) {
    Matcher parts = TIME.matcher(text);
    if (!parts.matches()) {
      throw unreadable(type, whole);
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "");
    LocalTime time =
        LocalTime.of(
            number(parts.group("hour")),
            number(parts.group("minute")),
            number(parts.group("second")),
            number((fraction + "000000000").substring(0, 9)));
    ZoneOffset offset = parts.group("offset") == null ? null : Zone.offset(parts.group("offset"));
    String name = parts.group("zone") == null ? null : Zone.parse(parts.group("zone")).name();
    if (offset == null && name == null) {
      return new TemporalParts(date, time, fallback).as(type);
    }
    if (!TemporalParts.hasZone(type)) {
      throw unreadable(type, whole);
    }
    Object value = new TemporalParts(date, time, new Zone(name, offset)).as(type);
    if (offset != null && value instanceof DateTime at && !at.offset().equals(offset)) {
      throw new DateTimeException(
          "the offset of " + quoted(whole) + " is not that of its zone at that time");
    }
    return value;
  }

  private static int number(@Nullable String digits) {
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static DateTimeException unreadable(CompoundType type, String text) {
    Object example =
        new TemporalParts(LocalDate.of(2027, 1, 5), LocalTime.of(14, 30), Zone.parse("+01:00"))
            .as(type);
    return new DateTimeException(
        quoted(text) + " is no " + type.function() + ", which looks like '" + example + "'");
  }
}
