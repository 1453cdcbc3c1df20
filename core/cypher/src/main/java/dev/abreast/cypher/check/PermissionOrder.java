package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Quantifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders the operands of each AND inside one expression, where no barrier reaches, so that the
 * tests of claims reject a row before its other values are read.
 */
final class PermissionOrder {
  private final Origins origins;

  PermissionOrder(Origins origins) {
    this.origins = origins;
  }

  Expr ofCondition(Expr condition) {
    return withBoundsLast(withClaimsFirst(condition, true, false));
  }

  Expr ofValue(Expr value) {
    return withClaimsFirst(value, false, false);
  }

  /** The caller may have stored one side of such a condition, as in a saved search. */
  boolean comparesElements(Expr condition) {
    return !origins.readsClaim(condition) && Parts.of(condition).anyMatch(Forms::comparesVariables);
  }

  static boolean isEquality(Expr condition) {
    return condition instanceof Expr.Binary test && test.operator() == BinaryOperator.EQUAL;
  }

  /** {@code isTest} says that false does as well as null. */
  private Expr withClaimsFirst(Expr part, boolean isTest, boolean isInLoop) {
    if (part instanceof Expr.Subquery || !origins.readsClaim(part)) {
      return part;
    }
    Expr next =
        switch (part) {
          case Expr.And _, Expr.Or _ ->
              part.mapOperands(each -> withClaimsFirst(each, isTest, isInLoop));
          case Expr.Comprehension(var element, var list, var filter, var result) ->
              new Expr.Comprehension(
                  element, ofValue(list), withClaimsFirst(filter, true, true), ofValue(result));
          case Expr.Quantified(var kind, var element, var list, var test) ->
              new Expr.Quantified(
                  kind,
                  element,
                  ofValue(list),
                  withClaimsFirst(test, isTest && kind == Quantifier.ANY, true));
          default -> part.mapOperands(this::ofValue);
        };
    return next instanceof Expr.And(var operands)
        ? withLast(operands, readingValues(operands), isTest && isInLoop)
        : next;
  }

  /** A flag may still go before a costly permission, which would else run for every row. */
  private List<Expr> readingValues(List<Expr> operands) {
    boolean isCostly = operands.stream().filter(origins::readsClaim).anyMatch(Forms::isCostly);
    return operands.stream()
        .filter(each -> !origins.readsClaim(each) && !origins.storedIn(each).isEmpty())
        .filter(each -> !(isCostly && Forms.isFlag(each)))
        .toList();
  }

  private Expr withBoundsLast(Expr part) {
    if (!(part instanceof Expr.And || part instanceof Expr.Or)) {
      return part;
    }
    Expr next = part.mapOperands(this::withBoundsLast);
    List<Expr> bounds =
        next.children().stream()
            .filter(this::comparesElements)
            .sorted(Comparator.comparing(each -> !isEquality(each)))
            .toList();
    return next instanceof Expr.And(var operands) ? withLast(operands, bounds, true) : next;
  }

  /** An AND goes on after null, so a test of the claims gives false in its place where it may. */
  private Expr withLast(List<Expr> operands, List<Expr> last, boolean stopsAtNull) {
    List<Expr> first = new ArrayList<>(operands);
    first.removeAll(last);
    if (stopsAtNull && !last.isEmpty()) {
      first.replaceAll(each ->
          origins.readsClaim(each) && !(each instanceof Expr.Exists)
              ? new Expr.Coalesce(List.of(each, new Expr.Literal(false)))
              : each);
    }
    return new Expr.And(Stream.concat(first.stream(), last.stream()).toList());
  }
}
