package dev.abreast.cypher.value;

import java.text.Normalizer;
import java.util.Arrays;

/** Brings a string into one of Unicode's normal forms. */
public final class NormalForms {
  /** Sorting a run of marks takes quadratic time. Unicode's stream-safe text has at most 30. */
  private static final int MOST_MARKS = 64;

  /** No form makes a string longer than this many times. */
  private static final int MOST_GROWTH = 18;

  private NormalForms() {}

  /** Whether a name, in capitals, is that of a form. */
  public static boolean has(String name) {
    return Arrays.stream(Normalizer.Form.values()).anyMatch(form -> form.name().equals(name));
  }

  static String apply(String text, String form) {
    Bounds.checkChars((long) MOST_GROWTH * text.length());
    int marks = 0;
    for (int at = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
      marks = isMark(text.codePointAt(at)) ? marks + 1 : 0;
      if (marks > MOST_MARKS) {
        throw new QueryError("normalize() takes at most " + MOST_MARKS + " marks in a row");
      }
    }
    return Normalizer.normalize(text, Normalizer.Form.valueOf(form));
  }

  static boolean isMark(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.NON_SPACING_MARK,
          Character.COMBINING_SPACING_MARK,
          Character.MODIFIER_LETTER ->
          true;
      default -> false;
    };
  }
}
