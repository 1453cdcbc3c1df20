package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells how an expression depends on {@code timestamp()}. */
final class Clock {
  /** Bounds how far variables that move are expanded inside one another. */
  private static final int MAX_DEPTH = 16;

  private static final Set<BinaryOperator> COMPARISONS =
      EnumSet.range(BinaryOperator.EQUAL, BinaryOperator.GREATER_OR_EQUAL);
  private static final Set<BinaryOperator> MONOTONE_OPERATORS =
      EnumSet.of(BinaryOperator.ADD, BinaryOperator.SUBTRACT, BinaryOperator.MULTIPLY);
  private static final Set<ScalarFunction> MONOTONE_FUNCTIONS =
      EnumSet.of(ScalarFunction.FLOOR, ScalarFunction.CEIL, ScalarFunction.ROUND);

  private Clock() {}

  /** Whether it compares something that {@link #moves} with something that ignores the clock. */
  static boolean hasThreshold(Expr.Binary comparison, Flow flow) {
    return COMPARISONS.contains(comparison.operator())
        && ((moves(comparison.left(), flow) && isFixed(comparison.right(), flow))
            || (moves(comparison.right(), flow) && isFixed(comparison.left(), flow)));
  }

  /**
   * Whether, if it is a finite number or a time, it only rises or only falls as time passes, for as
   * long as its {@link Ticks#timeline} says.
   */
  static boolean moves(Expr expr, Flow flow) {
    return moves(expr, flow, MAX_DEPTH);
  }

  private static boolean moves(Expr expr, Flow flow, int depth) {
    flow.draft.charge(1);
    if (depth == 0) {
      return false;
    }
    return switch (expr) {
      case Expr.Timestamp _ -> true;
      case Expr.Variable variable -> {
        Expr value = flow.moving(variable);
        yield value != null && moves(value, flow, depth - 1);
      }
      case Expr.Unary(var operator, var operand) ->
          operator == UnaryOperator.NEGATE && moves(operand, flow, depth - 1);
      case Expr.Call(var function, var arguments) when MONOTONE_FUNCTIONS.contains(function) ->
          arguments.size() == 1 && moves(arguments.getFirst(), flow, depth - 1);
      case Expr.Call _, Expr.Property _ -> new Ticks(flow).moves(expr);
      case Expr.Binary(var operator, var left, var right)
          when MONOTONE_OPERATORS.contains(operator) || operator == BinaryOperator.DIVIDE ->
          (moves(left, flow, depth - 1) && isFixed(right, flow))
              || (operator != BinaryOperator.DIVIDE
                  && moves(right, flow, depth - 1)
                  && isFixed(left, flow));
      default -> false;
    };
  }

  /** The operand that {@link #moves}, if the expression divides or rounds one, or else null. */
  static @Nullable Expr roundedOperand(Expr expr, Flow flow) {
    return switch (expr) {
      case Expr.Binary(var operator, var left, _) when operator == BinaryOperator.DIVIDE ->
          moves(expr, flow) ? left : null;
      case Expr.Call(var function, var arguments)
          when MONOTONE_FUNCTIONS.contains(function) || function == ScalarFunction.TO_INTEGER ->
          arguments.size() == 1 && moves(arguments.getFirst(), flow) ? arguments.getFirst() : null;
      default -> null;
    };
  }

  /** Whether it has neither the clock nor a subquery in it. */
  static boolean isFixed(Expr expr, Flow flow) {
    return flow.draft
        .within(expr)
        .noneMatch(part ->
            part instanceof Expr.Timestamp
                || part instanceof Expr.Subquery
                || (part instanceof Expr.Variable variable && flow.moving(variable) != null));
  }
}
