package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.rewrite.Rewritten;
import dev.abreast.view.terms.PlanningWork;
import dev.abreast.view.terms.ViewLimits;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the row plan of one query, if it has any. */
public final class RowPlans {
  private static final int MOST_PARTS = 600;

  private final Rewritten query;
  private final Snapshot graph;
  private final Statistics statistics;
  private final Tuning tuning;
  private final RowLimits limits;

  public RowPlans(
      Rewritten query, Snapshot graph, Statistics statistics, Tuning tuning, ViewLimits limits) {
    this.query = query;
    this.graph = graph;
    this.statistics = statistics;
    this.tuning = tuning;
    this.limits = RowLimits.of(tuning, limits);
  }

  /** Null if the query is for the operators. */
  public @Nullable RowPlan find() {
    try {
      return Parts.of(query.tree()).count() > MOST_PARTS
          ? null
          : PlanningWork.counted(() -> Optional.ofNullable(wholeOrInTwo())).orElse(null);
    } catch (AbreastException refused) {
      if (refused.code() != ErrorCode.TOO_LARGE) {
        throw refused;
      }
      return null;
    }
  }

  private @Nullable RowPlan wholeOrInTwo() {
    RowPlan whole = plan(query.tree());
    TotalsFirst split = whole == null ? TotalsFirst.of(query.tree(), statistics.labels()) : null;
    if (split == null) {
      return whole;
    }
    RowPlan totals = plan(split.totals());
    RowPlan rest = totals == null ? null : plan(split.rest());
    if (totals != null && rest != null) {
      rest.totals =
          new RowPlan.Totals(totals, split.firstArgument(), split.totals().columns().size());
    }
    return rest;
  }

  private @Nullable RowPlan plan(Block tree) {
    try {
      return new RowPlanner(
              new Scope(graph, statistics), query.facts(), limits, tuning.driverDegree())
          .plan(tree);
    } catch (HandOver unsuited) {
      return null;
    }
  }
}
