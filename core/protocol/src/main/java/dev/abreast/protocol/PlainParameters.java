package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the parameters that most commits have, in less time than it takes to open a parser: a
 * compact object of short numbers, ASCII strings with no escape, words and such objects. It leaves
 * any other text to the parser, and so refuses nothing itself.
 */
final class PlainParameters {
  private static final Object NOT_PLAIN = new Object();
  private static final int MOST_DEPTH = 4;

  /** So many digits fit a double exactly, so one division rounds as a parser does. */
  private static final int MOST_DIGITS = 15;

  private final byte[] bytes;
  private final int end;
  private int at;

  private PlainParameters(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    at = from;
    end = to;
  }

  /** The object in a range of bytes, or null if that is not plain. */
  static @Nullable Map<String, @Nullable Object> read(byte[] bytes, int from, int to) {
    var in = new PlainParameters(bytes, from, to);
    Map<String, @Nullable Object> parameters = in.skip('{') ? in.object(1) : null;
    return in.at == to ? parameters : null;
  }

  private @Nullable Map<String, @Nullable Object> object(int depth) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    while (!skip('}')) {
      int size = map.size();
      String name = (size == 0 || skip(',')) && skip('"') ? string() : null;
      if (name == null || !skip(':') || (depth > 1 && name.indexOf(Wrapped.MARK) == 0)) {
        return null;
      }
      Object value = value(depth);
      map.put(name, value);
      if (NOT_PLAIN.equals(value) || map.size() == size) {
        return null;
      }
    }
    return Collections.unmodifiableMap(map);
  }

  private @Nullable Object value(int depth) {
    Object value;
    if (skip('"')) {
      value = string();
    } else if (skip('{')) {
      value = depth < MOST_DEPTH ? object(depth + 1) : null;
    } else if (skip("null")) {
      return null;
    } else if (skip("true")) {
      value = true;
    } else if (skip("false")) {
      value = false;
    } else {
      value = number();
    }
    return value == null ? NOT_PLAIN : value;
  }

  private @Nullable String string() {
    int start = at;
    while (at < end && bytes[at] >= ' ' && bytes[at] != '"' && bytes[at] != '\\') {
      at++;
    }
    return skip('"') ? new String(bytes, start, at - 1 - start, ISO_8859_1) : null;
  }

  private @Nullable Object number() {
    boolean isNegative = skip('-');
    int start = at;
    long digits = digitsAfter(0);
    int whole = at - start;
    if (whole == 0 || whole > MOST_DIGITS || (whole > 1 && bytes[start] == '0')) {
      return null;
    }
    if (!skip('.')) {
      return isNegative ? -digits : digits;
    }
    int pointAt = at;
    digits = digitsAfter(digits);
    if (at == pointAt || whole + at - pointAt > MOST_DIGITS) {
      return null;
    }
    double real = (double) digits / Math.pow(10, at - pointAt);
    return isNegative ? -real : real;
  }

  private long digitsAfter(long earlier) {
    long digits = earlier;
    for (; at < end && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
      digits = 10 * digits + (bytes[at] - '0');
    }
    return digits;
  }

  private boolean skip(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (at + i == end || bytes[at + i] != word.charAt(i)) {
        return false;
      }
    }
    at += word.length();
    return true;
  }

  private boolean skip(char wanted) {
    boolean isNext = at < end && bytes[at] == wanted;
    at += isNext ? 1 : 0;
    return isNext;
  }
}
