package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The text format of PostgreSQL's COPY, which has tabs, backslash escapes and no quotes. It looks
 * like CSV with tabs, so an instance weighs the signs of each in one table's files.
 */
final class Escapes {
  /** As {@code --quote}, it asks for this format. */
  static final char BACKSLASH = '\\';

  /** How PostgreSQL and MySQL write null. */
  static final String NULL = "\\N";

  private static final String LETTERS = "\\bfnrtv0";
  private static final String MEANINGS = "\\\b\f\n\r\t\u000B\0";
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"]++|\"\")*+\"");

  private int columns;
  private boolean isRuledOut;
  private boolean hasNull;

  /** A doubled backslash or a lone quote, which CSV seldom has. */
  private boolean hasStrongSign;

  /** The first field that the two formats read differently, even with no null in the files. */
  private @Nullable IllegalArgumentException firstDoubt;

  private @Nullable IllegalArgumentException firstQuoted;

  private Escapes() {}

  /** Whether files with tabs are in this format. Throws if they may be in either. */
  static boolean areIn(List<TextFile> files, Dialect dialect) throws IOException {
    Escapes signs = new Escapes();
    for (TextFile file : files) {
      long skipped = Preamble.of(file, dialect, false).lines();
      file.read(text -> {
        long at = 0;
        for (String line; !signs.isRuledOut && (line = text.readLine()) != null; ) {
          boolean isComment = dialect.comment() != null && line.indexOf(dialect.comment()) == 0;
          if (++at > skipped && !line.isBlank() && !isComment) {
            signs.observe(file, at, line);
          }
        }
      });
    }
    return signs.settle();
  }

  /** A line's fields. {@code escaped} gets those that had an escape. */
  static List<String> split(String line, char delimiter, BitSet escaped, TextFile file, long at) {
    List<String> fields = new ArrayList<>();
    StringBuilder field = new StringBuilder();
    for (int i = 0; i < line.length(); i++) {
      char c = line.charAt(i);
      if (c == delimiter) {
        fields.add(field.toString());
        field.setLength(0);
      } else if (c != BACKSLASH || (field.isEmpty() && line.startsWith(NULL, i))) {
        field.append(c);
      } else {
        int letter = ++i < line.length() ? LETTERS.indexOf(line.charAt(i)) : -1;
        if (letter < 0 && line.indexOf(delimiter, i) != i) {
          throw file.fault(at, "a backslash here starts no escape; write it twice");
        }
        field.append(letter < 0 ? delimiter : MEANINGS.charAt(letter));
        escaped.set(fields.size());
      }
    }
    fields.add(field.toString());
    return fields;
  }

  private void observe(TextFile file, long at, String line) {
    String[] fields = line.split("\t", -1);
    if (columns == 0) {
      columns = fields.length;
      isRuledOut = List.of(fields).stream().allMatch(QUOTED.asMatchPredicate());
    }
    if (fields.length != columns) {
      isRuledOut |= !Preamble.looksLikeComment(line);
      return;
    }
    for (String field : fields) {
      if (field.equals(NULL)) {
        hasNull = true;
        continue;
      }
      boolean isQuoted = field.startsWith("\"") && QUOTED.matcher(field).matches();
      boolean hasLoneQuote = field.startsWith("\"") && !isQuoted;
      hasStrongSign |= hasLoneQuote;
      for (int i = field.indexOf(BACKSLASH); i >= 0; i = field.indexOf(BACKSLASH, i + 2)) {
        isRuledOut |= i + 1 == field.length() || LETTERS.indexOf(field.charAt(i + 1)) < 0;
        hasStrongSign |= field.startsWith("\\\\", i);
      }
      if (firstDoubt == null && (hasLoneQuote || field.indexOf(BACKSLASH) >= 0)) {
        firstDoubt = doubt(file, at, field);
      }
      if (firstQuoted == null && isQuoted) {
        firstQuoted = doubt(file, at, field);
      }
    }
  }

  private boolean settle() {
    if (isRuledOut || (hasNull && hasStrongSign)) {
      return !isRuledOut;
    }
    IllegalArgumentException doubt = firstDoubt == null && hasNull ? firstQuoted : firstDoubt;
    if (doubt != null) {
      throw doubt;
    }
    return false;
  }

  private static IllegalArgumentException doubt(TextFile file, long at, String field) {
    return file.fault(
        at,
        shown(field)
            + " can be read in two ways: pass --quote '\\' if this file has backslash escapes and no quotes, as PostgreSQL's COPY writes by default, or --quote '\"' if it is CSV with tabs");
  }
}
