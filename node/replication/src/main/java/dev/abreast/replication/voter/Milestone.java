package dev.abreast.replication.voter;

import dev.abreast.graph.Head;
import java.util.HexFormat;

/** A revision of one history, as an operator copies it from one recovery to another. */
public record Milestone(long revision, long digest) {
  static Milestone of(Head head) {
    return new Milestone(head.revision(), head.digest());
  }

  /** Reads what {@link #toString} wrote. */
  public static Milestone parse(String text) {
    if (!text.matches("\\d{1,18}-\\p{XDigit}{16}")) {
      throw new IllegalArgumentException(
          "a confirmed commit is written as 'abreast recover' prints it, such as 30-9c41d07be2a6f358");
    }
    int dash = text.indexOf('-');
    return new Milestone(
        Long.parseLong(text, 0, dash, 10), HexFormat.fromHexDigitsToLong(text.substring(dash + 1)));
  }

  @Override
  public String toString() {
    return revision + "-" + HexFormat.of().toHexDigits(digest);
  }
}
