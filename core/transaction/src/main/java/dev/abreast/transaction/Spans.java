package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out the stretch that a {@link Move.Walk} covers for one row. */
final class Spans {
  private Mark low = Mark.FIRST;
  private Mark high = Mark.of(null);

  private Spans() {}

  /**
   * Returns null if the walk's conditions hold for no vertex.
   *
   * @throws QueryError if one of them fails for every vertex
   */
  static @Nullable Span of(Move.Walk walk, Expressions expressions, Row row) {
    List<@Nullable Object> group = new ArrayList<>(walk.group().size());
    for (Expr key : walk.group()) {
      group.add(key == null ? null : expressions.weighed(key, row));
      if (key != null && !mayBeFound(group.getLast())) {
        return null;
      }
    }
    Spans ends = new Spans();
    for (Move.Bound bound : walk.bounds()) {
      Object value = expressions.weighed(bound.value(), row);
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
