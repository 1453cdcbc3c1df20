package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A projection or a filter, with some of its subqueries computed by a clause ahead of it.
 *
 * @param ahead has no binding if none could be taken out
 */
public record Hoisting(Clause.Let ahead, Clause rest) {
  /** Takes the wanted subqueries that cannot fail out of one of a query's clauses. */
  public static Hoisting of(Block query, Clause clause, Predicate<Expr.Subquery> isWanted) {
    var taker =
        new Taker(new Context(query, _ -> Answer.UNKNOWN, null), isWanted, new ArrayList<>());
    Clause rest =
        Trees.isGuarded(clause)
            ? clause
            : Trees.mapExpressions(clause, each -> taker.take(each, true));
    return new Hoisting(new Clause.Let(clause.stage(), List.copyOf(taker.taken)), rest);
  }

  private record Taker(
      Context context, Predicate<Expr.Subquery> isWanted, List<Clause.Binding> taken) {
    /** A list can always be too large, so it is taken only from where it is surely computed. */
    Expr take(Expr expr, boolean isSure) {
      if (expr instanceof Expr.Subquery subquery
          && (isSure || !(expr instanceof Expr.Collect))
          && !context.facts().canFail(expr)
          && isWanted.test(subquery)) {
        taken.add(new Clause.Binding(context.newVariable(), expr));
        return taken.getLast().variable();
      }
      boolean computesAll = isSure && (expr instanceof Expr.MapOf || projectsPresent(expr));
      return expr.mapOperands(each -> take(each, computesAll && !context.facts().canFail(expr)));
    }

    /** Whether it is a map projection of what is never null. */
    private boolean projectsPresent(Expr expr) {
      return expr instanceof Expr.Case(var subject, var branches, _)
          && subject == null
          && branches.size() == 1
          && branches.getFirst() instanceof Expr.When(Expr.Unary test, _)
          && test.equals(Trees.isNotNull(test.operand()))
          && context.facts().isPresent(test.operand());
    }
  }
}
