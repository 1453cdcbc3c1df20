package dev.abreast.transaction;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import org.jspecify.annotations.Nullable;

/**
 * Where a value lies in an ordered index. A greater value never has a lesser mark, but values that
 * are very close may share one.
 *
 * @param text as much of a string as the index files
 */
public record Mark(long rank, @Nullable String text) implements Comparable<Mark> {
  static final Mark FIRST = new Mark(Long.MIN_VALUE, null);
  static final Mark LAST_VALUE = new Mark(Ranks.NULL - 1, null);

  public static Mark of(@Nullable Object value) {
    if (!(value instanceof String whole)) {
      return new Mark(Ranks.of(value), null);
    }
    int end = Math.min(whole.length(), TextRanks.MOST_CHARS);
    while (end > 0 && whole.charAt(end - 1) == 0) {
      end--;
    }
    return new Mark(Ranks.of(whole), whole.substring(0, end));
  }

  /** The last that a string with this start can have. */
  static Mark lastWith(String start) {
    return of(start + String.valueOf(Character.MAX_SURROGATE).repeat(TextRanks.MOST_CHARS));
  }

  /** No value that {@code <} can compare with this one has a lesser mark. */
  Mark firstOfType() {
    return new Mark(Ranks.firstOfKind(rank), null);
  }

  /** Nor has any a greater one than this. */
  Mark lastOfType() {
    return new Mark(Ranks.lastOfKind(rank), null);
  }

  @Override
  public int compareTo(Mark other) {
    return rank != other.rank || text == null || other.text == null
        ? Long.compare(rank, other.rank)
        : Order.strings(text, other.text);
  }
}
