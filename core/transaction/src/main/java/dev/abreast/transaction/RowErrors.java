package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells from the text whether the rows that a MATCH makes of one row all fail alike, or not at all,
 * there and in some later clauses. Then the first of them shows any error that the rest would.
 */
final class RowErrors {
  private final Clause.Match match;
  private final List<Clause> later;
  private final Set<Expr> varying = new HashSet<>();

  RowErrors(Clause.Match match, List<Clause> later) {
    this.match = match;
    this.later = later;
    List<Clause> clauses = Stream.concat(Stream.of(match), later.stream()).toList();
    clauses.forEach(this::addBound);
    for (Expr part : Parts.of(clauses).toList()) {
      switch (part) {
        case Expr.Subquery subquery -> subquery.body().clauses().forEach(this::addBound);
        case Expr.Quantified loop -> varying.add(loop.element());
        case Expr.Comprehension loop -> varying.add(loop.element());
        default -> {}
      }
    }
  }

  private void addBound(Clause clause) {
    switch (clause) {
      case Clause.Match pattern -> {
        pattern.nodes().stream()
            .filter(node -> !node.bound())
            .forEach(node -> varying.add(node.variable()));
        for (Hop hop : pattern.hops()) {
          varying.add(hop.edge());
          if (hop.search() != null) {
            varying.addAll(hop.search().roles().keySet());
          }
        }
      }
      case Clause.Let let -> let.bindings().forEach(binding -> varying.add(binding.variable()));
      case Clause.Apply apply -> apply.body().clauses().forEach(this::addBound);
      case Clause.Filter _, Clause.Slice _ -> {}
      default -> Parts.of(List.of(clause)).forEach(varying::add);
    }
  }

  /** Whether an expression may differ between those rows. */
  boolean varies(Expr expr) {
    return !Collections.disjoint(varying, Parts.freeVariables(expr)) || Forms.drawsUuid(expr);
  }

  boolean areAlike() {
    return risks().isEmpty();
  }

  boolean neverFails(Expr test) {
    var risks = new Risks(match);
    risks.addTest(test);
    return risks.isEmpty();
  }

  /** How one of the rows may fail where the first did not. */
  Risks risks() {
    var risks = new Risks(match);
    risks.add(match.mapConditions(this::varyingPart));
    for (Clause clause : later) {
      switch (clause) {
        case Clause.Filter filter -> risks.add(filter.mapConditions(this::varyingPart));
        case Clause.Let let ->
            let.bindings().forEach(each -> risks.addValue(varyingPart(each.value())));
        default -> risks.add(clause);
      }
    }
    return risks;
  }

  /** Has a constant in the place of each operand that every row computes, and computes alike. */
  private Expr varyingPart(Expr expr) {
    if (!varies(expr)) {
      return new Expr.Literal(true);
    }
    return expr instanceof Expr.Binary(var operator, var left, var right)
            && (!operator.canFail() || (operator == BinaryOperator.IN && !varies(right)))
        ? new Expr.Binary(BinaryOperator.EQUAL, varyingPart(left), varyingPart(right))
        : expr;
  }
}
