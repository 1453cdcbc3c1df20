package dev.abreast.view;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.leeway.Leeway;
import dev.abreast.view.pipeline.Footprint;
import dev.abreast.view.rowview.HandOver;
import dev.abreast.view.rowview.RowState;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.Watches;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link View} that is kept {@linkplain dev.abreast.view.rowview by evaluating rows again}, until
 * it hands over to a {@link PlannedView}. From then on it only passes calls on.
 */
final class RowView implements View {
  private final Planner planner;
  private final ShapeKey key;
  private final Watches watches;

  /**
   * The operators' plans, if any have been made. It counts as one of their users, so that they stay
   * at hand.
   */
  private @Nullable Planning planning;

  private Footprint plan;
  private volatile RowPlanning rowPlanning;

  /** Exactly one of these is null. */
  private @Nullable RowState rows;

  private volatile @Nullable PlannedView operators;

  /** The revision of the advance in progress. */
  private @Nullable Snapshot target;

  private long clockMillis;
  private long earlierWork;
  private boolean hasStoppedSharing;

  /**
   * The last result, and what it was taken from. They differ if a new source gave the same rows.
   */
  private @Nullable Result result;

  private @Nullable Object source;

  /** The plans of a new row view. */
  record Start(RowPlanning rows, @Nullable Planning operators) {
    Footprint footprint() {
      return operators == null ? rows : operators.takeSharing();
    }
  }

  RowView(Planner planner, ShapeKey key, Start start, Watches watches) {
    this.planner = planner;
    this.key = key;
    this.watches = watches;
    planning = start.operators;
    rowPlanning = start.rows;
    plan = start.footprint();
    rows = new RowState(requireNonNull(rowPlanning.plan), key.arguments, watches);
    planner.count(rowPlanning, planning, 1);
  }

  /** Whether the operators have taken it over. */
  boolean isHandedOver() {
    return rows == null;
  }

  @Override
  public void touch(long touched, long mask, long detail) {
    if (rows != null) {
      rows.touch(touched, mask, detail);
    } else {
      operators().touch(touched, mask, detail);
    }
  }

  @Override
  public void begin(
      @Nullable Snapshot from, Snapshot to, long clockMillis, Map<ViewKey, Result> parts) {
    if (rows != null && ((from == null && isOutdated()) || !isRightFor(to))) {
      planAgain(to);
    }
    if (rows == null) {
      operators().begin(from, to, clockMillis, parts);
      return;
    }
    this.clockMillis = clockMillis;
    target = to;
    rows.begin(from, to);
  }

  private void planAgain(Snapshot graph) {
    Start fresh = planner.rowStart(key, graph);
    if (fresh == null) {
      handOver(graph);
      return;
    }
    planner.count(fresh.rows, fresh.operators, 1);
    dropRows();
    planning = fresh.operators;
    plan = fresh.footprint();
    rowPlanning = fresh.rows;
    rows = new RowState(requireNonNull(fresh.rows.plan), key.arguments, watches);
  }

  @Override
  public boolean proceed(long budget) {
    RowState own = rows;
    if (own != null) {
      try {
        if (!own.proceed(budget)) {
          return false;
        }
        target = null;
        takeRows(own);
        return true;
      } catch (HandOver unsuited) {
        Snapshot to = requireNonNull(target);
        rowPlanning.countHandOver();
        handOver(to);
        operators().begin(null, to, clockMillis, Map.of());
      }
    }
    return operators().proceed(budget);
  }

  private void takeRows(RowState own) {
    if (!own.shown().equals(source)) {
      var next = new RowResult(key.columns(), requireNonNull(rowPlanning.plan).layout, own.shown());
      take(next, own.shown());
    }
  }

  /** The first result of another plan may have the same rows, and the old object then stays. */
  private void take(Result next, Object newSource) {
    result = source == null && looksLikeResult(next) ? result : next;
    source = newSource;
  }

  private boolean looksLikeResult(Result next) {
    return result != null
        && next.failure() == null
        && next.rowCount() == result.rowCount()
        && next.rows().equals(result.rows());
  }

  private void handOver(Snapshot graph) {
    var next = new PlannedView(planner, key, graph, watches);
    if (hasStoppedSharing) {
      next.stopSharing();
    }
    operators = next;
    dropRows();
    target = null;
  }

  private void dropRows() {
    RowState own = requireNonNull(rows);
    own.close();
    earlierWork += own.work();
    planner.count(rowPlanning, planning, -1);
    rows = null;
    source = null;
  }

  private PlannedView operators() {
    return requireNonNull(operators);
  }

  @Override
  public Result result() {
    if (rows == null) {
      Result next = operators().result();
      if (!next.equals(source)) {
        take(next, next);
      }
    }
    return requireNonNull(result, "no advance has ended");
  }

  @Override
  public ViewKey key() {
    return key;
  }

  /** While it keeps rows, this is the plan that it would hand over to, if there is one. */
  @Override
  public Footprint plan() {
    return rows != null ? plan : operators().plan();
  }

  @Override
  public List<IndexDefinition> indexes() {
    return rows != null ? List.of() : operators().indexes();
  }

  @Override
  public List<IndexDefinition> missedIndexes() {
    return rows != null ? List.of() : operators().missedIndexes();
  }

  @Override
  public boolean isOutdated() {
    PlannedView other = operators;
    return other == null ? rowPlanning.isOutdated : other.isOutdated();
  }

  @Override
  public boolean isRightFor(Snapshot graph) {
    PlannedView other = operators;
    return other == null ? rowPlanning.isRightFor(graph) : other.isRightFor(graph);
  }

  @Override
  public void touchParts(Map<ViewKey, Result> before) {
    if (rows == null) {
      operators().touchParts(before);
    }
  }

  @Override
  public List<ViewKey> parts() {
    return rows != null ? List.of() : operators().parts();
  }

  @Override
  public boolean isWhole() {
    return rows != null || operators().isWhole();
  }

  @Override
  public @Nullable Leeway leeway() {
    return rows != null ? null : operators().leeway();
  }

  @Override
  public void stopSharing() {
    hasStoppedSharing = true;
    if (rows == null) {
      operators().stopSharing();
    }
  }

  @Override
  public void allowAnyGrowth() {
    if (rows == null) {
      operators().allowAnyGrowth();
    }
  }

  @Override
  public void takeOverTests() {
    if (rows == null) {
      operators().takeOverTests();
    }
  }

  @Override
  public long nextThresholdMillis() {
    return rows != null ? Long.MAX_VALUE : operators().nextThresholdMillis();
  }

  @Override
  public long work() {
    return earlierWork + (rows != null ? rows.work() : operators().work());
  }

  @Override
  public long memoryBytes() {
    return rows != null
        ? rows.memoryBytes()
        : operators().memoryBytes() + (result instanceof RowResult kept ? kept.bytes() : 0);
  }

  @Override
  public void forgetState() {
    if (rows == null) {
      operators().forgetState();
    } else {
      rows.close();
      earlierWork += rows.work();
      rows = new RowState(requireNonNull(rowPlanning.plan), key.arguments, watches);
      source = null;
    }
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
      planner.count(rowPlanning, planning, -1);
    } else {
      operators().close();
    }
  }
}
