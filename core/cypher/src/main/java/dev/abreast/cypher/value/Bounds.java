package dev.abreast.cypher.value;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the values that a query builds, so that comparing, hashing or sending one takes bounded
 * time and stack. A part that appears twice counts twice.
 */
public final class Bounds {
  /** The elements of a list or map, nested ones included. */
  public static final int ELEMENTS = 1 << 21;

  /** How many characters count as much as one element. */
  private static final int CHARS_PER_ELEMENT = 8;

  public static final int CHARS = ELEMENTS * CHARS_PER_ELEMENT;
  public static final int DEPTH = 64;

  private static final String TOO_LARGE =
      "a value is too large: the limits are %s elements, %s characters and %s levels"
          .formatted(ELEMENTS, CHARS, DEPTH);
  private static final String TOO_MANY_COLLECTED = TOO_LARGE + ", also for a list of rows";

  private Bounds() {}

  /** Returns a value that was just built, or fails if it is too large or too deep. */
  public static <T> T checked(T value) {
    spend(value, CHARS, 0);
    return value;
  }

  /** The same for a list that was collected from rows, which some plans have no need to build. */
  public static <T extends List<?>> T checkedRows(T list) {
    try {
      return checked(list);
    } catch (QueryError _) {
      throw new QueryError(TOO_MANY_COLLECTED);
    }
  }

  /** Whether an error is that of {@link #checkedRows}. */
  public static boolean isOfRows(QueryError error) {
    return TOO_MANY_COLLECTED.equals(error.getMessage());
  }

  /** The characters of a value, and a few for each element. Fails if it is too large or deep. */
  public static long weight(@Nullable Object value) {
    return CHARS - spend(value, CHARS, 0);
  }

  /** Fails before a string of this length is built, if it would be too long. */
  static void checkChars(long length) {
    if (length > CHARS) {
      throw tooLarge();
    }
  }

  /** The same for a list of so many strings, with so many characters in all. */
  static void checkStrings(long count, long chars) {
    checkChars(count * CHARS_PER_ELEMENT + chars);
  }

  /** Whether an error is that of a value beyond these bounds. */
  public static boolean isTooLarge(QueryError error) {
    return saysTooLarge(error.getMessage());
  }

  /** The same, by the error's message. */
  public static boolean saysTooLarge(@Nullable String message) {
    return TOO_LARGE.equals(message) || TOO_MANY_COLLECTED.equals(message);
  }

  static QueryError tooLarge() {
    return new QueryError(TOO_LARGE);
  }

  private static long spend(@Nullable Object value, long budget, int depth) {
    long left =
        switch (value) {
          case String text -> budget - text.length();
          case List<?> list -> spendAll(list, budget, depth);
          case Map<?, ?> map -> spendAll(map.values(), budget, depth);
          case null, default -> budget;
        };
    if (left < 0) {
      throw tooLarge();
    }
    return left;
  }

  private static long spendAll(Collection<?> elements, long budget, int depth) {
    // One message for both bounds, since which is met first depends on a map's iteration order.
    if (depth == DEPTH) {
      throw tooLarge();
    }
    long left = budget - (long) elements.size() * CHARS_PER_ELEMENT;
    for (Object element : elements) {
      left = spend(element, left, depth + 1);
    }
    return left;
  }
}
