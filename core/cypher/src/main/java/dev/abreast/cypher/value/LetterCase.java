package dev.abreast.cypher.value;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Changes a string's case in linear time. The JDK takes quadratic time on letters that grow, such
 * as ß, and on Σ, whose small form depends on its place in the word.
 */
public final class LetterCase {
  private static final int PIECE_CHARS = 128;

  /** After a cased letter and before none, not counting accents, apostrophes and full stops. */
  private static final Pattern FINAL_SIGMA =
      Pattern.compile("Σ(?<=\\p{LC}[\\p{M}'’.]{0,4}Σ)(?![\\p{M}'’.]*+\\p{LC})");

  private LetterCase() {}

  public static String lower(String text) {
    String settled = text.indexOf('Σ') < 0 ? text : FINAL_SIGMA.matcher(text).replaceAll("ς");
    return settled.replace('Σ', 'σ').replace("İ", "i\u0307").toLowerCase(Locale.ROOT);
  }

  public static String upper(String text) {
    if (text.length() <= PIECE_CHARS) {
      return text.toUpperCase(Locale.ROOT);
    }
    StringBuilder upper = new StringBuilder(text.length());
    int from = 0;
    while (from < text.length()) {
      int to = Math.min(text.length(), from + PIECE_CHARS);
      to += to < text.length() && Character.isLowSurrogate(text.charAt(to)) ? 1 : 0;
      upper.append(text.substring(from, to).toUpperCase(Locale.ROOT));
      from = to;
    }
    return upper.toString();
  }
}
