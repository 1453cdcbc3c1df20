package dev.abreast.transfer;

import static java.util.Objects.requireNonNullElse;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One field of a CSV header, as Neo4j's bulk import writes it: {@code name:type(group){options}}. A
 * part that is left out is empty.
 *
 * @param type in lower case, with {@code []} after it for a list
 */
record Heading(int index, String text, String name, String type, String group, String options) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(.*?)\\s*(?::\\s*([A-Za-z_]+(?:\\[])?)\\s*(?:\\((.*)\\))?\\s*(?:\\{(.*)})?)?",
          Pattern.DOTALL);

  private static final Pattern OPTION =
      Pattern.compile("(?i)\\s*((timezone|crs|id-type|label)\\s*:.*)?");

  static Heading parse(int index, String text) {
    Matcher parts = SYNTAX.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalStateException("every text is a heading, but not " + text);
    }
    return new Heading(
        index,
        text.strip(),
        parts.group(1),
        requireNonNullElse(parts.group(2), "").toLowerCase(Locale.ROOT),
        requireNonNullElse(parts.group(3), "").strip(),
        requireNonNullElse(parts.group(4), ""));
  }

  /** The same column, with its whole text as its name: {@code dc:creator} has no type. */
  Heading asName() {
    return new Heading(index, text, text, "", "", "");
  }

  /** Refuses what would otherwise be ignored, though it is meant to change the values. */
  void checkOptions() {
    boolean isZoneInBrackets =
        !group.isEmpty() && (type.startsWith("time") || type.startsWith("datetime"));
    if (!type.equals("ignore")
        && (isZoneInBrackets
            || !Stream.of(options.split(",")).allMatch(OPTION.asMatchPredicate()))) {
      throw new IllegalArgumentException(
          "%s has an unknown option; there are timezone, crs, id-type and label, written as in {timezone:Europe/Berlin}"
              .formatted(TextFile.shown(text)));
    }
  }

  /** The value of {@code key} among the options, or empty. */
  String option(String key) {
    Matcher value =
        Pattern.compile("(?:^|,)\\s*" + key + "\\s*:\\s*'?([^',]*)", Pattern.CASE_INSENSITIVE)
            .matcher(options);
    return value.find() ? value.group(1).strip() : "";
  }

  /** Whether the name is {@code word}, whatever its case and punctuation. */
  boolean isCalled(String word) {
    return letters(name).equals(letters(word));
  }

  /** Whether the name is {@code word}, or that and "id": {@code truck}, {@code Truck ID}. */
  boolean refersTo(String word) {
    return isCalled(word) || isCalled(word + "id");
  }

  private static String letters(String text) {
    return text.replaceAll("[\\s_.-]", "").toLowerCase(Locale.ROOT);
  }
}
