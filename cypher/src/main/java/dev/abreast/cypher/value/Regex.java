package dev.abreast.cypher.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@code =~} operator. RE2 matches in linear time, where a backtracking engine can take
 * exponential time, or overflow the stack on one node and not on another.
 */
final class Regex {
  /** Bounds the compiled program, and with it the recursion in the compiler and the matcher. */
  private static final int MAX_SIZE = 2000;

  /** A match takes up to one step for each character and instruction, and cannot be paused. */
  private static final long MAX_STEPS = 1 << 26;

  private static final int CACHED_PATTERNS = 256;
  private static final Pattern REPEAT = Pattern.compile("(\\)?)\\{(\\d{1,4})(?:,(\\d{0,4}))?\\}");
  private static final Map<String, Pattern> compiled = new ConcurrentHashMap<>();

  private Regex() {}

  static boolean matches(String text, String regex) {
    Pattern pattern = compiled.get(regex);
    if (pattern == null) {
      pattern = compile(regex);
      if (compiled.size() >= CACHED_PATTERNS) {
        compiled.clear();
      }
      compiled.put(regex, pattern);
    }
    if ((long) text.length() * pattern.programSize() > MAX_STEPS) {
      throw new QueryError("a string is too long for this regular expression");
    }
    return pattern.matches(text);
  }

  private static Pattern compile(String regex) {
    if (regex.length() > MAX_SIZE || expandedSize(regex) > MAX_SIZE) {
      throw new QueryError(
          "a regular expression is too large: the limit is "
              + MAX_SIZE
              + " characters, with counted repeats written out");
    }
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new QueryError("bad regular expression (RE2 syntax): " + e.getDescription());
    }
  }

  /** An upper bound, which takes a repeated group to reach back to the start. */
  private static long expandedSize(String regex) {
    long size = 0;
    int seen = 0;
    Matcher repeat = REPEAT.matcher(regex);
    while (size <= MAX_SIZE && repeat.find()) {
      String most =
          repeat.group(3) == null || repeat.group(3).isEmpty() ? repeat.group(2) : repeat.group(3);
      int times = Math.max(1, Integer.parseInt(most));
      size += repeat.start() - seen;
      size = repeat.group(1).isEmpty() ? size + times : size * times;
      seen = repeat.end();
    }
    return size + regex.length() - seen;
  }
}
