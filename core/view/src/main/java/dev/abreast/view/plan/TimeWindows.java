package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.view.rewrite.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says how a shared part may read the clock. It may test rows by it, since each row then enters and
 * leaves about once. A value that follows the clock would keep waking all the part's views, which
 * by themselves compute it only for a push.
 */
final class TimeWindows {
  /** A longer bound is not worth copying. */
  private static final int MOST_PARTS = 16;

  private TimeWindows() {}

  /** Whether the clock comes into these clauses only through what is true or false. */
  static boolean onlyTestClock(List<Clause> clauses) {
    return clauses.stream().allMatch(TimeWindows::onlyTestsClock);
  }

  private static boolean onlyTestsClock(Clause clause) {
    return switch (clause) {
      case Clause.Apply apply -> onlyTestClock(apply.body().clauses());
      case Clause.Union union ->
          union.branches().stream().allMatch(each -> onlyTestClock(each.clauses()));
      default -> Trees.expressions(clause).stream().allMatch(TimeWindows::onlyTestsClock);
    };
  }

  private static boolean onlyTestsClock(Expr expr) {
    return Syntax.isBoolean(expr)
        || switch (expr) {
          case Expr.Timestamp _ -> false;
          case Expr.Subquery subquery -> onlyTestClock(subquery.body().clauses());
          default -> expr.children().stream().allMatch(TimeWindows::onlyTestsClock);
        };
  }

  /**
   * Spells out what a query makes of the clock alone, as in {@code WITH timestamp() - $age AS
   * since}, so that a part needs no variable for it. It stays a plain value once it has been
   * through a grouping, except in patterns.
   */
  static Block withBoundsSpelledOut(Block query) {
    Map<Expr, Expr> bounds = new HashMap<>();
    List<Clause> clauses = new ArrayList<>();
    boolean isGrouped = false;
    for (Clause clause : query.clauses()) {
      boolean stays = bounds.isEmpty() || (isGrouped && !(clause instanceof Clause.Match));
      clauses.add(
          stays
              ? clause
              : Trees.mapAllParts(
                  clause,
                  part -> part instanceof Variable ? bounds.getOrDefault(part, part) : part));
      isGrouped |= !bounds.isEmpty() && Trees.isBarrier(clause);
      if (clause instanceof Clause.Let let) {
        let.bindings().stream()
            .filter(each -> isOfClockAlone(each.value()))
            .forEach(each -> bounds.put(each.variable(), each.value()));
      }
    }
    return new Block(query.imports(), List.copyOf(clauses), query.columns(), query.order());
  }

  private static boolean isOfClockAlone(Expr value) {
    return Syntax.within(value).count() <= MOST_PARTS
        && Syntax.within(value).anyMatch(Expr.Timestamp.class::isInstance)
        && Syntax.within(value)
            .noneMatch(each -> each instanceof Variable || each instanceof Expr.Subquery);
  }
}
