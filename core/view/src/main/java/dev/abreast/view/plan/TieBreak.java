package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.operator.walk.Constraint;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bound on its first key that a comparison with a tie-break implies. All of these need {@code
 * m.at >= $at}:
 *
 * <pre>{@code
 * m.at > $at OR (m.at = $at AND m.id > $id)
 * [m.at, m.id] > [$at, $id]
 * sortsAfter([m.at, m.id], [$at, $id])
 * }</pre>
 *
 * @param limits one from each side of the OR. There is a bound only if their values are the same
 * @param depth within how many lists of that value the bound is the first element
 * @param isTotal whether it is a bound in the order of ORDER BY, in which any two values compare
 */
record TieBreak(Expr key, boolean isUpper, List<Expr> limits, int depth, boolean isTotal) {
  /** One for each side of the comparison that might be the key. */
  static List<TieBreak> in(Expr condition) {
    boolean isNegated =
        condition instanceof Expr.Unary(var operator, _) && operator == UnaryOperator.NOT;
    if ((isNegated ? condition.children().getFirst() : condition)
            instanceof Expr.Call(var function, var pair)
        && function == ScalarFunction.SORTS_AFTER) {
      return Stream.of(
              new TieBreak(pair.getFirst(), isNegated, List.of(pair.getLast()), 0, true),
              new TieBreak(pair.getLast(), !isNegated, List.of(pair.getFirst()), 0, true))
          .map(side -> side.ofFirstElement().ofFirstElement())
          .toList();
    }
    if (condition instanceof Expr.Or(var operands)) {
      return operands.stream()
          .flatMap(each -> sides(each).stream())
          .limit(2)
          .map(side -> side.within(operands))
          .filter(bound -> bound.limits.size() == operands.size())
          .toList();
    }
    return sides(condition).stream()
        .map(TieBreak::ofFirstElement)
        .filter(side -> side.depth > 0)
        .toList();
  }

  /** The bound on the key's first element, if the key is a list. */
  private TieBreak ofFirstElement() {
    return key instanceof Expr.ListOf(var keys) && !keys.isEmpty()
        ? new TieBreak(keys.getFirst(), isUpper, limits, depth + 1, isTotal)
        : this;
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
        new TieBreak(left, isUpper, List.of(right), 0, false),
        new TieBreak(right, !isUpper, List.of(left), 0, false));
  }

  private TieBreak within(List<Expr> alternatives) {
    return new TieBreak(
        key,
        isUpper,
        alternatives.stream().flatMap(each -> limitsIn(each).limit(1)).toList(),
        0,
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
