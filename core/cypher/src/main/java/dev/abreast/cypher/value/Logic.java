package dev.abreast.cypher.value;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Three-valued logic. */
public final class Logic {
  private Logic() {}

  /** The value as true, false or null. Anything else is an error. */
  public static @Nullable Boolean truth(@Nullable Object value) {
    if (value == null || value instanceof Boolean) {
      return (Boolean) value;
    }
    throw QueryError.needs("a condition", "a boolean", value);
  }

  /** Whether a condition with this value keeps its row. */
  public static boolean accepts(@Nullable Object value) {
    Boolean truth = truth(value);
    return truth != null && truth;
  }

  static @Nullable Boolean not(@Nullable Object value) {
    Boolean truth = truth(value);
    return truth == null ? null : Boolean.valueOf(!truth);
  }

  static @Nullable Boolean xor(@Nullable Object a, @Nullable Object b) {
    Boolean x = truth(a);
    Boolean y = truth(b);
    return (x == null || y == null) ? null : Boolean.valueOf(x ^ y);
  }

  /** The truth of a test. Where that fails, it is true unless the fallback is false. */
  public static @Nullable Boolean tentative(
      Supplier<@Nullable Object> test, Supplier<@Nullable Object> fallback) {
    try {
      return truth(test.get());
    } catch (QueryError _) {
      try {
        return !Boolean.FALSE.equals(fallback.get());
      } catch (QueryError _) {
        return true;
      }
    }
  }
}
