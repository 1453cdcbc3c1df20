package dev.abreast.view;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.lookup.Extent;
import dev.abreast.view.pipeline.Footprint;
import dev.abreast.view.plan.SchemaBasis;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.rowview.RowPlan;
import dev.abreast.view.watch.Interest;
import org.jspecify.annotations.Nullable;

/** A shape's row plan, if it has one, with what that rests on. Any thread may use it. */
final class RowPlanning implements KeptPlans, Footprint {
  /** It judges a plan by about this many of its latest views. */
  private static final int REMEMBERED = 1024;

  /** So many views may be handed over before any is spared the attempt. */
  private static final int TOLERATED = 16;

  /** While most are handed over, one view in this many still tries. */
  private static final int SAMPLED = 16;

  private static final int OWN_BYTES = 1000;

  final Shape shape;
  final @Nullable RowPlan plan;

  /** How many groups have been told that it needs no index, since a view of it last began. */
  int expectedViews;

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

  RowPlanning(Shape shape, @Nullable RowPlan plan, Statistics statistics, Snapshot snapshot) {
    this.shape = shape;
    this.plan = plan;
    basis = statistics.basis();
    labels = statistics.labels();
    graph = snapshot.otherLabelsInUse();
  }

  @Override
  public long bytes() {
    return OWN_BYTES + (plan == null ? 0 : plan.bytes());
  }

  @Override
  public Extent extent() {
    return requireNonNull(plan).extent;
  }

  @Override
  public long keptBytes() {
    return bytes();
  }

  @Override
  public boolean isKept() {
    return equals(shape.rows);
  }

  @Override
  public void forget() {
    if (isKept()) {
      shape.rows = null;
    }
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
