package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.NoGraph;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ValueType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes one query's SKIPs and LIMITs from its parameters. No view meters this work, so all the
 * values that it touches share one allowance.
 */
final class RowCounts {

  private final List<@Nullable Object> parameters;
  private final Edition edition;
  private long allowance = 2L * Bounds.CHARS;

  /** The list may grow, as long as it has the parameters of the count that is asked for. */
  RowCounts(List<@Nullable Object> parameters, Edition edition) {
    this.parameters = parameters;
    this.edition = edition;
  }

  static boolean isComputable(Expr expr) {
    return switch (expr) {
      case Literal _, Parameter _ -> true;
      // Its cost is not in proportion to its operands.
      case Expr.Binary e when e.operator() == BinaryOperator.MATCHES -> false;
      case Expr.Property _, Expr.Unary _, Expr.Binary _, Expr.Call _, Expr.Coalesce _ ->
          expr.children().stream().allMatch(RowCounts::isComputable);
      default -> false;
    };
  }

  static Long checked(String clause, @Nullable Object value, Position position) {
    if (value instanceof Long rows && rows >= 0) {
      return rows;
    }
    Object got = value instanceof Long ? value : ValueType.of(value);
    throw position.bad(clause + " needs an integer that is not negative, but got " + got);
  }

  Long of(String clause, Expr count, Position position) {
    try {
      // A whole float counts, since JavaScript sends every number as a float.
      return checked(clause, Equality.groupKey(compute(count)), position);
    } catch (QueryError e) {
      throw position.bad(clause + ": " + e.getMessage());
    }
  }

  private @Nullable Object compute(Expr expr) {
    List<@Nullable Object> operands = new ArrayList<>();
    for (Expr child : expr.children()) {
      Object operand = compute(child);
      allowance -= Bounds.weight(operand);
      if (allowance < 0) {
        throw new QueryError("this takes too much work; pass the number as a parameter");
      }
      if (expr instanceof Expr.Coalesce && operand != null) {
        return operand;
      }
      operands.add(operand);
    }
    return switch (expr) {
      case Literal e -> e.value();
      case Parameter e -> parameters.get(e.index());
      case Expr.Property e ->
          Entities.property(operands.getFirst(), e.name(), NoGraph.INSTANCE, edition);
      case Expr.Unary e -> e.operator().apply(operands.getFirst());
      case Expr.Binary e -> e.operator().apply(operands.getFirst(), operands.getLast(), edition);
      case Expr.Call e -> e.function().apply(operands.toArray(), NoGraph.INSTANCE, edition);
      default -> null;
    };
  }
}
