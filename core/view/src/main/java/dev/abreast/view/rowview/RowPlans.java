package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.operator.Setting;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.plan.GraphEstimates;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.rewrite.Rewritten;
import dev.abreast.view.terms.PlanningWork;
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
  private final Hubs hubs;

  public RowPlans(Rewritten query, Snapshot graph, Statistics statistics, Setting setting) {
    this.query = query;
    this.graph = graph;
    this.statistics = statistics;
    this.tuning = setting.tuning();
    this.limits = RowLimits.of(tuning, setting.limits());
    this.hubs = setting.hubs();
  }

  /** Null if the query is for the operators. */
  public @Nullable RowPlan find() {
    try {
      long parts = Parts.of(query.tree()).count();
      RowPlan plan =
          parts > MOST_PARTS
              ? null
              : PlanningWork.counted(() -> Optional.ofNullable(wholeOrInTwo())).orElse(null);
      if (plan != null) {
        plan.parts = parts;
      }
      return plan;
    } catch (AbreastException refused) {
      if (refused.code() != ErrorCode.TOO_LARGE) {
        throw refused;
      }
      return null;
    }
  }

  private @Nullable RowPlan wholeOrInTwo() {
    RowPlan whole =
        plan(
            query.tree(),
            new RankingPlanner(hubs, () -> query.facts(new GraphEstimates(statistics))));
    TotalsFirst split = whole == null ? TotalsFirst.of(query.tree(), statistics.labels()) : null;
    if (split == null) {
      return whole;
    }
    RowPlan totals = plan(split.totals(), null);
    RowPlan rest = totals == null ? null : plan(split.rest(), null);
    if (totals != null && rest != null) {
      rest.totals =
          new RowPlan.Totals(totals, split.firstArgument(), split.totals().columns().size());
    }
    return rest;
  }

  private @Nullable RowPlan plan(Block tree, @Nullable RankingPlanner ranking) {
    try {
      return new RowPlanner(
              new Scope(graph, statistics), query.facts(), limits, tuning.driverDegree(), ranking)
          .plan(tree);
    } catch (HandOver unsuited) {
      return null;
    }
  }
}
