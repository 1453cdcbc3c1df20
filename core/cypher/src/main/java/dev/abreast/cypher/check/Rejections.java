package dev.abreast.cypher.check;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds the conditions that reject a row for which they fail. An error counts only for a row that
 * the other conditions accept, so that of a permission would tell of a row that it hides.
 */
final class Rejections {
  /** If not, it finds none. */
  private final boolean mayReject;

  private final Predicate<Expr> isClaim;
  private final Predicate<Expr> readsParameter;

  /** The variables that are computed from claims, and from nothing in the graph. */
  private final Set<Expr> fromClaims = new HashSet<>();

  /** How many conditions are around the clause that is being checked. */
  private int depth;

  Rejections(boolean mayReject, Predicate<Expr> isClaim, Predicate<Expr> readsParameter) {
    this.mayReject = mayReject;
    this.isClaim = isClaim;
    this.readsParameter = readsParameter;
  }

  /** Notes that a variable is computed from an expression. */
  void derive(Variable variable, Expr from) {
    if (mayReject
        && readsClaim(from)
        && fromClaims.containsAll(Parts.freeVariables(from))
        && Parts.of(from).noneMatch(Expr.Subquery.class::isInstance)) {
      fromClaims.add(variable);
    }
  }

  /** Checks the WHERE of a clause, with its subqueries. */
  Expr inCondition(Supplier<Expr> check) {
    depth++;
    try {
      return check.get();
    } finally {
      depth--;
    }
  }

  /** Whether any permission of the clause that is being checked rejects where it fails. */
  boolean areCertain() {
    return mayReject && depth == 0;
  }

  /**
   * Those among the conditions of a clause that depends on claims. Inside another condition, as in
   * {@code NOT EXISTS}, to reject a row may be to accept the outer one. So there the error is left
   * to the outer condition, unless a caller's filter stands beside it.
   */
  List<Expr> among(List<Expr> conditions, Supplier<Permission> ofClause) {
    if (!mayReject) {
      return List.of();
    }
    Permission permission = ofClause.get();
    Predicate<Expr> rejects = each -> readsClaim(each) || permission.decidesAccess(each);
    return areCertain() || conditions.stream().anyMatch(readsParameter.and(rejects.negate()))
        ? conditions.stream().filter(rejects).toList()
        : List.of();
  }

  private boolean readsClaim(Expr expr) {
    return Parts.of(expr)
        .anyMatch(
            part -> isClaim.test(part) || (part instanceof Variable && fromClaims.contains(part)));
  }
}
