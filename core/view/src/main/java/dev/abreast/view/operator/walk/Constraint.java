package dev.abreast.view.operator.walk;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Interval;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a condition says about where the element of a lookup must lie. */
public sealed interface Constraint {
  /** The region for the frame's row. A value that fails rules nothing out. */
  Region region(Frame frame);

  /**
   * A comparison of a load with a value that doesn't depend on the element.
   *
   * @param operator {@code =}, an order, IN or STARTS WITH, with the load on its left
   * @param isTotal whether that is the order of ORDER BY, which has a place for null and all types
   */
  record Compare(Load load, BinaryOperator operator, Code value, boolean isTotal)
      implements Constraint {
    private static final int MOST_VALUES = 256;

    public Compare(Load load, BinaryOperator operator, Code value) {
      this(load, operator, value, false);
    }

    /** Whether its span says all that there is to say of values that are strictly inside. */
    public boolean isOrder() {
      return isOrder(operator);
    }

    public static boolean isOrder(BinaryOperator operator) {
      return operator.compareTo(BinaryOperator.LESS) >= 0
          && operator.compareTo(BinaryOperator.GREATER_OR_EQUAL) <= 0;
    }

    /** For an order: whether the load is to be below the value. */
    public boolean isUpper() {
      return isUpper(operator);
    }

    public static boolean isUpper(BinaryOperator operator) {
      return operator.compareTo(BinaryOperator.LESS_OR_EQUAL) <= 0;
    }

    @Override
    public Region region(Frame frame) {
      return region(frame, 0);
    }

    public Region region(Frame frame, long quiet) {
      Object given;
      try {
        given = value.scalar().eval(frame);
      } catch (QueryError _) {
        return isOrder() ? ranks(Interval.ALL, 0) : Region.All.EVERYWHERE;
      }
      if (isTotal) {
        return ranks(beyond(given, Long.MIN_VALUE, Ranks.NULL), 0);
      }
      if (given == null) {
        return Region.Any.NOWHERE;
      }
      return switch (operator) {
        case EQUAL -> equalTo(given);
        case IN ->
            given instanceof List<?> list && list.size() <= MOST_VALUES
                ? Region.any(list.stream().filter(Objects::nonNull).map(this::equalTo).toList())
                : Region.All.EVERYWHERE;
        case STARTS_WITH ->
            given instanceof String prefix
                ? new Region.Span(
                    new Measure(load, Axis.RANK),
                    Interval.ofStart(prefix),
                    Region.Width.SOME_VALUES,
                    0)
                : Region.Any.NOWHERE;
        default -> beyond(given, quiet);
      };
    }

    private Region equalTo(Object given) {
      var measure = new Measure(load, Axis.HASH);
      Region.Width width = given instanceof Boolean ? Region.Width.FLAG : Region.Width.ONE_VALUE;
      return new Region.Span(measure, measure.of(given), measure.of(given), width, 0);
    }

    /** Only a number compares with a number, so such a span holds nothing else. */
    private Region beyond(Object given, long quiet) {
      boolean isNumber = given instanceof Number number && !Double.isNaN(number.doubleValue());
      long least = isNumber ? Ranks.of(Double.NEGATIVE_INFINITY) : Long.MIN_VALUE;
      long most = isNumber ? Ranks.of(Double.POSITIVE_INFINITY) : Ranks.NULL - 1;
      return ranks(beyond(given, least, most), isNumber ? quiet : 0);
    }

    private Interval beyond(@Nullable Object given, long least, long most) {
      long rank = Ranks.of(given);
      String text = given instanceof String string ? string : null;
      // The zero keeps out nearly all the longer strings that start with the bound.
      return isUpper()
          ? new Interval(least, rank, null, text == null ? null : text + '\0')
          : new Interval(rank, most, text, null);
    }

    private Region ranks(Interval interval, long quiet) {
      return new Region.Span(
          new Measure(load, Axis.RANK), interval, Region.Width.BEYOND_A_BOUND, quiet);
    }
  }

  /**
   * A condition on a position, and on two values that don't depend on the element.
   *
   * @param isCircle whether they are a centre and a radius, rather than two corners
   */
  record Placed(Position position, boolean isCircle, Code first, Code second)
      implements Constraint {
    @Override
    public Region region(Frame frame) {
      try {
        Object one = first.scalar().eval(frame);
        Object other = second.scalar().eval(frame);
        return isCircle ? position.around(one, other) : position.within(one, other);
      } catch (QueryError _) {
        return Region.All.EVERYWHERE;
      }
    }
  }

  /** IS NOT NULL. */
  record Present(Load load) implements Constraint {
    @Override
    public Region region(Frame frame) {
      var measure = new Measure(load, Axis.RANK);
      return new Region.Span(measure, Long.MIN_VALUE, Ranks.NULL - 1, Region.Width.FLAG, 0);
    }
  }

  /** AND, of those operands that say anything. */
  record AllOf(List<Constraint> parts) implements Constraint {
    @Override
    public Region region(Frame frame) {
      return Region.all(parts.stream().map(part -> part.region(frame)).toList());
    }
  }

  /** OR. */
  record AnyOf(List<Constraint> parts) implements Constraint {
    @Override
    public Region region(Frame frame) {
      return Region.any(parts.stream().map(part -> part.region(frame)).toList());
    }
  }
}
