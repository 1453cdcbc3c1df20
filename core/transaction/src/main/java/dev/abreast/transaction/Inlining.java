package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts the values that some clauses bind in the places of their variables, outside subqueries. */
final class Inlining {
  /** A longer value keeps its variable, since a chain of bindings could double at each link. */
  private static final int MOST_PARTS = 32;

  private final Map<Expr, Expr> values = new HashMap<>();

  Inlining(List<Clause> clauses) {
    for (Clause clause : clauses) {
      if (clause instanceof Clause.Let let) {
        let.bindings().forEach(this::add);
      }
    }
  }

  private void add(Clause.Binding binding) {
    Expr value = apply(binding.value());
    if (Parts.of(value).count() <= MOST_PARTS) {
      values.put(binding.variable(), value);
    }
  }

  Expr apply(Expr expr) {
    return expr instanceof Expr.Variable
        ? values.getOrDefault(expr, expr)
        : expr.mapOperands(this::apply);
  }
}
