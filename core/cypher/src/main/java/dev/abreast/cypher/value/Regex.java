package dev.abreast.cypher.value;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.abreast.model.Cache;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

  /**
   * A character can compile to this much, and one of a counted repeat to a little more each time.
   */
  private static final int BYTES_PER_CHAR = 2048;

  private static final int BYTES_PER_REPEATED_CHAR = 128;
  private static final int CACHED_CHARS = 1 << 14;

  private static final Cache<String, Regex> compiled = new Cache<>(CACHED_CHARS);

  private final Pattern pattern;
  private final Price price;

  /** Each character takes from {@code least} to {@code most} steps, as the shape says. */
  private record Price(long least, long most, @Nullable RegexShape shape) {
    static Price of(String regex) {
      long width = RegexHazards.width(regex);
      return new Price(regex.length(), width, width > regex.length() ? RegexShape.of(regex) : null);
    }

    long toMatch(String text) {
      long steps = text.length() * most;
      if (shape != null && steps > 0) {
        steps = Math.clamp(shape.steps(text), text.length() * least, steps);
      }
      return steps / STEPS_PER_UNIT;
    }
  }

  private Regex(String regex) {
    pattern = compile(regex);
    price = Price.of(regex);
  }

  /**
   * A compiled expression, which any thread may use.
   *
   * @throws QueryError if it is malformed or too large
   */
  public static Regex of(String regex) {
    Regex known = compiled.get(regex);
    if (known == null) {
      known = new Regex(regex);
      compiled.put(regex, known, regex.length());
    }
    return known;
  }

  /** The same, but if it has to be compiled, the work of that is charged first. */
  public static Regex of(String regex, LongConsumer charge) {
    Regex known = compiled.get(regex);
    if (known != null) {
      return known;
    }
    charge.accept(workToCompile(regex));
    return of(regex);
  }

  /** What the log charges in the first edition, which takes no account of counted repeats. */
  public static long workInFirstEdition(String text, String regex, boolean isCompiled) {
    return (long) text.length() * regex.length() / STEPS_PER_UNIT
        + (isCompiled ? 0 : workToParse(regex));
  }

  public static long workToCompile(String regex) {
    return workToParse(regex) + RegexHazards.size(regex);
  }

  private static long workToParse(String regex) {
    return regex.length() > RegexHazards.MAX_SIZE
        ? 0
        : (long) UNITS_PER_COMPILED_CHAR * regex.length()
            + UNITS_PER_FOLDED_RANGE * RegexHazards.foldedRanges(regex);
  }

  /** At most the memory that the compiled expression takes. */
  public static long bytesToCompile(String regex) {
    long size = RegexHazards.size(regex);
    return BYTES_PER_CHAR * Math.min(regex.length(), size) + BYTES_PER_REPEATED_CHAR * size;
  }

  public long workToMatch(String text) {
    return price.toMatch(text);
  }

  static boolean matches(String text, String regex) {
    return of(regex).matches(text);
  }

  public boolean matches(String text) {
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
