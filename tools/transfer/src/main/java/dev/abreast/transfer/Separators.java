package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Finds the separator of files that have no header to show it, by the number of their columns. */
final class Separators {
  private Separators() {}

  /** Throws if several separators give every row that many fields. */
  static char find(List<TextFile> files, int columns, Dialect dialect) throws IOException {
    for (TextFile file : files) {
      Preamble top = Preamble.of(file, dialect, false);
      if (!top.firstRow().isEmpty()) {
        return choose(files, file, top, columns, dialect);
      }
    }
    return ',';
  }

  private static char choose(
      List<TextFile> files, TextFile first, Preamble top, int columns, Dialect dialect)
      throws IOException {
    List<Character> present = top.separators(dialect);
    List<Character> fitting = new ArrayList<>();
    for (int i = 0; present.size() > 1 && columns > 1 && i < present.size(); i++) {
      if (fits(files, new Syntax(dialect, present.get(i), dialect.hasEscapes(), true), columns)) {
        fitting.add(present.get(i));
      }
    }
    if (fitting.size() > 1 && dialect.decimalComma()) {
      fitting.remove((Character) ',');
    }
    // Text seldom has a tab, unless that pads another separator.
    if (fitting.contains('\t') && !top.firstRow().matches("(?s).*[,;|]\t.*")) {
      return '\t';
    }
    if (fitting.size() > 1) {
      throw first.fault(
          top.lines() + 1,
          "%s each part the rows into %d fields; say which is the separator with --delimiter"
              .formatted(
                  fitting.stream()
                      .map(c -> c == '\t' ? "TAB" : "\"" + c + "\"")
                      .collect(joining(" and ")),
                  columns));
    }
    return fitting.isEmpty() ? top.delimiter(dialect) : fitting.getFirst();
  }

  private static boolean fits(List<TextFile> files, Syntax syntax, int columns) throws IOException {
    AtomicBoolean fits = new AtomicBoolean(true);
    for (int i = 0; i < files.size() && fits.get(); i++) {
      TextFile file = files.get(i);
      try {
        syntax.read(
            file,
            Preamble.of(file, syntax.dialect(), false).lines(),
            (_, fields, _) -> {
              int used = CsvTable.used(fields);
              fits.set(
                  used == 0
                      || (used <= columns && fields.size() >= columns)
                      || Preamble.looksLikeComment(fields.getFirst()));
              return fits.get();
            });
      } catch (IllegalArgumentException malformed) {
        return false;
      }
    }
    return fits.get();
  }
}
