package dev.abreast.transaction;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.transaction.Data.Index;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of an ordered index, with both its ends, and the way to go through it.
 *
 * @param group the value of each of the index's {@linkplain Index#groups groups}, or null for none
 */
public record Span(
    Index index, List<@Nullable Object> group, Mark first, Mark last, boolean descends) {
  /** All of one group. */
  static Span whole(Index index, List<@Nullable Object> group) {
    return new Span(index, group, Mark.FIRST, Mark.of(null), false);
  }

  /** Compares two marks by which comes sooner. */
  public int compare(Mark a, Mark b) {
    return descends ? b.compareTo(a) : a.compareTo(b);
  }

  public boolean isEmpty() {
    return compare(first, last) > 0;
  }

  public boolean contains(Mark mark) {
    return compare(first, mark) <= 0 && compare(mark, last) <= 0;
  }

  /** Whether a value is the one at a position of its group. */
  public boolean hasInGroup(int position, @Nullable Object value) {
    Object wanted = group.get(position);
    return wanted == null ? value == null : Logic.accepts(Equality.equal(wanted, value));
  }

  /** The same stretch of another group. */
  Span in(List<@Nullable Object> other) {
    return new Span(index, other, first, last, descends);
  }

  /** The same stretch of another index, whose last field is the same. */
  Span in(Index other) {
    return new Span(other, group, first, last, descends);
  }

  public Span between(Mark newFirst, Mark newLast) {
    return new Span(index, group, newFirst, newLast, descends);
  }
}
