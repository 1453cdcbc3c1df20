package dev.abreast.transfer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the CSV files of an import are written.
 *
 * @param delimiter between fields, or null to go by each table's first line
 * @param quote or null for double quotes, with a check that the files don't use single ones. A
 *     backslash stands for escapes in place of quotes
 * @param comment starts each line to skip, or null to skip only what is plainly a comment
 * @param arrayDelimiter between a list's elements, and between labels
 * @param nulls what stands for no value in any column, besides nothing and {@code \N}
 * @param trim whether to drop space around text that is not quoted
 * @param decimalComma whether numbers are written as 1.234,5
 */
public record Dialect(
    @Nullable Character delimiter,
    @Nullable Character quote,
    @Nullable Character comment,
    char arrayDelimiter,
    List<String> nulls,
    boolean trim,
    boolean decimalComma) {
  public static final Dialect DEFAULT = new Dialect(null, null, null, ';', List.of(), false, false);

  boolean hasEscapes() {
    return quote != null && quote == Escapes.BACKSLASH;
  }

  char quoteOrDefault() {
    return quote == null || hasEscapes() ? '"' : quote;
  }

  List<String> elements(String list) {
    String delimiter = (Character.isLetterOrDigit(arrayDelimiter) ? "" : "\\") + arrayDelimiter;
    return List.of(list.split(delimiter, -1));
  }
}
