package dev.abreast.cypher.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Operations on strings. Lengths and positions count code points. */
final class Strings {
  /** Up to this length of the part sought, the JDK's quadratic search is the quicker. */
  private static final int SHORT_PART = 64;

  private Strings() {}

  /** As {@link String#indexOf}, but in linear time (Knuth, Morris and Pratt). */
  static int indexOf(String text, String part, int from) {
    if (part.length() <= SHORT_PART) {
      return text.indexOf(part, from);
    }
    int[] borders = new int[part.length()];
    for (int i = 1; i < part.length(); i++) {
      borders[i] = extend(part, borders, borders[i - 1], part.charAt(i));
    }
    int matched = 0;
    for (int i = from; i < text.length(); i++) {
      matched = extend(part, borders, matched, text.charAt(i));
      if (matched == part.length()) {
        return i + 1 - matched;
      }
    }
    return -1;
  }

  /** How much of the part matches after one more character. */
  private static int extend(String part, int[] borders, int matched, char next) {
    int length = matched;
    while (length > 0 && part.charAt(length) != next) {
      length = borders[length - 1];
    }
    return part.charAt(length) == next ? length + 1 : 0;
  }

  /** Null unless both are strings. */
  static @Nullable Boolean test(
      @Nullable Object a, @Nullable Object b, BiPredicate<String, String> test) {
    return (a instanceof String x && b instanceof String y)
        ? Boolean.valueOf(test.test(x, y))
        : null;
  }

  static long length(String text) {
    return text.codePointCount(0, text.length());
  }

  static String substring(String text, long start, long length) {
    long total = length(text);
    long skipped = Math.min(start, total);
    int from = text.offsetByCodePoints(0, (int) skipped);
    return text.substring(
        from, text.offsetByCodePoints(from, (int) Math.min(length, total - skipped)));
  }

  static String right(String text, long length) {
    return substring(text, Math.max(0, length(text) - length), length);
  }

  static String replace(String text, String search, String replacement) {
    List<String> parts = split(text, search);
    long gaps = parts.size() + (search.isEmpty() ? 1L : -1L);
    Bounds.checkChars(text.length() + gaps * (replacement.length() - search.length()));
    String joined = String.join(replacement, parts);
    if (!search.isEmpty()) {
      return joined;
    }
    return text.isEmpty() ? replacement : replacement + joined + replacement;
  }

  /** An empty delimiter splits into code points. */
  static List<String> split(String text, String delimiter) {
    List<String> parts = new ArrayList<>();
    int from = 0;
    while (from < text.length()) {
      int to =
          delimiter.isEmpty() ? text.offsetByCodePoints(from, 1) : indexOf(text, delimiter, from);
      if (to < 0) {
        break;
      }
      if (parts.size() == Bounds.ELEMENTS) {
        throw Bounds.tooLarge();
      }
      parts.add(text.substring(from, to));
      from = to + delimiter.length();
    }
    if (!delimiter.isEmpty()) {
      parts.add(text.substring(from));
    }
    return parts;
  }
}
