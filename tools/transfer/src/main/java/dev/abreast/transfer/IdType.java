package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import java.util.Locale;
import java.util.regex.Pattern;

/** How the text of an id in a CSV file is read. The integer 17 and the string "17" differ. */
public enum IdType {
  /**
   * An integer where it is plainly one, else a string. The same text is then the same id in every
   * file and every import.
   */
  AUTO,
  INTEGER,
  STRING;

  /** What a spreadsheet makes of an integer: 17.0, or 1.23E+11. */
  private static final Pattern MANGLED = Pattern.compile("-?\\d+[.,]0+|\\d([.,]\\d+)?E\\+\\d+");

  /** The type that a heading states. */
  static IdType of(Heading column) {
    String option = column.option("id-type").toLowerCase(Locale.ROOT);
    ValueType type = ValueType.named(option.isEmpty() ? column.type() : option);
    return type == null ? AUTO : type == ValueType.LONG ? INTEGER : STRING;
  }

  Object parse(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("an id is empty");
    }
    if (this == INTEGER || (this == AUTO && ValueType.isPlainInteger(text))) {
      Object number = ValueType.LONG.parse(text);
      if (number == null) {
        throw new IllegalArgumentException("the id " + shown(text) + " is not a 64-bit integer");
      }
      return number;
    }
    if (this == AUTO && text.charAt(0) <= '9' && MANGLED.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "the id %s looks like an integer that a spreadsheet has rewritten; save it as a plain integer, or pass --id-type string"
              .formatted(shown(text)));
    }
    return checkLength(text, "id", Limits.ID_BYTES);
  }

  static String checkLength(String text, String what, int maxBytes) {
    if (text.length() > maxBytes / 3 && text.getBytes(UTF_8).length > maxBytes) {
      throw new IllegalArgumentException(
          "the %s %s has more than %d bytes".formatted(what, shown(text), maxBytes));
    }
    return text;
  }
}
