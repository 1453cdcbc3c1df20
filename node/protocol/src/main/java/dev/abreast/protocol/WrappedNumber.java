package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Numbers written as text in an object, which a browser's JSON parser cannot round. */
final class WrappedNumber {
  static final String INT = "$int";
  static final String DOUBLE = "$double";
  static final String ADVICE =
      "a wrapped number looks like {\"$int\":\"9007199254740993\"} or {\"$double\":\"40\"}";

  private static final Pattern INT_TEXT = Pattern.compile("-?[0-9]{1,19}");
  private static final Pattern DOUBLE_TEXT =
      Pattern.compile("NaN|-?Infinity|-?[0-9]{1,400}(\\.[0-9]{1,400})?([eE][-+]?[0-9]{1,4})?");

  private WrappedNumber() {}

  static boolean isMeant(Map<String, ? extends @Nullable Object> object) {
    return object.size() == 1 && (object.containsKey(INT) || object.containsKey(DOUBLE));
  }

  /** Throws {@code unsupported} if a client would read this map of a result as a number. */
  static void refuseLookalike(Map<?, ?> map) {
    if (unwrap(map) != null) {
      throw new AbreastException(
          ErrorCode.UNSUPPORTED,
          "a result holds the map "
              + map
              + ", which is how a number is sent: return its value, or add a second key");
    }
  }

  /** The number that the object stands for, or null if it stands for none. */
  static @Nullable Number unwrap(Map<?, ?> object) {
    if (object.size() != 1) {
      return null;
    }
    if (object.get(DOUBLE) instanceof String text && DOUBLE_TEXT.matcher(text).matches()) {
      return Double.valueOf(text);
    }
    if (object.get(INT) instanceof String text && INT_TEXT.matcher(text).matches()) {
      try {
        return Long.valueOf(text);
      } catch (NumberFormatException tooLarge) {
        return null;
      }
    }
    return null;
  }
}
