package dev.abreast.cypher.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Operations on strings. Lengths and positions count code points. */
final class Strings {
  private Strings() {}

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
          delimiter.isEmpty() ? text.offsetByCodePoints(from, 1) : text.indexOf(delimiter, from);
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
