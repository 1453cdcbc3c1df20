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

  /** An integer as pandas writes it in a column with gaps. A longer one may have been rounded. */
  private static final Pattern WHOLE_FLOAT = Pattern.compile("^(-?\\d{1,15})\\.0+$");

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
      Object number =
          ValueType.LONG.parse(
              this == INTEGER && text.indexOf('.') > 0
                  ? WHOLE_FLOAT.matcher(text).replaceFirst("$1")
                  : text);
      if (number == null) {
        throw new IllegalArgumentException("the id " + shown(text) + " is not a 64-bit integer");
      }
      return number;
    }
    if (this == AUTO && text.charAt(0) <= '9' && MANGLED.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "the id %s looks like an integer that a spreadsheet has rewritten; pass --id-type integer to read 17.0 as 17, or --id-type string to keep the text"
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
