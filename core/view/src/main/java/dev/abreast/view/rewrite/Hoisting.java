package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A projection or a filter, with some of its subqueries computed by a clause ahead of it.
 *
 * @param ahead has no binding if none could be taken out
 */
public record Hoisting(Clause.Let ahead, Clause rest) {
  /**
   * Takes the wanted subqueries out of one of a query's clauses, where that changes no error. Those
   * of different clauses get different variables, so that one plan can have them all.
   */
  public static Hoisting of(Block query, int index, Predicate<Expr.Subquery> isWanted) {
    Clause clause = query.clauses().get(index);
    var context = new Context(query, _ -> Answer.UNKNOWN, null);
    Parts.of(query.clauses().subList(0, index))
        .filter(Expr.Subquery.class::isInstance)
        .forEach(_ -> context.skipVariable());
    // A subquery's error is less than any that its projection has itself.
    boolean mayFail =
        clause instanceof Clause.Let
            && Trees.blocks(clause).stream()
                    .filter(each -> context.facts().canFail(each.clauses()))
                    .count()
                == 1;
    var taker = new Taker(context, isWanted, mayFail, new ArrayList<>());
    Clause rest =
        Trees.isGuarded(clause)
            ? clause
            : Trees.mapExpressions(clause, each -> taker.take(each, true));
    return new Hoisting(new Clause.Let(clause.stage(), List.copyOf(taker.taken)), rest);
  }

  private record Taker(
      Context context,
      Predicate<Expr.Subquery> isWanted,
      boolean mayFail,
      List<Clause.Binding> taken) {
    /** A list can always be too large, so it is taken only from where it is surely computed. */
    Expr take(Expr expr, boolean isSure) {
      if (expr instanceof Expr.Subquery subquery
          && (isSure || !(expr instanceof Expr.Collect))
          && ((isSure && mayFail) || !context.facts().canFail(expr))
          && isWanted.test(subquery)) {
        taken.add(new Clause.Binding(context.newVariable(), expr));
        return taken.getLast().variable();
      }
      return expr.mapOperands(each -> take(each, isSure && comesTo(expr, each)));
    }

    /** Whether an expression always computes this operand. */
    private boolean comesTo(Expr expr, Expr operand) {
      boolean isNeeded =
          switch (expr) {
            case Expr.MapOf _, Expr.ListOf _, Expr.Unary _, Expr.Binary _, Expr.Call _ -> true;
            case Expr.Case choice ->
                context.facts().takesOnlyBranch(choice) && !operand.equals(choice.otherwise());
            default -> false;
          };
      return isNeeded
          && expr.children().stream()
              .allMatch(each -> each.equals(operand) || !context.facts().canFail(each));
    }
  }
}
