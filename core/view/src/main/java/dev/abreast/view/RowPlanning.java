package dev.abreast.view;

import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.plan.SchemaBasis;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.rowview.RowPlan;
import dev.abreast.view.watch.Interest;
import org.jspecify.annotations.Nullable;

/** A shape's row plan, if it has one, with what that rests on. Any thread may use it. */
final class RowPlanning {
  /** It judges a plan by about this many of its latest views. */
  private static final int REMEMBERED = 1024;

  /** So many views may be handed over before any is spared the attempt. */
  private static final int TOLERATED = 16;

  /** While most are handed over, one view in this many still tries. */
  private static final int SAMPLED = 16;

  final @Nullable RowPlan plan;

  volatile Statistics.Basis basis;

  /** Set once its views should start over with a newer plan. */
  volatile boolean isOutdated;

  private final SchemaBasis labels;

  /** Each graph has one instance. */
  private final OtherLabels graph;

  /** The last version of that graph's schema that {@link #labels} was found to hold for. */
  private volatile long checkedVersion = -1;

  // Races only blur these.
  private int tried;
  private int handedOver;
  private int spared;

  RowPlanning(@Nullable RowPlan plan, Statistics statistics, Snapshot snapshot) {
    this.plan = plan;
    basis = statistics.basis();
    labels = statistics.labels();
    graph = snapshot.otherLabelsInUse();
  }

  /** Whether it was made for this graph, and looks for labels everywhere that it has them. */
  @SuppressWarnings("ReferenceEquality") // Each graph has one instance.
  boolean isRightFor(Snapshot snapshot) {
    if (snapshot.otherLabelsInUse() != graph) {
      return false;
    }
    long version = snapshot.schemaVersion();
    if (version != checkedVersion) {
      if (!labels.holds(snapshot)) {
        return false;
      }
      checkedVersion = version;
    }
    return true;
  }

  /** Whether planning again might give a better plan. */
  boolean isStale(Snapshot newest, Interest interest) {
    return plan != null && (!basis.holds(newest, interest) || plan.watchesTooMuch(newest));
  }

  /** Whether a new view should try the plan. That is a waste if most end up with the operators. */
  boolean admits() {
    if (plan == null || (handedOver > TOLERATED + tried / 2 && ++spared % SAMPLED != 0)) {
      return false;
    }
    if (++tried > REMEMBERED) {
      tried /= 2;
      handedOver /= 2;
    }
    return true;
  }

  void countHandOver() {
    handedOver++;
  }
}
