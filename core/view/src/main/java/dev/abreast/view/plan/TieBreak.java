package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.view.operator.walk.Constraint;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bound on its first key that a comparison with a tie-break implies. Both of these need {@code
 * m.at >= $at}:
 *
 * <pre>{@code
 * m.at > $at OR (m.at = $at AND m.id > $id)
 * [m.at, m.id] > [$at, $id]
 * }</pre>
 *
 * @param limits one from each side of the OR. There is a bound only if their values are the same
 * @param isOfList whether the bound is the first element of that value
 */
record TieBreak(Expr key, boolean isUpper, List<Expr> limits, boolean isOfList) {
  /** One for each side of the comparison that might be the key. */
  static List<TieBreak> in(Expr condition) {
    if (condition instanceof Expr.Or(var operands)) {
      return operands.stream()
          .flatMap(each -> sides(each).stream())
          .limit(2)
          .map(side -> side.within(operands))
          .filter(bound -> bound.limits.size() == operands.size())
          .toList();
    }
    return sides(condition).stream()
        .filter(side -> side.key instanceof Expr.ListOf(var keys) && !keys.isEmpty())
        .map(side -> new TieBreak(side.key.children().getFirst(), side.isUpper, side.limits, true))
        .toList();
  }

  BinaryOperator operator() {
    return isUpper ? BinaryOperator.LESS_OR_EQUAL : BinaryOperator.GREATER_OR_EQUAL;
  }

  private static List<TieBreak> sides(Expr test) {
    if (!(test instanceof Expr.Binary(var operator, var left, var right))
        || !Syntax.isOrder(operator)) {
      return List.of();
    }
    boolean isUpper = Constraint.Compare.isUpper(operator);
    return List.of(
        new TieBreak(left, isUpper, List.of(right), false),
        new TieBreak(right, !isUpper, List.of(left), false));
  }

  private TieBreak within(List<Expr> alternatives) {
    return new TieBreak(
        key,
        isUpper,
        alternatives.stream().flatMap(each -> limitsIn(each).limit(1)).toList(),
        false);
  }

  /** The values that a test keeps the key from passing. */
  private Stream<Expr> limitsIn(Expr test) {
    return switch (test) {
      case Expr.And(var operands) -> operands.stream().flatMap(this::limitsIn);
      case Expr.Binary(var operator, var left, var right) when operator == BinaryOperator.EQUAL ->
          left.equals(key) ? Stream.of(right) : right.equals(key) ? Stream.of(left) : Stream.of();
      default ->
          sides(test).stream()
              .filter(side -> side.key.equals(key) && side.isUpper == isUpper)
              .flatMap(side -> side.limits.stream());
    };
  }
}
