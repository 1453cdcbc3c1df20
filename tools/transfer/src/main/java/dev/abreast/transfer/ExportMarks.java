package dev.abreast.transfer;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The first and the last line of an export, by which an import tells a whole one from one that is
 * cut between two lines. Both are commits that change nothing, so any reader of commits takes them.
 */
final class ExportMarks {
  static final String FIRST = mark("begins");
  static final String LAST = mark("ends");

  /** Comes before the last line if the export has left something out. */
  static final String INCOMPLETE = mark("incomplete");

  private boolean wereSeen;
  private boolean isIncomplete;

  /** What is wrong if the export that has begun never ends, or null if none has begun. */
  private @Nullable IllegalArgumentException unended;

  private static String mark(String id) {
    return "{\"if\":[{\"absent\":[\"_Export\",\"" + id + "\"]}],\"do\":[]}";
  }

  static boolean isMark(String line) {
    return line.equals(FIRST) || line.equals(LAST) || line.equals(INCOMPLETE);
  }

  /** Takes the next mark of an import, which may hold several exports, each in several files. */
  void take(TextFile file, long number, String mark) {
    wereSeen = true;
    if (mark.equals(FIRST)) {
      requireEnded();
      unended =
          file.fault(
              number,
              "the export that begins here is cut short, since its last line is missing. Export again, or take out this line to load only a part");
    } else if (mark.equals(INCOMPLETE)) {
      isIncomplete = true;
    } else {
      unended = null;
    }
  }

  /** Releases before 0.6.0 count marks as batches. */
  boolean wereSeen() {
    return wereSeen;
  }

  /** Whether the marks so far have begun an export, and not ended it. */
  boolean isWithinExport() {
    return unended != null;
  }

  /** Throws if an export says that it lacks a part of its graph. */
  void requireWhole() throws IOException {
    if (isIncomplete) {
      throw new IOException(
          "the export lacks values that it named as left out when it was written. A backup of its graph holds those too, and 'abreast restore --data' keeps them");
    }
  }

  void requireEnded() {
    if (unended != null) {
      throw unended;
    }
  }
}
