package dev.abreast.view;

import dev.abreast.cypher.ast.Block;
import dev.abreast.view.plan.Gate;
import dev.abreast.view.plan.KeyedSplit;
import dev.abreast.view.plan.Plans;
import dev.abreast.view.plan.Plans.Planned;
import dev.abreast.view.plan.Sharing;
import dev.abreast.view.plan.Split;
import dev.abreast.view.plan.Statistics;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A query's tree with its plans, shared by every view of it. Any thread may use it. */
final class Shape {

  private final Block tree;
  private final boolean isPart;
  private final int hash;
  private final boolean readsClock;
  private final @Nullable Sharing split;

  final @Nullable Gate gate;

  private volatile @Nullable Planning planning;

  Shape(Block tree, boolean isPart) {
    this.tree = tree;
    this.isPart = isPart;
    this.hash = tree.hashCode();
    this.readsClock = Plans.readsClock(tree);
    this.split = isPart ? null : Split.of(tree);

    this.gate = split == null ? null : Gate.of(split);
  }

  boolean readsClock() {
    return readsClock;
  }

  /** The plans that it keeps, if any. */
  @Nullable Planning known() {
    return planning;
  }

  /** Makes new plans, and keeps them. */
  Planning plan(Statistics statistics, int rowLimit, UnaryOperator<Shape> interner) {
    Planned alone = planAlone(statistics, rowLimit);
    Sharing cut = split != null || isPart ? split : KeyedSplit.of(tree, statistics);
    Planned sharing =
        cut == null
            ? alone
            : Plans.ofSharing(cut, new PartKeys(cut, interner), rowLimit, statistics);
    var made = new Planning(this, alone, sharing, cut, statistics, new PlanVariants());
    planning = made;
    return made;
  }

  /** Makes a plan that shares nothing, for some views alone. */
  Planning planVariant(Statistics statistics, int rowLimit, PlanVariants family) {
    Planned alone = planAlone(statistics, rowLimit);
    return new Planning(this, alone, alone, null, statistics, family);
  }

  private Planned planAlone(Statistics statistics, int rowLimit) {
    return isPart ? Plans.ofPart(tree, statistics) : Plans.ofQuery(tree, rowLimit, statistics);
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
