package dev.abreast.transfer;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows of a CSV file, as people save them: with any of four separators, blank rows, and space
 * around fields that are not quoted. Every row must fit the header.
 */
final class CsvFile {
  private static final int MAX_HEADER_CHARS = 1 << 20;

  /** Read after the file's own text. Inside a field, it shows that a quote was left open. */
  private static final String END_MARK = "\u0000end of file\u0000";

  /** Excel's first line, {@code sep=;}, once it has been split at that separator. */
  private static final String SEPARATOR_HINT = "sep=";

  private static final FieldModifier STRIP_UNQUOTED =
      new FieldModifier() {
        @Override
        public String modify(long line, int index, boolean quoted, String field) {
          return quoted ? field : field.strip();
        }
      };

  /** Takes a row. An {@code IllegalArgumentException} is blamed on its line. */
  interface RowVisitor {
    void row(long line, List<String> fields);
  }

  final TextFile file;
  private List<String> header = List.of();

  CsvFile(TextFile file) {
    this.file = file;
  }

  /** Gives the first row that isn't blank to {@code onHeader}, and the others to {@code onRow}. */
  void read(RowVisitor onHeader, RowVisitor onRow) throws IOException {
    header = List.of();
    file.read(text -> {
      Iterator<CsvRecord> records = parse(text).iterator();
      for (long line = 1; hasNext(records, line); ) {
        CsvRecord record = records.next();
        line = record.getStartingLineNumber();
        try {
          take(line, record.getFields(), onHeader, onRow);
        } catch (IllegalArgumentException e) {
          throw file.fault(line, requireNonNullElse(e.getMessage(), e.toString()));
        }
      }
    });
    if (header.isEmpty()) {
      throw file.fault(1, "the file is empty; its first line must name the columns");
    }
  }

  private void take(long line, List<String> fields, RowVisitor onHeader, RowVisitor onRow) {
    int used = fields.size();
    while (used > 0 && fields.get(used - 1).isEmpty()) {
      used--;
    }
    if (used == 0 || fields.getFirst().equals(END_MARK)) {
      return;
    }
    if (fields.getLast().endsWith(END_MARK)) {
      throw new IllegalArgumentException("a quote opens in this row, and never closes");
    }
    if (line == 1 && used == 1 && fields.getFirst().equals(SEPARATOR_HINT)) {
      return;
    }
    if (header.isEmpty()) {
      header = fields.subList(0, used);
      onHeader.row(line, header);
    } else if (used > header.size() || fields.size() < header.size()) {
      throw new IllegalArgumentException(
          "this row has %d fields, and the header has %d%s"
              .formatted(
                  fields.size(),
                  header.size(),
                  used > header.size()
                      ? "; put quotes around a field that holds the separator"
                      : ""));
    } else if (fields.getFirst().equals(header.getFirst())
        && fields.subList(0, used).equals(header)) {
      throw new IllegalArgumentException("the header is repeated here; remove this line");
    } else {
      onRow.row(line, fields);
    }
  }

  private boolean hasNext(Iterator<CsvRecord> records, long lastLine) {
    try {
      return records.hasNext();
    } catch (CsvParseException e) {
      Throwable cause = requireNonNullElse(e.getCause(), e);
      if (cause instanceof UncheckedIOException unreadable) {
        throw unreadable;
      }
      throw file.fault(
          lastLine,
          "the row after this one is not well-formed CSV; look at its quotes (%s)"
              .formatted(requireNonNull(cause.getMessage()).lines().findFirst().orElse("")));
    }
  }

  private static CsvReader<CsvRecord> parse(BufferedReader text) throws IOException {
    return CsvReader.builder()
        .fieldSeparator(separator(text))
        .allowExtraFields(true)
        .allowMissingFields(true)
        .build(CsvRecordHandler.of(fields -> fields.fieldModifier(STRIP_UNQUOTED)), marked(text));
  }

  /** The separator that the header has most of, outside quotes. */
  private static char separator(BufferedReader text) throws IOException {
    text.mark(MAX_HEADER_CHARS);
    String header = text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
    text.reset();
    String unquoted = header.replaceAll("\"[^\"]*\"|\\{[^}]*}", "");
    return Stream.of(',', ';', '\t', '|')
        .max(comparingLong(candidate -> unquoted.chars().filter(c -> c == candidate).count()))
        .orElseThrow();
  }

  /** The text, and then a line of {@link #END_MARK}. */
  private static Reader marked(Reader text) {
    Reader end = Reader.of("\n" + END_MARK);
    return new Reader() {
      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        int count = text.read(buffer, offset, length);
        return count >= 0 ? count : end.read(buffer, offset, length);
      }

      @Override
      public void close() {}
    };
  }
}
