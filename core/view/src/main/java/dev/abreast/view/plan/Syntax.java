package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.terms.PlanningWork;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the planner asks of a query's tree. */
final class Syntax {
  private Syntax() {}

  static Stream<Expr> within(Expr expr) {
    return counted(Parts.of(expr));
  }

  static Stream<Expr> within(List<Clause> clauses) {
    return counted(Parts.of(clauses));
  }

  static Stream<Expr> within(Block block) {
    return counted(Parts.of(block));
  }

  private static Stream<Expr> counted(Stream<Expr> parts) {
    List<Expr> all = parts.toList();
    PlanningWork.charge(all.size());
    return all.stream();
  }

  /** Whether an expression's value is surely a boolean or null, unless it fails. */
  static boolean isBoolean(Expr expr) {
    return switch (expr) {
      case Expr.Binary binary -> binary.operator().compareTo(BinaryOperator.XOR) <= 0;
      case Expr.Unary unary ->
          unary.operator() != UnaryOperator.NEGATE && unary.operator() != UnaryOperator.PLUS;
      case Expr.And _, Expr.Or _, Expr.Exists _, Expr.HasLabel _, Expr.Quantified _ -> true;
      default -> false;
    };
  }

  /** The variables among some expressions, in order. */
  static Set<Variable> variables(Stream<Expr> exprs) {
    return exprs
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** The indexes of the arguments among some expressions. */
  static BitSet parameters(Stream<Expr> exprs) {
    BitSet indexes = new BitSet();
    exprs.forEach(each -> {
      if (each instanceof Expr.Parameter(int index)) {
        indexes.set(index);
      }
    });
    return indexes;
  }

  /** Whether an operator is {@code <} or one of its kin. */
  static boolean isOrder(BinaryOperator operator) {
    return operator.compareTo(BinaryOperator.LESS) >= 0
        && operator.compareTo(BinaryOperator.GREATER_OR_EQUAL) <= 0;
  }
}
