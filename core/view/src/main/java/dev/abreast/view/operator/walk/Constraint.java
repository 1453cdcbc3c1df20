package dev.abreast.view.operator.walk;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Interval;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.ForeignKey;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Region;
import java.util.List;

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
      var comparison = new Comparison(load, operator, isTotal);
      Object given;
      try {
        given = value.scalar().eval(frame);
      } catch (QueryError _) {
        return isOrder() ? comparison.ranks(Interval.ALL, 0) : Region.All.EVERYWHERE;
      }
      return comparison.region(given, quiet);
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

  /** A {@link ForeignKey} names one of a list of ids. */
  record Among(Load load, Code ids) implements Constraint {
    @Override
    public Region region(Frame frame) {
      return new Comparison(load, BinaryOperator.IN, false)
          .among((List<?>) requireNonNull(ids.scalar().eval(frame)));
    }
  }

  /** IS NOT NULL. */
  record Present(Load load) implements Constraint {
    @Override
    public Region region(Frame frame) {
      return Comparison.present(load);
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
