package dev.abreast.transaction;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of an ordered index, with both its ends, and the way to go through it.
 *
 * @param group the value of each of the index's {@linkplain Index#groups groups}, or null for none
 */
public record Span(
    Index index, List<@Nullable Object> group, Mark first, Mark last, boolean descends) {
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

  /** The mark of a vertex with these properties, or null if it lies outside. */
  public @Nullable Mark markOf(Vertex vertex, Function<String, @Nullable Object> properties) {
    for (int i = 0; i < group.size(); i++) {
      if (!hasInGroup(i, properties.apply(index.groups().get(i)))) {
        return null;
      }
    }
    Mark mark = index.markOf(vertex, properties);
    return contains(mark) ? mark : null;
  }

  public Span between(Mark newFirst, Mark newLast) {
    return new Span(index, group, newFirst, newLast, descends);
  }
}
