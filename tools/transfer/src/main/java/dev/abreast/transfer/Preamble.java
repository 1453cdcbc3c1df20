package dev.abreast.transfer;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What stands above the first row of a CSV file: blank lines, comments, and Excel's {@code sep=;}.
 *
 * @param lines how many lines it takes
 * @param comments how many of them are comments
 * @param firstRow the line after it, or empty
 */
record Preamble(long lines, long comments, String firstRow) {
  /** Not {@code #,id} or {@code #id,name}, which are headers. */
  private static final Pattern COMMENT =
      Pattern.compile("(#[ #].*|#[^,;\t|]*|// .*)", Pattern.DOTALL);

  /** Not {@code #java} or {@code ##,5}, which may be rows. */
  private static final Pattern PLAIN_COMMENT = Pattern.compile("#+( .*)?|// .*", Pattern.DOTALL);

  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  private static final Pattern SEPARATOR_HINT = Pattern.compile("\"?sep=.\"?");

  /**
   * @param mayLackHeader whether a row of data may come first
   */
  static Preamble of(TextFile file, Dialect dialect, boolean mayLackHeader) throws IOException {
    List<Preamble> found = new ArrayList<>();
    file.read(text -> {
      long lines = 0;
      long comments = 0;
      String line;
      for (; (line = text.readLine()) != null; lines++) {
        if (dialect.comment() == null
            ? isComment(line, mayLackHeader)
            : line.indexOf(dialect.comment()) == 0) {
          comments++;
        } else if (!line.isBlank() && !SEPARATOR_HINT.matcher(line).matches()) {
          break;
        }
      }
      found.add(new Preamble(lines, comments, line == null ? "" : line));
    });
    return found.getFirst();
  }

  static boolean looksLikeComment(String line) {
    return COMMENT.matcher(line).matches();
  }

  static boolean isComment(String line, boolean mayBeRow) {
    return mayBeRow ? PLAIN_COMMENT.matcher(line).matches() : looksLikeComment(line);
  }

  /** The separators that the first row has, outside quotes. */
  List<Character> separators(Dialect dialect) {
    String bare = withoutQuoted(dialect, "");
    return SEPARATORS.stream().filter(candidate -> bare.indexOf(candidate) >= 0).toList();
  }

  /** The separator that the first row has most of, outside quotes. */
  char delimiter(Dialect dialect) {
    if (dialect.delimiter() != null) {
      return dialect.delimiter();
    }
    String bare = withoutQuoted(dialect, "");
    return SEPARATORS.stream()
        .max(comparingLong(candidate -> bare.chars().filter(c -> c == candidate).count()))
        .orElseThrow();
  }

  /** Whether the first row is laid out for the eye, with space after its separators. */
  boolean isPadded(Dialect dialect) {
    return withoutQuoted(dialect, "x").contains(delimiter(dialect) + " ");
  }

  private String withoutQuoted(Dialect dialect, String standIn) {
    String quote = Pattern.quote(String.valueOf(dialect.quoteOrDefault()));
    return firstRow.replaceAll(quote + ".*?" + quote + "|\\{[^}]*}", standIn);
  }
}
