package dev.abreast.transfer;

import dev.abreast.model.CompoundType;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a CSV field is read as. */
enum ValueType {
  LONG,
  DOUBLE,
  BOOLEAN,
  STRING,
  DATE,
  DATETIME,
  LOCALDATETIME,
  TIME,
  LOCALTIME,
  DURATION,
  POINT;

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(Infinity|NaN|(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?)");
  private static final int MAX_SAFE_DIGITS = 18;

  /** The type that a header calls so, or null. */
  static @Nullable ValueType named(String name) {
    return switch (name) {
      case "long", "int", "integer", "short", "byte" -> LONG;
      case "double", "float" -> DOUBLE;
      case "boolean" -> BOOLEAN;
      case "string", "char" -> STRING;
      case "date", "datetime", "localdatetime", "time", "localtime", "duration", "point" ->
          valueOf(name.toUpperCase(Locale.ROOT));
      default -> null;
    };
  }

  /**
   * Whether the text is a 64-bit integer, written the one way that loses nothing: not 007 or +7.
   */
  static boolean isPlainInteger(String text) {
    int first = text.startsWith("-") ? 1 : 0;
    for (int i = first; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return text.length() > first
        && (text.charAt(first) != '0' || text.length() == 1)
        && (text.length() <= MAX_SAFE_DIGITS || LONG.parse(text) != null);
  }

  /** The value, or null if the text isn't of this type. */
  @Nullable Object parse(String text) {
    return switch (this) {
      case LONG -> parseLong(text.strip());
      case DOUBLE -> NUMBER.matcher(text.strip()).matches() ? Double.valueOf(text) : null;
      case BOOLEAN ->
          switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> null;
          };
      case STRING -> text;
      case DATE, DATETIME, LOCALDATETIME, TIME, LOCALTIME, DURATION, POINT ->
          throw new IllegalStateException("a " + this + " is read with its heading");
    };
  }

  /** The same for a field of a column, whose heading may say more. */
  @Nullable Object parse(String text, Heading heading) {
    CompoundType compound = compareTo(DATE) < 0 ? null : CompoundType.withKey("$" + this);
    return compound == null ? parse(text) : CompoundFields.parse(compound, text.strip(), heading);
  }

  private static @Nullable Long parseLong(String text) {
    try {
      return Long.valueOf(text);
    } catch (NumberFormatException notALong) {
      return null;
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
