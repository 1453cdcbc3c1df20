package dev.abreast.cli;

import dev.abreast.transfer.Dialect;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that say how CSV files are written. */
final class DialectOptions {
  /** Reads a character that a shell makes hard to type, too. */
  static final class Symbol implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (text.length() == 1) {
        return text.charAt(0);
      }
      if (text.equals("\\t") || text.equalsIgnoreCase("tab")) {
        return '\t';
      }
      if (text.matches("U\\+\\p{XDigit}{4}")) {
        return (char) Integer.parseInt(text.substring(2), 16);
      }
      throw new TypeConversionException("give one character, TAB, or a code such as U+007C");
    }
  }

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      converter = Symbol.class,
      description = "Between CSV fields (default: the comma, semicolon, tab or bar in the header).")
  private @Nullable Character delimiter;

  @Option(
      names = "--array-delimiter",
      paramLabel = "CHAR",
      converter = Symbol.class,
      description = "Between the elements of a list, and between labels (default: a semicolon).")
  private @Nullable Character arrayDelimiter;

  @Option(
      names = "--quote",
      paramLabel = "CHAR",
      converter = Symbol.class,
      description =
          "Around CSV fields (default: a double quote). A backslash reads the escapes of PostgreSQL's COPY instead.")
  private @Nullable Character quote;

  @Option(
      names = "--comment",
      paramLabel = "CHAR",
      converter = Symbol.class,
      description = "Skip every line that starts with this.")
  private @Nullable Character comment;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "Stands for no value in any column, as \\N does.")
  private List<String> nulls = List.of();

  /**
   * Reads a file that is padded for the eye; there is no figure for that. It is off since space may
   * be part of a text. Turn it on where rows are padded and the header is not. See
   * journal/switches.md.
   */
  @Option(names = "--trim", description = "Drop space around text that is not quoted.")
  private boolean trim;

  /**
   * Reads the numbers of many European spreadsheets; there is no figure for that. It is off since
   * 1,234 and 40.123 would become other numbers. Turn it on for a file that is known to be so. See
   * journal/import-and-export.md, "A second look".
   */
  @Option(names = "--decimal-comma", description = "CSV numbers are written as 1.234,5.")
  private boolean decimalComma;

  Dialect get() {
    char inLists = Objects.requireNonNullElse(arrayDelimiter, Dialect.DEFAULT.arrayDelimiter());
    return new Dialect(delimiter, quote, comment, inLists, nulls, trim, decimalComma);
  }
}
