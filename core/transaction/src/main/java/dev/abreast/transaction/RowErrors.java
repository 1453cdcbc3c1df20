package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells from the text whether the rows that a MATCH makes of one row all fail alike, or not at all,
 * there and in some later clauses. Then the first of them shows any error that the rest would.
 */
final class RowErrors {
  private final Clause.Match match;
  private final List<Clause> later;
  private final Set<Expr> varying = new HashSet<>();

  /** The variables that surely hold a vertex or an edge. */
  private final Set<Expr> elements = new HashSet<>();

  RowErrors(Clause.Match match, List<Clause> later) {
    this.match = match;
    this.later = later;
    addBound(match);
    later.forEach(this::addBound);
    addElements(match);
  }

  private void addBound(Clause clause) {
    switch (clause) {
      case Clause.Match pattern -> {
        pattern.nodes().stream()
            .filter(node -> !node.bound())
            .forEach(node -> varying.add(node.variable()));
        pattern.hops().forEach(hop -> varying.add(hop.edge()));
      }
      case Clause.Let let -> let.bindings().forEach(binding -> varying.add(binding.variable()));
      case Clause.Apply apply -> varying.addAll(apply.body().columns());
      case Clause.Filter _, Clause.Slice _ -> {}
      default -> Parts.of(List.of(clause)).forEach(varying::add);
    }
  }

  private void addElements(Clause.Match pattern) {
    pattern.nodes().forEach(node -> elements.add(node.variable()));
    for (Hop hop : pattern.hops()) {
      if (hop.length() == null) {
        elements.add(hop.edge());
      } else if (hop.search() != null) {
        elements.addAll(hop.search().roles().keySet());
      }
    }
  }

  /** Whether an expression may differ between those rows. */
  boolean varies(Expr expr) {
    return !Collections.disjoint(varying, Parts.freeVariables(expr));
  }

  boolean areAlike() {
    return testsPass(match, this::testFailsAlike) && later.stream().allMatch(this::failsAlike);
  }

  private boolean testsPass(Clause.Match pattern, Predicate<Expr> check) {
    return pattern.conditions().stream()
            .map(condition -> new Move.Test(condition, pattern.barrier()))
            .allMatch(test ->
                (test.rejectsOnFailure() && !test.leavesDoubt()) || check.test(test.condition()))
        && pattern.hops().stream()
            .flatMap(hop -> Stream.ofNullable(hop.search()))
            .allMatch(search -> search.tests().stream().allMatch(this::neverFails));
  }

  private boolean failsAlike(Clause clause) {
    return switch (clause) {
      case Clause.Let let ->
          let.bindings().stream().allMatch(each -> valueFailsAlike(each.value()));
      case Clause.Filter filter -> filter.conditions().stream().allMatch(this::testFailsAlike);
      case Clause.Slice _ -> true;
      default -> isSafePattern(clause);
    };
  }

  private boolean valueFailsAlike(Expr value) {
    return isPlain(value) || testFailsAlike(value);
  }

  private boolean testFailsAlike(Expr test) {
    if (!varies(test) || neverFails(test)) {
      return true;
    }
    return test instanceof Expr.Binary(var operator, var left, var right)
        && (!operator.canFail() || (operator == BinaryOperator.IN && !varies(right)))
        && valueFailsAlike(left)
        && valueFailsAlike(right);
  }

  boolean neverFails(Expr test) {
    return switch (test) {
      case Expr.HasLabel(var subject, _) -> elements.contains(subject);
      case Expr.Binary(var operator, var left, var right) ->
          !operator.canFail() && isPlain(left) && isPlain(right);
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.NOT ->
          neverFails(operand);
      case Expr.Unary(var operator, var operand) ->
          (operator == UnaryOperator.IS_NULL || operator == UnaryOperator.IS_NOT_NULL)
              && isPlain(operand);
      case Expr.And _, Expr.Or _ -> test.children().stream().allMatch(this::neverFails);
      case Expr.Exists(var body) -> body.clauses().stream().allMatch(this::isSafePattern);
      default -> false;
    };
  }

  private boolean isSafePattern(Clause clause) {
    if (!(clause instanceof Clause.Match pattern)) {
      return false;
    }
    addElements(pattern);
    return testsPass(pattern, this::neverFails);
  }

  private boolean isPlain(Expr value) {
    return switch (value) {
      case Variable _, Expr.Parameter _, Expr.Literal _, Expr.Timestamp _ -> true;
      case Expr.Property(var subject, _) -> elements.contains(subject);
      default -> false;
    };
  }
}
