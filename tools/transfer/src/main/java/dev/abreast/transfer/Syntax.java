package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * Cuts a file into records and fields.
 *
 * @param hasEscapes whether it has {@link Escapes} in place of quotes
 * @param trims whether to drop space around fields that are not quoted
 */
record Syntax(Dialect dialect, char delimiter, boolean hasEscapes, boolean trims) {
  /**
   * Read after the file's own text, which can't end in half a surrogate pair. Inside a field, it
   * shows that a quote was left open.
   */
  private static final String END_MARK = String.valueOf(Character.MIN_HIGH_SURROGATE);

  static {
    // The default parser takes the LF after "a\rb" for the end of a CRLF, and so joins two rows.
    System.setProperty("de.siegmar.fastcsv.relaxed", "true");
  }

  interface Records {
    /**
     * Takes a record, and says whether to read on.
     *
     * @param quoted which fields are to be taken literally. It holds only during the call
     */
    boolean take(long line, List<String> fields, BitSet quoted);
  }

  /** Reads from after this many lines. */
  void read(TextFile file, long skippedLines, Records out) throws IOException {
    file.read(text -> {
      for (long i = 0; i < skippedLines; i++) {
        text.readLine();
      }
      if (hasEscapes) {
        readEscaped(file, text, skippedLines, out);
      } else {
        readQuoted(file, text, skippedLines, out);
      }
    });
  }

  private void readEscaped(TextFile file, BufferedReader text, long skippedLines, Records out)
      throws IOException {
    long at = skippedLines;
    for (String line; (line = text.readLine()) != null; ) {
      at++;
      if (dialect.comment() != null && line.indexOf(dialect.comment()) == 0) {
        continue;
      }
      BitSet escaped = new BitSet();
      List<String> fields = Escapes.split(line, delimiter, escaped, file, at);
      if (!out.take(at, trims ? fields.stream().map(String::strip).toList() : fields, escaped)) {
        return;
      }
    }
  }

  private void readQuoted(TextFile file, Reader text, long skippedLines, Records out) {
    BitSet quoted = new BitSet();
    FieldModifier modifier =
        new FieldModifier() {
          @Override
          public String modify(long line, int index, boolean isQuoted, String field) {
            quoted.set(index, isQuoted);
            return trims && !isQuoted ? field.strip() : field;
          }
        };
    Iterator<CsvRecord> records = parse(text, modifier).iterator();
    for (long line = skippedLines + 1; hasNext(records, file, line); ) {
      CsvRecord record = records.next();
      line = skippedLines + record.getStartingLineNumber();
      List<String> fields = record.getFields();
      if (fields.getFirst().equals(END_MARK)) {
        return;
      }
      if (fields.getLast().endsWith(END_MARK)) {
        throw file.fault(line, "a quote opens in this row, and never closes");
      }
      if (!out.take(line, fields, quoted)) {
        return;
      }
    }
  }

  private CsvReader<CsvRecord> parse(Reader text, FieldModifier modifier) {
    var builder =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(dialect.quoteOrDefault())
            .trimWhitespacesAroundQuotes(trims && delimiter > ' ')
            .allowExtraFields(true)
            .allowMissingFields(true);
    if (dialect.comment() != null) {
      builder.commentCharacter(dialect.comment()).commentStrategy(CommentStrategy.SKIP);
    }
    return builder.build(
        CsvRecordHandler.of(fields -> fields.fieldModifier(modifier)), marked(text));
  }

  private static boolean hasNext(Iterator<CsvRecord> records, TextFile file, long lastLine) {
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
