package dev.abreast.transfer;

/**
 * The first and the last line of an export, by which an import tells a whole one from one that is
 * cut between two lines. Both are commits that change nothing, so any reader of commits takes them.
 */
final class ExportMarks {
  static final String FIRST = mark("begins");
  static final String LAST = mark("ends");

  private final TextFile file;
  private boolean wereSeen;

  /** The line on which an export began that has not ended, or 0. */
  private long openSince;

  /** Follows one reading of this file, which may hold several exports. */
  ExportMarks(TextFile file) {
    this.file = file;
  }

  private static String mark(String id) {
    return "{\"if\":[{\"absent\":[\"_Export\",\"" + id + "\"]}],\"do\":[]}";
  }

  /** Whether this next line is a mark. */
  boolean take(long number, String line) {
    if (line.equals(FIRST)) {
      requireEnded();
      openSince = number;
    } else if (line.equals(LAST)) {
      openSince = 0;
    } else {
      return false;
    }
    wereSeen = true;
    return true;
  }

  boolean wereSeen() {
    return wereSeen;
  }

  void requireEnded() {
    if (openSince > 0) {
      throw file.fault(
          openSince,
          "the export that begins here is cut short, since its last line is missing. Export again, or take out this line to load only a part");
    }
  }
}
