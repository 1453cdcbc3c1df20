package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Notices a file that puts its text in single quotes, which would otherwise stay in the text. */
final class SingleQuotes {
  static final String ADVICE =
      "pass --quote \"'\" if this file puts single quotes around fields, or --quote '\"' if they are part of the text";

  private static final class Tally {
    long values;
    long surrounded;
    @Nullable Row first;
  }

  private final List<Tally> columns = new ArrayList<>();

  static boolean surround(String text) {
    return text.length() > 2 && text.charAt(0) == '\'' && text.endsWith("'");
  }

  void observe(Row row, int column, boolean isSurrounded) {
    while (columns.size() <= column) {
      columns.add(new Tally());
    }
    Tally tally = columns.get(column);
    tally.values++;
    if (isSurrounded && tally.surrounded++ == 0) {
      tally.first = row;
    }
  }

  /** Refuses a column that has them on half of its values, and returns a note on any other. */
  Optional<String> settle() {
    Optional<String> note = Optional.empty();
    for (int i = 0; i < columns.size(); i++) {
      Tally tally = columns.get(i);
      Row row = tally.first;
      if (row != null) {
        String example = shown(String.valueOf(row.fields().get(i)));
        if (2 * tally.surrounded >= tally.values) {
          throw row.fault(example + " is in single quotes; " + ADVICE);
        }
        note =
            Optional.of(
                "%s on line %d keeps its single quotes; --quote \"'\" drops them"
                    .formatted(example, row.line()));
      }
    }
    return note;
  }
}
