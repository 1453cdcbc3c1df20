package dev.abreast.transfer;

import dev.abreast.cypher.time.Temporals;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Point;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates, times, durations and points from CSV fields, as Neo4j and PostgreSQL write them. */
final class CompoundFields {
  /** ISO 8601 has a T where databases and spreadsheets put a space. */
  private static final Pattern SPACE_BEFORE_TIME = Pattern.compile("(?<=\\d) (?=\\d)");

  private static final Pattern POINT = Pattern.compile("(?i)(?:point\\()?\\{(.*)}\\)?");
  private static final Pattern COORDINATE =
      Pattern.compile("\\s*['\"]?(\\w+)['\"]?\\s*:\\s*['\"]?([^'\"\\s]+)['\"]?\\s*");

  /** Cypher would take 240105 for May of the year 2401. */
  private static final Pattern SHORT_DATE = Pattern.compile("\\d\\d(0[1-9]|1[0-2])\\d\\d(T.*)?");

  private CompoundFields() {}

  /**
   * The heading may give a {@code timezone} for times that have none, or a {@code crs}.
   *
   * @throws IllegalArgumentException if the text is no such value
   */
  static Object parse(CompoundType type, String text, Heading heading) {
    try {
      if (type == CompoundType.POINT) {
        return point(text, heading.option("crs"));
      }
      String iso =
          SPACE_BEFORE_TIME
              .matcher(text)
              .replaceFirst("T")
              .replace(" UTC", "Z")
              .replace(" +", "+")
              .replace(" -", "-");
      if (type.function().contains("date") && SHORT_DATE.matcher(iso).matches()) {
        throw new IllegalArgumentException(
            "six digits can be read in several ways; write it as in 2024-01-05");
      }
      String zone = heading.option("timezone");
      return Temporals.parse(type, iso, zone.isEmpty() ? "Z" : zone);
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s in column %s is not a %s: %s"
              .formatted(
                  TextFile.shown(text),
                  TextFile.shown(heading.name()),
                  type.function(),
                  TextFile.plain(String.valueOf(e.getMessage()))),
          e);
    }
  }

  private static Point point(String text, String crs) {
    Matcher whole = POINT.matcher(text);
    Map<String, Object> fields = new HashMap<>(crs.isEmpty() ? Map.of() : Map.of("crs", crs));
    for (String part : (whole.matches() ? whole.group(1) : "").split(",", -1)) {
      Matcher field = COORDINATE.matcher(part);
      if (!field.matches()) {
        throw new IllegalArgumentException("one looks like {latitude: 52.5, longitude: 13.4}");
      }
      Object number = ValueType.DOUBLE.parse(field.group(2));
      fields.put(field.group(1).toLowerCase(Locale.ROOT), number != null ? number : field.group(2));
    }
    return Point.of(fields);
  }
}
