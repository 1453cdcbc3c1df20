package dev.abreast.transfer;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices a spreadsheet's row of totals at the end of a table of vertices, by any two of three
 * signs: a word for a total, the only id that is not an integer, and the sum of a column.
 */
final class TotalRow {
  private static final Pattern WORD =
      Pattern.compile(
          "(grand |sub-?)?(totals?|totale|totaal|sum|summe|somme|suma|gesamt\\w*|итого|合計|合计)\\s*:?",
          Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

  private @Nullable Row last;
  private boolean lastHasTextId;
  private long rows;
  private long textIds;

  void observe(Row row, Object id) {
    last = row;
    lastHasTextId = id instanceof String;
    rows++;
    textIds += lastHasTextId ? 1 : 0;
  }

  void refuse(Header header) {
    if (last == null || rows < 2) {
      return;
    }
    boolean hasWord =
        last.fields().stream()
            .anyMatch(text -> text != null && WORD.matcher(text.strip()).matches());
    long signs =
        Stream.of(hasWord, lastHasTextId && textIds == 1, rows > 2 && header.hasSum(last))
            .filter(Boolean::booleanValue)
            .count();
    if (signs >= 2) {
      throw last.fault(
          "this looks like a row of totals, which would load as a vertex; remove it, or move it up if it is data");
    }
  }
}
