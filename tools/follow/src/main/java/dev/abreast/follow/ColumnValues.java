package dev.abreast.follow;

import dev.abreast.follow.Catalog.Column;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Limits;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns PostgreSQL's text for the values of one column into properties. */
final class ColumnValues {
  /** A double tells apart all decimals with this many digits, and a long holds the next many. */
  private static final int DOUBLE_DIGITS = 15;

  private static final int LONG_DIGITS = 18;

  private static final String MIDNIGHT = " 00:00:00";

  /** An element of an array, in quotes or bare. */
  private static final Pattern ANY_ELEMENT =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^\",{}]++)", Pattern.DOTALL);

  /** The next element of a flat array, and what follows it. */
  private static final Pattern ELEMENT =
      Pattern.compile("\\G(?:" + ANY_ELEMENT + ")(?:,|}$)", Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private final String name;
  private final boolean isArray;
  private final Function<String, Object> scalar;
  private final Consumer<String> notes;
  private boolean hasWarned;

  ColumnValues(String table, Column column, Mapping.Entry entry, Consumer<String> notes) {
    this.notes = notes;
    boolean asText = entry.text().contains(column.name());
    boolean mayRound = entry.rounded().contains(column.name());
    name = table + "." + column.name();
    isArray = column.isArray() && !asText;
    scalar =
        switch (asText ? "text" : column.baseType()) {
          case "bool" -> ColumnValues::truth;
          case "int2", "int4", "int8", "oid" -> Long::valueOf;
          case "float4", "float8" -> Double::valueOf;
          case "numeric" ->
              isWhole(column.modifier())
                  ? Long::valueOf
                  : mayRound ? Double::valueOf : this::decimal;
          case "date" ->
              text -> isInfinite(text) ? local(text).toLocalDate() : LocalDate.parse(text);
          case "timestamp" -> ColumnValues::local;
          case "timestamptz" ->
              text -> DateTime.of(local(text.replace("+00", "")).atOffset(ZoneOffset.UTC));
          case "time" -> LocalTime::parse;
          case "timetz" -> text -> OffsetTime.parse(text.replaceFirst("([+-]\\d\\d)$", "$1:00"));
          case "interval" -> IsoDuration::parse;
          default -> text -> text;
        };
  }

  /** A value of a key, in a form that is the same for all values that PostgreSQL calls equal. */
  static Object id(Column key, String text) {
    return switch (key.isArray() ? "text" : key.baseType()) {
      case "int2", "int4", "int8" -> Long.valueOf(text);
      case "numeric" -> {
        String plain = text.contains(".") ? text.replaceFirst("\\.?0*$", "") : text;
        yield plain.matches("-?\\d{1,18}") ? Long.valueOf(plain) : plain;
      }
      case "bpchar" -> unpadded(text);
      default -> text;
    };
  }

  /** The text of a value that equals one of another type, as a column of this type has it. */
  static String spelledFor(Column column, String text) {
    return switch (column.isArray() ? "text" : column.baseType()) {
      case "date" -> text.replace(MIDNIGHT, "");
      case "timestamp" ->
          text.contains(":") ? text : text.replaceFirst("^[\\d-]+\\d", "$0" + MIDNIGHT);
      default -> text;
    };
  }

  /** The spaces that fill a {@code char(n)} are no part of its value. */
  static String unpadded(String text) {
    return text.replaceFirst(" +\\z", "");
  }

  /** Whether a property has this text's value. */
  boolean matches(String text, @Nullable Object stored) {
    return isSame(parse(text), stored, Double::equals);
  }

  /** Whether a property has the value of a part of an id, which may be any text. */
  boolean isKey(String text, Object stored) {
    try {
      // As keys, the two zeros are equal.
      return isSame(
          typed(text), stored, (one, other) -> Double.compare(one + 0.0, other + 0.0) == 0);
    } catch (DateTimeException | IllegalArgumentException | ArithmeticException | CannotFollow _) {
      return false;
    }
  }

  private Object typed(String text) {
    return isArray ? list(text) : scalar.apply(text);
  }

  private static boolean isSame(
      Object value, @Nullable Object stored, BiPredicate<Double, Double> areEqual) {
    if (value instanceof List<?> list && stored instanceof List<?> other) {
      return list.size() == other.size()
          && IntStream.range(0, list.size())
              .allMatch(i -> isSame(list.get(i), other.get(i), areEqual));
    }
    return (value instanceof Number number && stored instanceof Double other)
        ? areEqual.test(number.doubleValue(), other)
        : value.equals(stored);
  }

  /** A value that its property type can't hold stays text. */
  Object parse(String text) {
    try {
      return typed(text);
    } catch (DateTimeException | IllegalArgumentException | ArithmeticException _) {
      if (!hasWarned) {
        hasWarned = true;
        notes.accept(
            "Warning: in %s, %s has no property type, so it is kept as text."
                .formatted(name, shown(text)));
      }
      return text;
    }
  }

  CannotFollow tooLarge() {
    return CannotFollow.withoutNewCopy(
        "in %s, a value takes over %d MiB, which no property can hold. A mapping can leave the column out"
            .formatted(name, Limits.REQUEST_BYTES >> 20));
  }

  private List<Object> list(String text) {
    if (!text.startsWith("{")) {
      throw new IllegalArgumentException("a vector, or an array with bounds, is no list");
    }
    List<Object> elements = new ArrayList<>();
    Matcher element = ELEMENT.matcher(text).region(1, text.length());
    int end = text.equals("{}") ? text.length() : 0;
    while (element.find() && !"NULL".equals(element.group(2))) {
      elements.add(scalar.apply(unquoted(element)));
      end = element.end();
    }
    if (end != text.length()) {
      throw new IllegalArgumentException("a property's list is flat, and holds no null");
    }
    return elements;
  }

  /** The elements of an array of any shape, without its nulls. */
  static List<String> elements(String array) {
    return ANY_ELEMENT
        .matcher(array)
        .region(array.indexOf('{'), array.length())
        .results()
        .filter(element -> !"NULL".equals(element.group(2)))
        .map(ColumnValues::unquoted)
        .toList();
  }

  private static String unquoted(MatchResult element) {
    String bare = element.group(2);
    return bare != null ? bare : ESCAPE.matcher(element.group(1)).replaceAll("$1");
  }

  /** Whether a column's type allows decimals that neither a long nor a double can hold. */
  static boolean mayBeWide(Column column) {
    int modifier = column.modifier();
    return column.baseType().equals("numeric")
        && !isWhole(modifier)
        && (modifier < 0 || (modifier - Integer.BYTES) >> 16 > DOUBLE_DIGITS);
  }

  private Object decimal(String text) {
    double nearest = Double.parseDouble(text);
    if (text.length() > DOUBLE_DIGITS
        && (Double.isInfinite(nearest)
            || BigDecimal.valueOf(nearest).compareTo(new BigDecimal(text)) != 0)) {
      throw CannotFollow.withoutNewCopy(
          "in %s, %s has more digits than a double. A mapping can list the column under \"text\", as the default one now will, or under \"rounded\""
              .formatted(name, shown(text)));
    }
    return nearest;
  }

  /** Whether a numeric's declared precision and scale make it fit a long. */
  static boolean isWhole(int modifier) {
    int declared = modifier - Integer.BYTES;
    return modifier > 0 && (declared & 0xFFFF) == 0 && declared >> 16 <= LONG_DIGITS;
  }

  /** An element of an array is a whole array if its type is a domain over one. */
  private static Object truth(String text) {
    if (!text.equals("t") && !text.equals("f")) {
      throw new IllegalArgumentException("a boolean is t or f");
    }
    return text.equals("t");
  }

  private static boolean isInfinite(String text) {
    return text.endsWith("infinity");
  }

  /**
   * The infinities lie beyond all other times that become properties, whose years have 4 digits.
   */
  private static LocalDateTime local(String text) {
    if (isInfinite(text)) {
      return LocalDateTime.parse(
          text.startsWith("-") ? "-99999-01-01T00:00" : "+99999-12-31T00:00");
    }
    return LocalDateTime.parse(text.replace(' ', 'T'));
  }

  private static String shown(String text) {
    return text.substring(0, Math.min(text.length(), 60)).replaceAll("\\p{Cc}", " ");
  }
}
