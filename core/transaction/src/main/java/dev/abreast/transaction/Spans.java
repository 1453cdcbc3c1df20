package dev.abreast.transaction;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out the stretch that a {@link Move.Walk} covers for one row. */
final class Spans {
  private Mark low = Mark.FIRST;
  private Mark high = Mark.of(null);

  private Spans() {}

  /**
   * Returns null if the walk's conditions hold for no vertex. The terms are those of its group and
   * its bounds.
   *
   * @throws QueryError if one of them fails for every vertex
   */
  static @Nullable Span of(
      Move.Walk walk, List<@Nullable Term> keys, Term[] bounds, Run run, Row row) {
    List<@Nullable Object> group = new ArrayList<>(keys.size());
    for (Term key : keys) {
      group.add(key == null ? null : run.weighed(key, row));
      if (key != null && !mayBeFound(group.getLast())) {
        return null;
      }
    }
    Spans ends = new Spans();
    for (int i = 0; i < bounds.length; i++) {
      Move.Bound bound = walk.bounds().get(i);
      Object value = run.weighed(bounds[i], row);
      if (value == null
          || (bound.operator() == BinaryOperator.STARTS_WITH && !(value instanceof String))) {
        return null;
      }
      ends.narrow(bound.operator(), value);
    }
    Span span =
        walk.descends()
            ? new Span(walk.index(), group, ends.high, ends.low, true)
            : new Span(walk.index(), group, ends.low, ends.high, false);
    return span.isEmpty() ? null : span;
  }

  private static boolean mayBeFound(@Nullable Object value) {
    return Logic.accepts(Equality.equal(value, value)) && Reader.mayBeStored(value);
  }

  private void narrow(@Nullable BinaryOperator operator, Object value) {
    Mark mark = Mark.of(value);
    switch (operator) {
      case LESS, LESS_OR_EQUAL -> keep(mark.firstOfType(), mark);
      case GREATER, GREATER_OR_EQUAL -> keep(mark, mark.lastOfType());
      case STARTS_WITH -> keep(mark, Mark.lastWith((String) value));
      case null, default -> keep(Mark.FIRST, Mark.LAST_VALUE);
    }
  }

  private void keep(Mark from, Mark to) {
    low = from.compareTo(low) > 0 ? from : low;
    high = to.compareTo(high) < 0 ? to : high;
  }
}
