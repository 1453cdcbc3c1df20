package dev.abreast.view.operator.lookup;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.graph.Axis;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Says that a slot holds {@code load + other}, or the like, perhaps rounded. A bound on the slot is
 * then a bound on the load, which an index can use.
 *
 * @param operator addition, subtraction or multiplication
 * @param other doesn't name the load's element, but may read it through an alias
 * @param digits the argument that says what the result is rounded to, or null if it is not
 */
public record Slope(
    LookupStep step,
    Load load,
    BinaryOperator operator,
    boolean loadIsLeft,
    Code other,
    @Nullable Code digits)
    implements SortKey {
  /** More than all rounding of floats comes to, as a share of the operands. */
  private static final double BLUR = 1e-9;

  /** A tame integer times one up to this doesn't overflow. */
  private static final long SMALL_FACTOR = 1 << 10;

  private static final long MOST_DIGITS = 15;

  @Override
  public BitSet reads() {
    return other.reads();
  }

  @Override
  public Region region(Frame frame, double limit, boolean atMost) {
    Object places = digits == null ? (Object) 0L : digits.scalar().eval(frame);
    if (!(other.scalar().eval(frame) instanceof Number operand)
        || !(places instanceof Long count && count >= 0 && count <= MOST_DIGITS)
        || !(Math.abs(operand.doubleValue()) < Axis.TAME && Math.abs(limit) < Axis.TAME)) {
      return Region.All.EVERYWHERE;
    }
    double value = operand.doubleValue();
    double factor = 1;
    double offset = value;
    if (operator == BinaryOperator.MULTIPLY) {
      factor = value;
      offset = 0;
    } else if (operator == BinaryOperator.SUBTRACT) {
      factor = loadIsLeft ? 1 : -1;
      offset = -factor * value;
    }
    if (factor == 0 || (operand instanceof Long && Math.abs(factor) > SMALL_FACTOR)) {
      return Region.All.EVERYWHERE;
    }
    double slack =
        BLUR * (1 + Math.abs(limit) + Math.abs(offset))
            + (digits == null ? 0 : Math.pow(10, -count.doubleValue()));
    long edge = Ranks.of((limit + (atMost ? slack : -slack) - offset) / factor);
    boolean isUpper = atMost == factor > 0;
    return new Region.Span(
        new Measure(load, Axis.NUMBER),
        isUpper ? 0 : edge,
        isUpper ? edge : Ranks.NULL,
        Region.Width.ONE_VALUE,
        0);
  }
}
