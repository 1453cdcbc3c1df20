package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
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
    return withBoundsLast(withClaimsFirst(condition, true));
  }

  Expr ofValue(Expr value) {
    return withClaimsFirst(value, false);
  }

  /** {@code isTest} says that false does as well as null. */
  private Expr withClaimsFirst(Expr part, boolean isTest) {
    if (part instanceof Expr.Subquery || !origins.readsClaim(part)) {
      return part;
    }
    Expr next =
        switch (part) {
          case Expr.And _, Expr.Or _ -> part.mapOperands(each -> withClaimsFirst(each, isTest));
          case Expr.Comprehension(var element, var list, var filter, var result) ->
              new Expr.Comprehension(
                  element, ofValue(list), withClaimsFirst(filter, true), ofValue(result));
          case Expr.Quantified(var kind, var element, var list, var test) ->
              new Expr.Quantified(
                  kind,
                  element,
                  ofValue(list),
                  withClaimsFirst(test, isTest && kind == Quantifier.ANY));
          default -> part.mapOperands(this::ofValue);
        };
    return switch (next) {
      case Expr.And(var operands) -> withLast(operands, readingValues(operands), isTest);
      // Under a NOT, an OR rejects rows as an AND does.
      case Expr.Or(var operands) when !isTest ->
          new Expr.Or(withLast(operands, readingValues(operands), false).children());
      default -> next;
    };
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
            .filter(origins::comparesElements)
            .sorted(Comparator.comparing(each -> !Forms.isEquality(each)))
            .toList();
    return next instanceof Expr.And(var operands) ? withLast(operands, bounds, true) : next;
  }

  /** An AND goes on after null, so a test of the claims gives false in its place where it may. */
  private Expr withLast(List<Expr> operands, List<Expr> last, boolean stopsAtNull) {
    List<Expr> first = new ArrayList<>(operands);
    first.removeAll(last);
    if (stopsAtNull && !last.isEmpty()) {
      first.replaceAll(each -> origins.readsClaim(each) ? Forms.orFalse(each) : each);
    }
    return new Expr.And(Stream.concat(first.stream(), last.stream()).toList());
  }
}
