package dev.abreast.view;

import dev.abreast.cypher.ast.Block;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.plan.Gate;
import dev.abreast.view.plan.Plans;
import dev.abreast.view.plan.Plans.Planned;
import dev.abreast.view.plan.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query's tree with its plans, shared by every view of it. Any thread may use it. */
final class Shape {
  /** A query is planned again once the graph is this many times larger or smaller. */
  private static final int REPLAN_FACTOR = 2;

  private final Block tree;
  private final boolean isPart;
  private final int hash;
  private final boolean readsClock;
  private final @Nullable Split split;

  /** The shape of the shared part, if there is one, and the arguments that it takes. */
  final @Nullable Shape part;

  final List<Integer> partParameters;
  final @Nullable Gate gate;

  private volatile @Nullable Planning planning;

  /**
   * The plans for a graph of some size.
   *
   * @param alone computes everything itself
   * @param sharing starts from the shared part, if there is one
   */
  record Planning(long graphSize, Planned alone, Planned sharing) {
    long bytes() {
      return alone.plan().bytes() + (sharing.equals(alone) ? 0 : sharing.plan().bytes());
    }
  }

  Shape(Block tree, boolean isPart) {
    this.tree = tree;
    this.isPart = isPart;
    this.hash = tree.hashCode();
    this.readsClock = Plans.readsClock(tree);
    this.split = isPart ? null : Split.of(tree);
    this.part = split == null ? null : new Shape(split.part(), true);
    this.gate = split == null ? null : Gate.of(split);
    this.partParameters = split == null ? List.of() : split.partParameters();
  }

  boolean readsClock() {
    return readsClock;
  }

  Planning plans(Snapshot statistics, int rowLimit, PlannedShapes kept) {
    long size = 1 + statistics.estimateVertices(null) + statistics.estimateEdges(null);
    Planning known = planning;
    if (known == null
        || size >= known.graphSize * REPLAN_FACTOR
        || size * REPLAN_FACTOR <= known.graphSize) {
      Planned alone =
          isPart ? Plans.ofPart(tree, statistics) : Plans.ofQuery(tree, rowLimit, statistics);
      known =
          new Planning(
              size, alone, split == null ? alone : Plans.ofRest(split, rowLimit, statistics));
      planning = known;
      kept.add(this, known);
    }
    return known;
  }

  /** Drops these plans, unless they have been replaced. A race costs only planning again. */
  void forget(Planning old) {
    if (old.equals(planning)) {
      planning = null;
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Shape shape
            && hash == shape.hash
            && isPart == shape.isPart
            && tree.equals(shape.tree));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
