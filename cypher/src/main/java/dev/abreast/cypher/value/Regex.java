package dev.abreast.cypher.value;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@code =~} operator. RE2 matches in linear time, where a backtracking engine can take
 * exponential time, or overflow the stack on one node and not on another.
 */
final class Regex {
  /** A match takes up to one step for each character and instruction, and cannot be paused. */
  private static final long MAX_STEPS = 1 << 26;

  private static final int CACHED_PATTERNS = 256;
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
    RegexHazards.check(regex);
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new QueryError("bad regular expression (RE2 syntax): " + e.getDescription());
    }
  }
}
