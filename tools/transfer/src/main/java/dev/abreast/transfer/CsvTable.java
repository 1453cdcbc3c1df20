package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows under one header, in one CSV file or in several, as people save them: with any of four
 * separators, comments and blank rows. Every row must fit the header.
 *
 * <p>An {@code IllegalArgumentException} from whatever takes a row is blamed on the row's line.
 */
final class CsvTable {
  private static final BitSet NONE_QUOTED = new BitSet();

  private final List<TextFile> files;
  private final List<String> givenHeader;
  private final Dialect dialect;
  private @Nullable Syntax syntax;
  private final Map<TextFile, Boolean> isQuotedThroughout = new HashMap<>();
  private boolean quotesUnlikeHeader;
  private boolean quotesLessThanHeader;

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
    if (syntax == null) {
      syntax = findSyntax();
    }
    return new Reading(syntax, onHeader, onRow).run();
  }

  /** Once it has been read: whether release 0.4.0 may have found other values in it. */
  boolean wasReadOtherwise() {
    return quotesUnlikeHeader
        || (syntax != null
            && syntax.hasEscapes()
            && !dialect.hasEscapes()
            && dialect.comment() != null);
  }

  /** Once it has been read: whether release 0.5.0 may have found other values in it. */
  boolean quotesLessThanHeader() {
    return quotesLessThanHeader;
  }

  private Syntax findSyntax() throws IOException {
    Preamble top = Preamble.of(files.getFirst(), dialect, false);
    char delimiter =
        givenHeader.isEmpty() || dialect.delimiter() != null
            ? top.delimiter(dialect)
            : Separators.find(files, givenHeader.size(), dialect);
    boolean hasEscapes =
        dialect.hasEscapes()
            || (delimiter == '\t' && dialect.quote() == null && Escapes.areIn(files, dialect));
    boolean isPadded = givenHeader.isEmpty() && top.isPadded(dialect);
    return new Syntax(dialect, delimiter, hasEscapes, isPadded || dialect.trim());
  }

  /** How many fields are left without the blank ones at the end. */
  static int used(List<String> fields) {
    int used = fields.size();
    while (used > 0 && fields.get(used - 1).isBlank()) {
      used--;
    }
    return used;
  }

  List<String> fileNames() {
    return files.stream().map(TextFile::name).toList();
  }

  @Override
  public String toString() {
    return files.stream().map(file -> file.path().toString()).collect(Collectors.joining(","));
  }

  /** One pass over the files. */
  private final class Reading {
    private final Syntax syntax;
    private final Consumer<List<String>> onHeader;
    private final Consumer<Row> onRow;
    private final SingleQuotes singleQuotes = new SingleQuotes();

    /** Which fields of the latest record had quotes. */
    private BitSet quoted = NONE_QUOTED;

    private List<String> header = List.of();
    private LaterHeaders laterHeaders = new LaterHeaders(header, false);

    /** Where the file that is being read has each column. */
    private int[] places = {};

    private boolean isHeaderQuoted;
    private boolean isFileQuoted;
    private boolean isAtTopOfPart;
    private boolean beganWithComments;
    private long comments;

    /** How many fields the header's line has, with any blank ones at its end. */
    private int headerWidth;

    /** The fewest fields of a row in the file that is being read. */
    private int leastWidth;

    /** The most, of the rows whose values may have shifted. */
    private int mostWidth;

    private long widestLine;

    Reading(Syntax syntax, Consumer<List<String>> onHeader, Consumer<Row> onRow) {
      this.syntax = syntax;
      this.onHeader = onHeader;
      this.onRow = onRow;
    }

    List<String> run() throws IOException {
      if (!givenHeader.isEmpty()) {
        blame(files.getFirst(), 1, () -> setHeader(givenHeader));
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
      if (syntax.hasEscapes() && !dialect.hasEscapes()) {
        notes.add(
            "read with backslash escapes and no quotes, as PostgreSQL's COPY writes; --quote '\"' reads it as CSV");
      }
      if (syntax.trims() && !dialect.trim()) {
        notes.add(
            "space around fields is dropped unless they are quoted, as the header has it too");
      }
      return notes;
    }

    private void read(TextFile file) throws IOException {
      Preamble preamble = Preamble.of(file, dialect, !header.isEmpty());
      comments += preamble.comments();
      beganWithComments |= file.equals(files.getFirst()) && preamble.comments() > 0;
      isAtTopOfPart = true;
      leastWidth = Integer.MAX_VALUE;
      mostWidth = 0;
      if (!isQuotedThroughout.containsKey(file)) {
        isQuotedThroughout.put(file, quotesEveryField(file, preamble));
      }
      isFileQuoted = isQuotedThroughout.get(file);
      places = IntStream.range(0, header.size()).toArray();
      syntax.read(
          file,
          preamble.lines(),
          (line, fields, literal) -> {
            quoted = literal;
            blame(file, line, () -> take(file, line, withoutMark(fields)));
            requireEvenRows(file);
            return true;
          });
      quotesUnlikeHeader |= isFileQuoted && !isHeaderQuoted;
    }

    /**
     * Blank fields may pad every row alike. One more in some rows may come from a stray separator.
     */
    private void requireEvenRows(TextFile file) {
      if (mostWidth > Math.max(leastWidth, headerWidth)) {
        throw file.fault(
            widestLine,
            "this row has %d fields, and another has %d%s"
                .formatted(mostWidth, leastWidth, quotingAdvice()));
      }
    }

    private String quotingAdvice() {
      return "; put quotes around a field that holds the separator, "
          + shown(String.valueOf(syntax.delimiter()));
    }

    /** Only what may be a row counts, up to the last column. */
    private boolean quotesEveryField(TextFile file, Preamble preamble) throws IOException {
      AtomicBoolean all = new AtomicBoolean(!syntax.hasEscapes());
      AtomicInteger columns = new AtomicInteger(header.size());
      syntax.read(
          file,
          preamble.lines(),
          (_, fields, literal) -> {
            columns.compareAndSet(0, used(fields));
            boolean fits = used(fields) <= columns.get() && fields.size() >= columns.get();
            boolean counts =
                used(fields) > 0
                    && fits
                    && !(beganWithComments && isComment(fields, literal, true));
            all.compareAndSet(true, !counts || literal.nextClearBit(0) >= columns.get());
            return all.get();
          });
      return all.get();
    }

    /** Files that were joined may each have begun with a byte-order mark. */
    private List<String> withoutMark(List<String> fields) {
      String first = fields.getFirst();
      if (first.isEmpty() || first.charAt(0) != TextFile.BYTE_ORDER_MARK || quoted.get(0)) {
        return fields;
      }
      if (first.indexOf(dialect.quoteOrDefault()) == 1) {
        throw new IllegalArgumentException(
            "another file starts here, with a byte-order mark; name the files one by one");
      }
      List<String> bare = new ArrayList<>(fields);
      bare.set(0, first.substring(1));
      return bare;
    }

    private void take(TextFile file, long line, List<String> fields) {
      int used = used(fields);
      if (used == 0) {
        return;
      }
      boolean fits = used <= header.size() && fields.size() >= header.size();
      if (header.isEmpty()) {
        headerWidth = fields.size();
        takeHeader(fields.subList(0, used));
      } else if ((!fits || beganWithComments) && isComment(fields, quoted, fits)) {
        if (fields.stream().anyMatch(field -> field.lines().count() > 1)) {
          throw new IllegalArgumentException(
              "this looks like a comment, but a quote in it takes in the lines below; name its first character with --comment");
        }
        comments++;
        return;
      } else if (!takeLaterHeader(fields.subList(0, fits ? header.size() : used))) {
        if (!fits) {
          throw misfit(fields, used);
        }
        leastWidth = Math.min(leastWidth, fields.size());
        if (fields.size() > mostWidth && mayHaveShifted()) {
          mostWidth = fields.size();
          widestLine = line;
        }
        onRow.accept(row(file, line, fields));
      }
      isAtTopOfPart = false;
    }

    /** A stray separator splits a value into two fields, of which neither has quotes. */
    private boolean mayHaveShifted() {
      return IntStream.range(0, header.size()).anyMatch(i -> !quoted.get(i) && !quoted.get(i + 1));
    }

    private boolean takeLaterHeader(List<String> fields) {
      if (isAtTopOfPart) {
        Optional<int[]> own = laterHeaders.atTop(fields);
        places = own.orElse(places);
        return own.isPresent();
      }
      if (laterHeaders.isRepeated(fields)) {
        throw new IllegalArgumentException(
            "the header is repeated here; remove this line, or if its order differs, start another file with it");
      }
      return false;
    }

    private void takeHeader(List<String> fields) {
      if (dialect.quote() == null && fields.stream().anyMatch(SingleQuotes::surround)) {
        throw new IllegalArgumentException("the header has single quotes; " + SingleQuotes.ADVICE);
      }
      isHeaderQuoted = quoted.nextClearBit(0) >= fields.size();
      setHeader(fields);
    }

    private void setHeader(List<String> fields) {
      header = fields;
      laterHeaders = new LaterHeaders(header, !givenHeader.isEmpty());
      places = IntStream.range(0, header.size()).toArray();
      onHeader.accept(header);
    }

    private boolean isComment(List<String> fields, BitSet inQuotes, boolean fits) {
      return dialect.comment() == null
          && !inQuotes.get(0)
          && !fields.getFirst().isEmpty()
          && "#/".indexOf(fields.getFirst().charAt(0)) >= 0
          && Preamble.isComment(String.join(String.valueOf(syntax.delimiter()), fields), fits);
    }

    private Row row(TextFile file, long line, List<String> fields) {
      // Where every field is quoted, "" is the only way to write no value.
      boolean isAllQuoted = isFileQuoted && quoted.nextClearBit(0) >= header.size();
      List<@Nullable String> values = new ArrayList<>(header.size());
      BitSet inQuotes = quoted.isEmpty() ? NONE_QUOTED : new BitSet();
      Row row = new Row(file, line, values, inQuotes);
      for (int i = 0; i < header.size(); i++) {
        String text = fields.get(places[i]);
        boolean isQuoted = quoted.get(places[i]);
        if (isQuoted) {
          inQuotes.set(i);
        }
        boolean isLiteral = isQuoted && !isAllQuoted;
        boolean spellsNull =
            text.isEmpty() || text.equals(Escapes.NULL) || dialect.nulls().contains(text);
        boolean isNull = !isLiteral && spellsNull;
        quotesLessThanHeader |=
            isLiteral && spellsNull && isHeaderQuoted && quoted.nextClearBit(0) >= header.size();
        values.add(isNull ? null : text);
        if (!isNull && dialect.quote() == null && !syntax.hasEscapes()) {
          singleQuotes.observe(row, i, !isQuoted && SingleQuotes.surround(text));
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
                  : quotingAdvice();
      return new IllegalArgumentException(
          "this row has %d fields, and the header has %d%s"
              .formatted(fields.size(), header.size(), advice));
    }
  }

  private static void blame(TextFile file, long line, Runnable work) {
    try {
      work.run();
    } catch (IllegalArgumentException e) {
      throw file.fault(line, requireNonNullElse(e.getMessage(), e.toString()));
    }
  }
}
