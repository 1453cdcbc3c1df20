package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.PatternVertex;
import java.util.Collection;

/** Guesses which sort keys are busy, before any write has shown it. */
public final class Counters {
  /** The best of fewer vertices than this are seldom busy. */
  private static final int MANY = 128;

  private Counters() {}

  /** Whether a query goes through many vertices on which one of these is a counter. */
  public static boolean rankMany(
      Collection<String> properties, Block query, Statistics statistics) {
    return query.clauses().stream()
        .anyMatch(clause ->
            clause instanceof Clause.Match match
                && match.nodes().stream()
                    .anyMatch(node ->
                        properties.stream().anyMatch(name -> counts(node, name, query, statistics)))
                && MoveOrder.of(match, new Draft(statistics)).visits() >= MANY);
  }

  private static boolean counts(
      PatternVertex node, String name, Block query, Statistics statistics) {
    return node.label() != null
        && Syntax.within(query).anyMatch(new Expr.Property(node.variable(), name)::equals)
        && statistics.looksLikeCounter(node.label(), name);
  }
}
