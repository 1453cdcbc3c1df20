package dev.abreast.transaction;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A compiled {@link Move.Stretch}. */
final class Spans {
  /** No budget counts these, so further bounds are left to the match. */
  private static final int MOST_TESTS = 4;

  private final Move.Stretch stretch;
  private final List<@Nullable Term> keys = new ArrayList<>();
  private final Term[] bounds;

  Spans(Move.Stretch stretch, Terms terms) {
    this.stretch = stretch;
    stretch.group().forEach(key -> keys.add(terms.orNull(key)));
    bounds = terms.of(stretch.bounds().stream().map(Move.Bound::value).toList());
  }

  /**
   * The span for one row, or null if the stretch's conditions hold for no vertex.
   *
   * @throws QueryError if one of them fails for every vertex
   */
  @Nullable Span of(Run run, Row row) {
    List<@Nullable Object> group = new ArrayList<>(keys.size());
    for (Term key : keys) {
      group.add(key == null ? null : run.weighed(key, row));
      if (key != null && !mayBeFound(group.getLast())) {
        return null;
      }
    }
    Ends ends = new Ends();
    for (int i = 0; i < bounds.length; i++) {
      Move.Bound bound = stretch.bounds().get(i);
      Object value = run.weighed(bounds[i], row);
      if (value == null
          || (bound.operator() == BinaryOperator.STARTS_WITH && !(value instanceof String))) {
        return null;
      }
      ends.narrow(bound.operator(), value);
    }
    Span span =
        stretch.descends()
            ? new Span(stretch.index(), group, ends.high, ends.low, true)
            : new Span(stretch.index(), group, ends.low, ends.high, false);
    return span.isEmpty() ? null : span;
  }

  /** Tests a value against the bounds, for a row that has a span. That includes both its ends. */
  Predicate<@Nullable Object> test(Run run, Row row) {
    List<Predicate<Object>> tests = new ArrayList<>();
    for (int i = 0; i < bounds.length; i++) {
      BinaryOperator operator = stretch.bounds().get(i).operator();
      Object bound = run.weighed(bounds[i], row);
      if (operator != null && tests.size() < MOST_TESTS) {
        tests.add(value -> Logic.accepts(operator.apply(value, bound)));
      }
    }
    return value -> value != null && tests.stream().allMatch(each -> each.test(value));
  }

  /** Whether a property can equal it. */
  static boolean mayBeFound(@Nullable Object value) {
    return Logic.accepts(Equality.equal(value, value)) && Reader.mayBeStored(value);
  }

  private static final class Ends {
    Mark low = Mark.FIRST;
    Mark high = Mark.of(null);

    void narrow(@Nullable BinaryOperator operator, Object value) {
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
}
