package dev.abreast.view.operator.lookup;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Interval;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Conditions;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Condition;
import dev.abreast.view.operator.walk.Constraint;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Narrows the walk for a row that has changed only in a bound, as the marker does in {@code p.at >
 * m.seen}. Its matches differ only in the elements between the old bound and the new one.
 */
final class MovedBound {
  private MovedBound() {}

  /**
   * Where those elements lie, or null if the first two rows of a queue may differ in others too.
   * The rows must have the same source. It leaves the first in the frame.
   */
  static @Nullable Region between(Run run, RowQueue rows, Chain chain) {
    LookupStep step = chain.head;
    BitSet changed = new BitSet();
    for (int i = 1; i < step.sourceAndKept.length; i++) {
      if (!rows.cells().identical(rows.start(0) + i, rows.cells(), rows.start(1) + i)) {
        changed.set(step.sourceAndKept[i]);
      }
    }
    List<Condition> readers =
        step.tests.stream().filter(test -> test.code().reads().intersects(changed)).toList();
    if (step.screen != null
        || chain.links.length > 1
        || chain.watchesFound(0)
        || changed.intersects(step.liveOut)
        || (step.earlierMark != Conditions.NO_MARK && changed.get(step.earlierMark))
        || readers.size() != 1
        || !(readers.getFirst().constraint() instanceof Constraint.Compare bound
            && bound.isOrder())) {
      return null;
    }
    rows.load(1, run, step.sourceAndKept);
    Object one = valueOf(bound, run);
    rows.load(0, run, step.sourceAndKept);
    Object other = valueOf(bound, run);
    if (one == null || other == null || !areAlike(one, other)) {
      return null;
    }
    var ranks =
        new Interval(
            Math.min(Ranks.of(one), Ranks.of(other)), Math.max(Ranks.of(one), Ranks.of(other)));
    List<Region> parts = new ArrayList<>();
    parts.add(
        new Region.Span(
            new Measure(bound.load(), Axis.RANK), ranks, Region.Width.BETWEEN_BOUNDS, 0));
    for (Condition test : step.tests) {
      if (test.constraint() != null && !readers.contains(test)) {
        parts.add(test.constraint().region(run));
      }
    }
    return Region.all(parts);
  }

  private static @Nullable Object valueOf(Constraint.Compare bound, Run run) {
    try {
      return bound.value().scalar().eval(run);
    } catch (QueryError _) {
      return null;
    }
  }

  /** Whether the same values compare with both, and do so in the order of their ranks. */
  private static boolean areAlike(Object one, Object other) {
    if (one instanceof Number first && other instanceof Number second) {
      return !Double.isNaN(first.doubleValue()) && !Double.isNaN(second.doubleValue());
    }
    ValueType type = ValueType.of(one);
    return type == ValueType.of(other) && Types.INSTANT.contains(type);
  }
}
