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
    long gaps = forEachPart(text, search, (_, _) -> {}) + (search.isEmpty() ? 1L : -1L);
    long length = text.length() + gaps * (replacement.length() - search.length());
    Bounds.checkChars(length);
    var replaced = new StringBuilder((int) length).append(search.isEmpty() ? replacement : "");
    forEachPart(
        text,
        search,
        (from, to) ->
            replaced
                .append(text, from, to)
                .append(to < text.length() || search.isEmpty() ? replacement : ""));
    return replaced.toString();
  }

  /** The list can be twenty times the text's size, so it is measured before it is built. */
  static List<String> split(String text, String delimiter, GraphReader reader) {
    int count = forEachPart(text, delimiter, (_, _) -> {});
    long chars = text.length() - (count - 1L) * delimiter.length();
    Bounds.checkStrings(count, chars);
    reader.expectStrings(count, chars);
    List<String> parts = new ArrayList<>(count);
    forEachPart(text, delimiter, (from, to) -> parts.add(text.substring(from, to)));
    return parts;
  }

  private interface PartVisitor {
    void visit(int from, int to);
  }

  /** Returns how many parts there are. An empty delimiter splits into code points. */
  private static int forEachPart(String text, String delimiter, PartVisitor visitor) {
    int count = 0;
    int from = 0;
    while (from < text.length()) {
      int to =
          delimiter.isEmpty() ? text.offsetByCodePoints(from, 1) : indexOf(text, delimiter, from);
      if (to < 0) {
        break;
      }
      if (count++ == Bounds.ELEMENTS) {
        throw Bounds.tooLarge();
      }
      visitor.visit(from, to);
      from = to + delimiter.length();
    }
    if (!delimiter.isEmpty()) {
      visitor.visit(from, text.length());
      count++;
    }
    return count;
  }
}
