package dev.abreast.cypher.value;

import dev.abreast.model.CompoundType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Conversions between scalars. Each gives null where it has no answer. */
final class Conversions {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?|NaN|Infinity)");
  private static final Pattern WHOLE_PART = Pattern.compile("([+-]?\\d++)(?:\\.\\d*+)?");

  private Conversions() {}

  static @Nullable String toText(@Nullable Object value) {
    return value instanceof String
            || value instanceof Number
            || value instanceof Boolean
            || (value != null && CompoundType.of(value) != null)
        ? value.toString()
        : null;
  }

  static @Nullable Long toInteger(@Nullable Object value) {
    return switch (value) {
      case Long integer -> integer;
      case Double real when real >= -0x1p63 && real < 0x1p63 -> real.longValue();
      case Boolean truth -> truth ? 1L : 0L;
      case String text -> integerIn(text.strip());
      case null, default -> null;
    };
  }

  /** Only an exponent goes through a double, which would round an integer beyond 2^53. */
  private static @Nullable Long integerIn(String text) {
    Matcher plain = WHOLE_PART.matcher(text);
    try {
      return plain.matches() ? Long.valueOf(plain.group(1)) : toInteger(toFloat(text));
    } catch (NumberFormatException tooLarge) {
      return null;
    }
  }

  static @Nullable Double toFloat(@Nullable Object value) {
    return switch (value) {
      case Number number -> number.doubleValue();
      case String text when DECIMAL.matcher(text.strip()).matches() -> Double.valueOf(text.strip());
      case null, default -> null;
    };
  }

  static @Nullable Boolean toBoolean(@Nullable Object value) {
    return switch (value) {
      case Boolean truth -> truth;
      case Long integer -> integer != 0;
      case String text when text.strip().equalsIgnoreCase("true") -> true;
      case String text when text.strip().equalsIgnoreCase("false") -> false;
      case null, default -> null;
    };
  }
}
