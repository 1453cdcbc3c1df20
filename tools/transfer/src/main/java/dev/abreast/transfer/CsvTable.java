package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows under one header, in one CSV file or in several, as people save them: with any of four
 * separators, comments and blank rows. Every row must fit the header.
 *
 * <p>An {@code IllegalArgumentException} from whatever takes a row is blamed on the row's line.
 */
final class CsvTable {
  /** Read after the file's own text. Inside a field, it shows that a quote was left open. */
  private static final String END_MARK = "\u0000end of file\u0000";

  /** How PostgreSQL and MySQL write null. */
  private static final String NULL = "\\N";

  private static final BitSet NONE_QUOTED = new BitSet();

  private final List<TextFile> files;
  private final List<String> givenHeader;
  private final Dialect dialect;

  /**
   * @param givenHeader the names of the columns, or empty if the first file starts with them
   */
  CsvTable(List<TextFile> files, List<String> givenHeader, Dialect dialect) {
    this.files = files;
    this.givenHeader = givenHeader;
    this.dialect = dialect;
  }

  /** Returns a note for each thing in the files that was not taken as it stands. */
  List<String> read(Consumer<List<String>> onHeader, Consumer<Row> onRow) throws IOException {
    return new Reading(onHeader, onRow).run();
  }

  @Override
  public String toString() {
    return files.stream().map(file -> file.path().toString()).collect(Collectors.joining(","));
  }

  /** One pass over the files. */
  private final class Reading implements FieldModifier {
    private final Consumer<List<String>> onHeader;
    private final Consumer<Row> onRow;
    private final Preamble top = Preamble.of(files.getFirst(), dialect);
    private final char delimiter = top.delimiter(dialect);
    private final boolean isPadded = givenHeader.isEmpty() && top.isPadded(dialect);
    private final boolean trims = isPadded || dialect.trim();
    private final SingleQuotes singleQuotes = new SingleQuotes();

    /** Which fields of the latest record had quotes. */
    private final BitSet quoted = new BitSet();

    private List<String> header = List.of();
    private boolean isHeaderQuoted;
    private boolean isAtTopOfPart;
    private long comments;

    Reading(Consumer<List<String>> onHeader, Consumer<Row> onRow) throws IOException {
      this.onHeader = onHeader;
      this.onRow = onRow;
    }

    List<String> run() throws IOException {
      if (!givenHeader.isEmpty()) {
        header = givenHeader;
        blame(files.getFirst(), 1, () -> onHeader.accept(header));
      }
      for (TextFile file : files) {
        read(file);
        if (header.isEmpty()) {
          throw file.fault(1, "the file is empty; its first line must name the columns");
        }
      }
      List<String> notes = new ArrayList<>(singleQuotes.settle().stream().toList());
      if (comments > 0) {
        notes.add("%,d lines are skipped as comments".formatted(comments));
      }
      if (isPadded && !dialect.trim()) {
        notes.add(
            "space around fields is dropped unless they are quoted, as the header has it too");
      }
      return notes;
    }

    @Override
    public String modify(long line, int index, boolean isQuoted, String field) {
      quoted.set(index, isQuoted);
      return trims && !isQuoted ? field.strip() : field;
    }

    private void read(TextFile file) throws IOException {
      Preamble preamble = Preamble.of(file, dialect);
      comments += preamble.comments();
      isAtTopOfPart = true;
      file.read(text -> {
        for (long i = 0; i < preamble.lines(); i++) {
          text.readLine();
        }
        Iterator<CsvRecord> records = parse(text).iterator();
        for (long line = preamble.lines() + 1; hasNext(records, file, line); ) {
          CsvRecord record = records.next();
          long at = preamble.lines() + record.getStartingLineNumber();
          blame(file, at, () -> take(file, at, record.getFields()));
          line = at;
        }
      });
    }

    private void take(TextFile file, long line, List<String> fields) {
      int used = fields.size();
      while (used > 0 && fields.get(used - 1).isBlank()) {
        used--;
      }
      if (used == 0 || fields.getFirst().equals(END_MARK)) {
        return;
      }
      if (fields.getLast().endsWith(END_MARK)) {
        throw new IllegalArgumentException("a quote opens in this row, and never closes");
      }
      boolean fits = used <= header.size() && fields.size() >= header.size();
      if (header.isEmpty()) {
        takeHeader(fields.subList(0, used));
      } else if ((!fits || top.comments() > 0) && isComment(fields)) {
        comments++;
      } else if (!fits) {
        throw misfit(fields, used);
      } else if (fields.getFirst().equals(header.getFirst())
          && fields.subList(0, used).equals(header)
          && !isAtTopOfPart) {
        throw new IllegalArgumentException("the header is repeated here; remove this line");
      } else if (!isAtTopOfPart || !names(fields.subList(0, used)).equals(names(header))) {
        onRow.accept(row(file, line, fields));
      }
      isAtTopOfPart = false;
    }

    private void takeHeader(List<String> fields) {
      if (dialect.quote() == null && fields.stream().anyMatch(SingleQuotes::surround)) {
        throw new IllegalArgumentException("the header has single quotes; " + SingleQuotes.ADVICE);
      }
      header = fields;
      isHeaderQuoted = quoted.nextClearBit(0) >= fields.size();
      onHeader.accept(header);
    }

    private boolean isComment(List<String> fields) {
      return dialect.comment() == null
          && !quoted.get(0)
          && !fields.getFirst().isEmpty()
          && "#/".indexOf(fields.getFirst().charAt(0)) >= 0
          && Preamble.looksLikeComment(String.join(String.valueOf(delimiter), fields));
    }

    private Row row(TextFile file, long line, List<String> fields) {
      // Where every field is quoted, "" is the only way to write no value.
      boolean isAllQuoted = isHeaderQuoted && quoted.nextClearBit(0) >= header.size();
      List<@Nullable String> values = new ArrayList<>(header.size());
      Row row =
          new Row(file, line, values, quoted.isEmpty() ? NONE_QUOTED : (BitSet) quoted.clone());
      for (int i = 0; i < header.size(); i++) {
        String text = fields.get(i);
        boolean isLiteral = quoted.get(i) && !isAllQuoted;
        boolean isNull =
            !isLiteral && (text.isEmpty() || text.equals(NULL) || dialect.nulls().contains(text));
        values.add(isNull ? null : text);
        if (!isNull && dialect.quote() == null) {
          singleQuotes.observe(row, i, !quoted.get(i) && SingleQuotes.surround(text));
        }
      }
      return row;
    }

    private IllegalArgumentException misfit(List<String> fields, int used) {
      String advice =
          used <= header.size()
              ? ""
              : dialect.quote() == null && fields.stream().anyMatch(text -> text.startsWith("'"))
                  ? "; " + SingleQuotes.ADVICE
                  : "; put quotes around a field that holds the separator, "
                      + shown(String.valueOf(delimiter));
      return new IllegalArgumentException(
          "this row has %d fields, and the header has %d%s"
              .formatted(fields.size(), header.size(), advice));
    }

    private CsvReader<CsvRecord> parse(Reader text) {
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
      return builder.build(CsvRecordHandler.of(fields -> fields.fieldModifier(this)), marked(text));
    }
  }

  /** A file of rows may start with a header of its own, which lacks the types. */
  private static List<String> names(List<String> fields) {
    return fields.stream().map(field -> Heading.parse(0, field).name()).toList();
  }

  private static void blame(TextFile file, long line, Runnable work) {
    try {
      work.run();
    } catch (IllegalArgumentException e) {
      throw file.fault(line, requireNonNullElse(e.getMessage(), e.toString()));
    }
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
