package dev.abreast.view.operator.walk;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Interval;
import dev.abreast.model.Ranks;
import dev.abreast.view.watch.ForeignKey;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a comparison of a load with a value into the region of the elements that may pass it.
 *
 * @param operator one that {@link #fits}, with the load on its left
 * @param isTotal whether that is the order of ORDER BY, which has a place for null and all types
 */
public record Comparison(Load load, BinaryOperator operator, boolean isTotal) {
  private static final int MOST_VALUES = 256;

  /** Whether an operator is {@code =}, an order, IN or STARTS WITH. */
  public static boolean fits(BinaryOperator operator) {
    return mirrored(operator) != null
        || operator == BinaryOperator.IN
        || operator == BinaryOperator.STARTS_WITH;
  }

  /** One that fits and asks the same with its sides swapped, if there is any. */
  public static @Nullable BinaryOperator mirrored(BinaryOperator operator) {
    return switch (operator) {
      case EQUAL -> BinaryOperator.EQUAL;
      case LESS -> BinaryOperator.GREATER;
      case LESS_OR_EQUAL -> BinaryOperator.GREATER_OR_EQUAL;
      case GREATER -> BinaryOperator.LESS;
      case GREATER_OR_EQUAL -> BinaryOperator.LESS_OR_EQUAL;
      default -> null;
    };
  }

  /** Where a load is not null. */
  public static Region present(Load load) {
    var measure = new Measure(load, Axis.RANK);
    return new Region.Span(measure, Long.MIN_VALUE, Ranks.NULL - 1, Region.Width.FLAG, 0);
  }

  /** The region for a value. {@code quiet} is as in a {@link Region.Span}. */
  public Region region(@Nullable Object given, long quiet) {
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

  /** For a {@link ForeignKey}, which may also name several vertices. */
  Region among(List<?> ids) {
    if (ids.isEmpty() || ids.size() > MOST_VALUES) {
      return ids.isEmpty() ? Region.Any.NOWHERE : Region.All.EVERYWHERE;
    }
    return Region.any(
        Stream.concat(ids.stream(), Stream.of(ForeignKey.SEVERAL))
            .map(id -> equalTo(id, Region.Width.ONE_VALUE))
            .toList());
  }

  private Region equalTo(Object given) {
    return equalTo(given, given instanceof Boolean ? Region.Width.FLAG : Region.Width.ONE_VALUE);
  }

  private Region equalTo(Object given, Region.Width width) {
    var measure = new Measure(load, Axis.HASH);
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
    return Constraint.Compare.isUpper(operator)
        ? new Interval(least, rank, null, text == null ? null : text + '\0')
        : new Interval(rank, most, text, null);
  }

  Region ranks(Interval interval, long quiet) {
    return new Region.Span(
        new Measure(load, Axis.RANK), interval, Region.Width.BEYOND_A_BOUND, quiet);
  }
}
