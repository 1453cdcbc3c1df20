package dev.abreast.cypher.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * Refuses the regular expressions that RE2/J would compile without bound on memory or time. It
 * keeps its parser to itself, so both checks go by the text, and err towards refusing.
 */
final class RegexHazards {
  /** Bounds the compiled program, and with it the recursion in the compiler and the matcher. */
  static final int MAX_SIZE = 2000;

  /** Any other number in braces is an error or plain text. */
  static final String COUNT = "(1000|[1-9][0-9]{0,2}|0)";

  /** A repeat reaches past an empty {@code \Q\E}, to whatever stands before that. */
  private static final Pattern REPEAT =
      Pattern.compile("(\\)|\\\\E)?\\{" + COUNT + "(?:," + COUNT + "?)?\\}");

  /**
   * A counted repeat can be entered at many places of the text only after something of varying
   * length, or inside a repeated group.
   */
  private static final Pattern VARYING = Pattern.compile("[*+|,]|([^(]|\\\\\\()\\?");

  private static final Pattern REPEATED_GROUP = Pattern.compile("(\\)|\\\\E)[*+{]");

  private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[a-zA-Z]*i");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(?:x\\{([0-9a-fA-F]+)\\}|(.))");

  /**
   * RE2/J walks through a letter's cases until it is back at that letter. From these nine, which
   * are newer than its tables, it never gets back.
   */
  private static final Pattern ENDLESS_FOLD =
      Pattern.compile(
          "(?s)[\\x{1C80}-\\x{1C88}]|\\[.*[\\x00-\\x{1C7F}]-[\\x{1C80}-\\x{10FFFF}].*\\]");

  private RegexHazards() {}

  static void check(String regex) {
    if (regex.length() > MAX_SIZE || expandedSize(regex) > MAX_SIZE) {
      throw new QueryError(
          "a regular expression is too large: the limit is "
              + MAX_SIZE
              + " characters, with counted repeats written out");
    }
    if (ignoresCase(regex) && ENDLESS_FOLD.matcher(unescaped(regex)).find()) {
      throw new QueryError(
          "bad regular expression: (?i) cannot go with U+1C80 to U+1C88, or a range across them;"
              + " split the range, or write a plain hyphen as \\-");
    }
  }

  static boolean ignoresCase(String regex) {
    return IGNORES_CASE.matcher(regex).find();
  }

  /** At most this many ranges go beyond Latin-1 and ignore case, which is done letter by letter. */
  static long foldedRanges(String regex) {
    if (!ignoresCase(regex)) {
      return 0;
    }
    String text = unescaped(regex);
    return IntStream.range(1, text.length())
        .filter(i -> text.charAt(i - 1) == '-' && text.charAt(i) > 0xff)
        .count();
  }

  /** With counted repeats written out, or 0 if {@link #check} refuses that many. */
  static long size(String regex) {
    long size = regex.length() > MAX_SIZE ? 0 : expandedSize(regex);
    return size > MAX_SIZE ? 0 : size;
  }

  /** About how many instructions may be running at one character of the text. */
  static long width(String regex) {
    int lastRepeat = regex.lastIndexOf('{');
    boolean overlaps =
        lastRepeat >= 0
            && (VARYING.matcher(regex.substring(0, lastRepeat)).find()
                || REPEATED_GROUP.matcher(regex).find());
    return Math.max(regex.length(), overlaps ? size(regex) : 0);
  }

  /** An upper bound, which takes a repeated group to reach back to the start. */
  private static long expandedSize(String regex) {
    long size = 0;
    int seen = 0;
    Matcher repeat = REPEAT.matcher(regex);
    while (size <= MAX_SIZE && repeat.find()) {
      int times = Math.max(1, Integer.parseInt(repeat.group(repeat.group(3) == null ? 2 : 3)));
      size += repeat.start() - seen;
      size = repeat.group(1) == null ? size + times : size * times;
      seen = repeat.end();
    }
    return size + regex.length() - seen;
  }

  /** Each escape becomes its character, or a plain one if that is ASCII and so might be syntax. */
  private static String unescaped(String regex) {
    StringBuilder text = new StringBuilder();
    int seen = 0;
    for (Matcher escape = ESCAPE.matcher(regex); escape.find(); seen = escape.end()) {
      int code =
          escape.group(1) == null
              ? escape.group(2).codePointAt(0)
              : new BigInteger(escape.group(1), 16).intValue();
      text.append(regex, seen, escape.start())
          .appendCodePoint(code > 0x7f && Character.isValidCodePoint(code) ? code : '_');
    }
    return text.append(regex, seen, regex.length()).toString();
  }
}
