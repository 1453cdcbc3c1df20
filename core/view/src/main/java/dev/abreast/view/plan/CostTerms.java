package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Costs;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Splits a search's cost into terms, so that it can be negative only where one of them is. */
final class CostTerms {
  private static final Set<BinaryOperator> KEEP_SIGN =
      EnumSet.of(
          BinaryOperator.ADD,
          BinaryOperator.MULTIPLY,
          BinaryOperator.DIVIDE,
          BinaryOperator.MODULO);
  private static final Set<ScalarFunction> NEVER_NEGATIVE =
      EnumSet.of(
          ScalarFunction.ABS,
          ScalarFunction.SQRT,
          ScalarFunction.EXP,
          ScalarFunction.SIZE,
          ScalarFunction.DISTANCE);

  private CostTerms() {}

  /** The terms of an expression, for the steps that pass some tests. */
  static Stream<Expr> of(Expr cost, List<Expr> tests) {
    for (Expr test : tests) {
      if (test instanceof Expr.Binary(var operator, var left, Expr.Parameter least)
          && (operator == BinaryOperator.GREATER || operator == BinaryOperator.GREATER_OR_EQUAL)
          && left.equals(cost)) {
        return Stream.of(least);
      }
    }
    Stream<Expr> parts =
        switch (cost) {
          case Expr.Binary binary when KEEP_SIGN.contains(binary.operator()) ->
              binary.children().stream();
          case Expr.Coalesce(var operands) -> operands.stream();
          case Expr.Case(_, var branches, var otherwise) ->
              Stream.concat(branches.stream().map(Expr.When::result), Stream.of(otherwise));
          case Expr.Call call when NEVER_NEGATIVE.contains(call.function()) -> Stream.empty();
          case Expr.Count _ -> Stream.empty();
          case Expr.Literal(var value) when !Costs.isNegative(value) -> Stream.empty();
          default -> null;
        };
    return parts == null ? Stream.of(cost) : parts.flatMap(part -> of(part, tests));
  }
}
