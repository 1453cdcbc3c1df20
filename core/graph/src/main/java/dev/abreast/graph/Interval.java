package dev.abreast.graph;

import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The values from {@code low} up to and with {@code high} on some {@link Axis}. A rank holds only
 * the start of a string, so an end that is a string may be given in full as well.
 *
 * @param first nothing in the interval is before this string
 * @param last nothing in it is after this string, except strings that start with it
 */
public record Interval(long low, long high, @Nullable String first, @Nullable String last) {
  public static final Interval ALL = new Interval(Long.MIN_VALUE, Long.MAX_VALUE);

  public Interval(long low, long high) {
    this(low, high, null, null);
  }

  /** The strings that start with this one. */
  public static Interval ofStart(String start) {
    return new Interval(Ranks.of(start), TextRanks.lastWithPrefix(start), start, start);
  }

  /** What is in both, given the order of strings. */
  public Interval and(Interval other, Comparator<String> order) {
    boolean startsLater =
        low != other.low
            ? low > other.low
            : other.first == null || (first != null && order.compare(first, other.first) > 0);
    boolean endsSooner;
    if (last == null || other.last == null) {
      endsSooner = high != other.high ? high < other.high : other.last == null;
    } else {
      endsSooner =
          last.startsWith(other.last)
              || (!other.last.startsWith(last) && order.compare(last, other.last) < 0);
    }
    return new Interval(
        Math.max(low, other.low),
        Math.min(high, other.high),
        startsLater ? first : other.first,
        endsSooner ? last : other.last);
  }

  /** An interval for each field of an index that has two. */
  public record Box(Interval across, Interval down) {}
}
