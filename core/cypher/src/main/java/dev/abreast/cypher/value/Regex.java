package dev.abreast.cypher.value;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.abreast.model.Cache;

/**
 * The {@code =~} operator. RE2 matches in linear time, where a backtracking engine can take
 * exponential time, or overflow the stack on one node and not on another.
 */
public final class Regex {
  /** A match takes up to one step for each character and instruction, and cannot be paused. */
  private static final long MAX_STEPS = 1 << 26;

  private static final int STEPS_PER_UNIT = 2;
  private static final int UNITS_PER_COMPILED_CHAR = 10;
  private static final int UNITS_PER_FOLDED_RANGE = 5000;

  /** A character can compile to 2 KB. */
  private static final int CACHED_CHARS = 1 << 14;

  private static final Cache<String, Pattern> compiled = new Cache<>(CACHED_CHARS);

  private Regex() {}

  /** About what a match would cost now, in units of one graph read. */
  public static long work(String text, String regex) {
    return work(text, regex, compiled.get(regex) != null);
  }

  /** The same, whatever this node happens to have compiled. */
  public static long work(String text, String regex, boolean isCompiled) {
    long matching = (long) text.length() * regex.length() / STEPS_PER_UNIT;
    if (regex.length() > RegexHazards.MAX_SIZE || isCompiled) {
      return matching;
    }
    return matching
        + (long) UNITS_PER_COMPILED_CHAR * regex.length()
        + UNITS_PER_FOLDED_RANGE * RegexHazards.foldedRanges(regex);
  }

  static boolean matches(String text, String regex) {
    Pattern pattern = compiled.get(regex);
    if (pattern == null) {
      pattern = compile(regex);
      compiled.put(regex, pattern, regex.length());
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
