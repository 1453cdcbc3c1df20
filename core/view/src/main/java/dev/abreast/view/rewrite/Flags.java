package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;

/**
 * Tests a property that has only ever held booleans by a comparison. That can't fail, so a ranking
 * need not test the rows that it drops, and other rules may move the test. The comparison is one
 * that no index answers, since a flag rules out too little to start from.
 *
 * <pre>{@code
 * WHERE n.open AND NOT n.hidden        WHERE n.open <> false AND n.hidden <> true
 * }</pre>
 */
final class Flags {
  private final Context context;

  private Flags(Context context) {
    this.context = context;
  }

  static Block apply(Block block, Context context) {
    return Trees.with(block, Trees.map(block.clauses(), new Flags(context)::clause));
  }

  private Clause clause(Clause clause) {
    Clause within = Trees.mapExpressions(clause, expr -> Trees.mapParts(expr, this::operands));
    return Trees.conditions(clause).isEmpty() ? within : Trees.mapConditions(within, this::test);
  }

  private Expr operands(Expr expr) {
    return switch (expr) {
      case Expr.Unary(var operator, var operand)
          when operator == UnaryOperator.NOT && isFlag(operand) ->
          differs(operand, true);
      case Expr.And _, Expr.Or _ -> expr.mapOperands(this::test);
      default -> expr;
    };
  }

  private Expr test(Expr expr) {
    return isFlag(expr) ? differs(expr, false) : expr;
  }

  private static Expr differs(Expr flag, boolean value) {
    return new Expr.Binary(BinaryOperator.NOT_EQUAL, flag, new Expr.Literal(value));
  }

  private boolean isFlag(Expr expr) {
    return context.facts().isStoredAs(expr, Types.BOOLEAN);
  }
}
