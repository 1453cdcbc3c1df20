package dev.abreast.cypher.value;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The words of a text as {@code search()} sees them, which is without case or accents. */
public final class Words {
  /** No more words of a search count, so its time is linear in the text. */
  private static final int MOST_SOUGHT = 32;

  /** Nor do more characters of any word. */
  private static final int MOST_CHARS = 64;

  /** One character of a search may stand for several of a text, as ß does for ss. */
  private static final int MOST_CHARS_IN_TEXT = 8 * MOST_CHARS;

  private static final char GAP = ' ';
  private static final int ZERO_WIDTH_SPACE = 0x200B;
  private static final int IOTA_SUBSCRIPT = 0x345;

  /** What each character of the basic plane folds to, once it has been met. Races do no harm. */
  private static final @Nullable String[] FOLDED = new String[Character.MAX_VALUE + 1];

  private Words() {}

  /** Whether each word of a search begins some word of a text. */
  static boolean match(String text, String search) {
    return spellings(search).stream().anyMatch(spelling -> hasAll(text, typedWords(spelling)));
  }

  private static boolean hasAll(String text, List<String> missing) {
    forEach(
        text,
        word -> {
          missing.removeIf(word::startsWith);
          return !missing.isEmpty();
        });
    return missing.isEmpty();
  }

  /** Words of a search, each of which begins a word of any text that matches. */
  public static List<String> sought(String search) {
    List<String> words = typedWords(search);
    spellings(search).stream().skip(1).forEach(other -> words.retainAll(typedWords(other)));
    return words;
  }

  /** Gives each word of a text to a taker, until that returns false. */
  public static void forEach(String text, Predicate<String> taker) {
    split(
        spellings(text).stream().reduce((a, b) -> a + GAP + b).orElseThrow(),
        MOST_CHARS_IN_TEXT,
        taker);
  }

  private static List<String> typedWords(String search) {
    List<String> words = new ArrayList<>();
    split(search, MOST_CHARS, word -> words.add(word) && words.size() < MOST_SOUGHT);
    return words;
  }

  /** An iota subscript is a letter in capitals, and is also left out as an accent is. */
  private static List<String> spellings(String text) {
    return text.chars().anyMatch(each -> each == IOTA_SUBSCRIPT || (each >= 'ᾀ' && each <= 'ῼ'))
        ? List.of(
            text,
            Normalizer.normalize(text, Normalizer.Form.NFD)
                .replace(Character.toString(IOTA_SUBSCRIPT), ""))
        : List.of(text);
  }

  private static void split(String text, int mostChars, Predicate<String> taker) {
    var word = new StringBuilder();
    int chars = 0;
    for (int at = 0, previous = GAP; at <= text.length(); ) {
      int codePoint = at < text.length() ? text.codePointAt(at) : GAP;
      at += Character.charCount(codePoint);
      String folded =
          areTwoNumbers(previous, codePoint) ? GAP + folded(codePoint) : folded(codePoint);
      previous = codePoint;
      chars += folded.isEmpty() || continuesSyllable(codePoint) ? 0 : 1;
      for (int i = 0; i < folded.length(); i++) {
        if (folded.charAt(i) == GAP) {
          if (!word.isEmpty() && !taker.test(word.toString())) {
            return;
          }
          word.setLength(0);
          chars = 0;
        } else if (chars <= mostChars && word.length() < MOST_CHARS_IN_TEXT) {
          word.append(folded.charAt(i));
        }
      }
    }
  }

  /** Numerals make one number only if both are plain, raised or lowered, unlike in 1½ or 10². */
  private static boolean areTwoNumbers(int left, int right) {
    return isNumeral(left)
        && isNumeral(right)
        && !(Character.isDigit(left) && Character.isDigit(right))
        && Stream.of("⁰¹²³⁴⁵⁶⁷⁸⁹", "₀₁₂₃₄₅₆₇₈₉")
            .noneMatch(digits -> digits.indexOf(left) >= 0 && digits.indexOf(right) >= 0);
  }

  private static boolean isNumeral(int codePoint) {
    return Character.isDigit(codePoint) || Character.getType(codePoint) == Character.OTHER_NUMBER;
  }

  /** The vowel or the last consonant of a Korean syllable that is stored in parts. */
  private static boolean continuesSyllable(int codePoint) {
    return codePoint >= 0x1160 && codePoint <= 0x11FF;
  }

  private static String folded(int codePoint) {
    if (codePoint >= FOLDED.length) {
      return fold(codePoint);
    }
    String known = FOLDED[codePoint];
    if (known == null) {
      known = fold(codePoint);
      FOLDED[codePoint] = known;
    }
    return known;
  }

  /** The way through capitals makes ß into ss, and ς into σ. A sign such as ™ spells no word. */
  private static String fold(int codePoint) {
    if (Character.getType(codePoint) == Character.OTHER_SYMBOL || codePoint == ZERO_WIDTH_SPACE) {
      return String.valueOf(GAP);
    }
    var folded = new StringBuilder();
    Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFKD)
        .codePoints()
        .filter(part -> part == IOTA_SUBSCRIPT || !isIgnored(part))
        .mapToObj(part -> Character.toString(Character.toLowerCase(part)))
        .flatMapToInt(part -> part.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT).codePoints())
        .forEach(part -> folded.append(plain(part)));
    return folded.toString();
  }

  /** Accents, optional vowel points and invisible characters. Other marks are parts of letters. */
  private static boolean isIgnored(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.FORMAT
        || switch (Character.UnicodeScript.of(codePoint)) {
          case INHERITED, HEBREW, ARABIC -> type == Character.NON_SPACING_MARK;
          default -> false;
        };
  }

  /** Unicode doesn't take these letters apart. An ideograph is a word by itself. */
  private static String plain(int codePoint) {
    return switch (codePoint) {
      case 'æ' -> "ae";
      case 'œ' -> "oe";
      case 'ø' -> "o";
      case 'đ', 'ð' -> "d";
      case 'ħ' -> "h";
      case 'ł' -> "l";
      case 'þ' -> "th";
      default ->
          Character.isIdeographic(codePoint)
              ? GAP + Character.toString(codePoint) + GAP
              : Character.toString(isInWords(codePoint) ? codePoint : GAP);
    };
  }

  private static boolean isInWords(int codePoint) {
    return Character.isLetterOrDigit(codePoint) || NormalForms.isMark(codePoint);
  }
}
