package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the first key of a ranking before the aggregations that only add totals to its rows. The
 * plan can then drop the rows that rank too low before it works out their totals.
 *
 * <pre>{@code
 * OPTIONAL MATCH (p)<--(u) WITH p, count(u) AS likes RETURN p.id, likes ORDER BY p.at LIMIT 9
 *
 * OPTIONAL MATCH (p)<--(u) WITH p, p.at AS at, count(u) AS likes RETURN ... ORDER BY at LIMIT 9
 * }</pre>
 */
final class EarlyRanking {
  /** A label with fewer vertices than this many times "many rows" is taken to be one of hubs. */
  private static final int LARGE_LABEL = 4;

  private EarlyRanking() {}

  static Block apply(Block block, Context context) {
    List<Clause> clauses = block.clauses();
    int end = 0;
    while (end < clauses.size() && !(clauses.get(end) instanceof Clause.Slice)) {
      end++;
    }
    if (end < clauses.size()
        && clauses.get(end) instanceof Clause.Slice ranking
        && ranking.limit() != null
        && !ranking.order().isEmpty()) {
      for (Clause.Binding key : Trees.bindings(clauses.subList(0, end))) {
        if (key.variable().equals(ranking.order().getFirst().variable())
            && key.value() instanceof Expr.Property(Variable vertex, _)
            && context.facts().is(vertex, Types.VERTEX)) {
          return moved(block, end, key, vertex, context);
        }
      }
    }
    return block;
  }

  private static Block moved(
      Block block, int end, Clause.Binding key, Variable vertex, Context context) {
    List<Clause> clauses = block.clauses();
    int first = end;
    boolean isBefore = false;
    for (int i = end - 1; i >= 0 && keepsEveryGroup(clauses.get(i), vertex, context); i--) {
      isBefore |= Trees.binds(clauses.get(i)).contains(key.variable());
      first = isBefore && clauses.get(i) instanceof Clause.Aggregate ? i : first;
    }
    if (first == end || !areMany(Trees.runBefore(block, first), vertex, context)) {
      return block;
    }
    List<Clause> keyed = new ArrayList<>();
    keyed.add(new Clause.Let(clauses.get(first).stage(), List.of(key)));
    for (Clause clause : Trees.withoutBindings(clauses.subList(first, end), List.of(key))) {
      keyed.add(
          clause instanceof Clause.Aggregate total
              ? Trees.regroup(
                  total, Trees.concat(total.keys(), List.of(key.variable())), total.aggregations())
              : clause);
    }
    return Trees.replace(block, first, end, keyed);
  }

  /** If one could fail, every row would have to pass through it anyway. */
  private static boolean keepsEveryGroup(Clause clause, Variable vertex, Context context) {
    return !context.facts().canFail(clause)
        && !(clause instanceof Clause.Apply call && !call.optional() && Trees.isGuarded(call))
        && !Trees.binds(clause).contains(vertex)
        && switch (clause) {
          // With no key it makes a row of no rows, and with one it would not.
          case Clause.Aggregate total -> !total.keys().isEmpty();
          case Clause.Let _, Clause.Apply _ -> true;
          case Clause.Match _, Clause.Filter _ -> !Trees.isGuarded(clause);
          default -> false;
        };
  }

  private static boolean areMany(List<Clause> run, Variable vertex, Context context) {
    var sizes = new Sizes(context);
    Estimates estimates = context.estimates();
    double groups = sizes.rows(run, List.of()) / Math.max(1, sizes.rows(run, List.of(vertex)));
    return groups >= estimates.manyRows()
        && estimates.vertices(sizes.label(vertex)) >= LARGE_LABEL * estimates.manyRows();
  }
}
