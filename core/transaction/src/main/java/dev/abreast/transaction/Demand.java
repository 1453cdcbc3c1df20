package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.transaction.Data.Index;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link Risks} that fails only for a vertex whose property has the wrong type. An
 * ordered index tells whether its label has such a vertex.
 */
record Demand(Variable vertex, Index index, Kind kind) {
  /** A type whose values share their ranks with no others. */
  enum Kind {
    BOOLEAN(Mark.of(true), Mark.of(true)),
    STRING(Mark.of("").firstOfType(), Mark.of("").lastOfType()),
    LIST(Mark.of(List.of()), Mark.of(List.of()));

    private final long firstRank;
    private final long lastRank;

    Kind(Mark first, Mark last) {
      firstRank = first.rank();
      lastRank = last.rank();
    }

    /** Where an index with no groups has the values that are neither of this type nor null. */
    List<Span> othersIn(Index index) {
      var above = new Span(index, List.of(), new Mark(lastRank + 1, null), Mark.LAST_VALUE, false);
      return firstRank == Mark.FIRST.rank()
          ? List.of(above)
          : List.of(
              new Span(index, List.of(), Mark.FIRST, new Mark(firstRank - 1, null), false), above);
    }
  }

  /** The one that a risk comes to, or null. */
  static @Nullable Demand of(Expr risk, Map<Variable, String> labels) {
    Kind kind = kindOfLastOperand(risk);
    if (kind != null
        && risk.children().getLast() instanceof Expr.Property(Variable vertex, String name)) {
      String label = labels.get(vertex);
      return label == null
          ? null
          : new Demand(vertex, new Index(label, name, true, List.of()), kind);
    }
    return null;
  }

  private static @Nullable Kind kindOfLastOperand(Expr risk) {
    return switch (risk) {
      case Expr.Unary(var operator, _) when operator == UnaryOperator.NOT -> Kind.BOOLEAN;
      case Expr.Binary(var operator, Expr.Literal _, _) when operator == BinaryOperator.IN ->
          Kind.LIST;
      case Expr.Call(var function, var arguments) when arguments.size() == 1 ->
          switch (function) {
            case TO_LOWER, TO_UPPER, TRIM, LTRIM, RTRIM -> Kind.STRING;
            case SIZE, IS_EMPTY, HEAD, LAST -> Kind.LIST;
            default -> null;
          };
      default -> null;
    };
  }
}
