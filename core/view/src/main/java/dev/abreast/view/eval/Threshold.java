package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.model.Ranks;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of which one side only rises or only falls with the clock, and the other is fixed,
 * such as {@code timestamp() - l.since > $patience}. It tells the frame when its value will change.
 *
 * <p>That time is found by trying clock values, not by algebra, so rounding and overflow behave
 * exactly as they will when the time comes. The first guess is right for any sum or difference.
 */
public final class Threshold implements Scalar {

  private final BinaryOperator operator;
  private final Scalar left;
  private final Scalar right;
  private final boolean leftMoves;
  private final Timeline timeline;

  /** The moving side must read the clock without telling the frame. */
  public Threshold(
      BinaryOperator operator, Scalar left, Scalar right, boolean leftMoves, Timeline timeline) {
    this.timeline = timeline;
    this.operator = operator;
    this.left = left;
    this.right = right;
    this.leftMoves = leftMoves;
  }

  @Override
  public @Nullable Object eval(Frame frame) {
    Object a = Timeline.evalOrRetry(left, frame);
    Object b = Timeline.evalOrRetry(right, frame);
    Object moving = leftMoves ? a : b;
    Object fixed = leftMoves ? b : a;
    if (moving == null || canMove(moving)) {
      timeline.expireAtChange(frame, at -> state(at, fixed), gapMillis(moving, fixed));
    } else {
      frame.expireAt(frame.clockMillis() + 1);
    }
    return operator.apply(a, b);
  }

  /** Whether a value is of a kind that only rises or only falls. */
  static boolean canMove(@Nullable Object value) {
    return value instanceof Number number
        ? Double.isFinite(number.doubleValue())
        : !(value instanceof QueryError) && Types.INSTANT.contains(ValueType.of(value));
  }

  /** How long it takes to meet, if the moving side goes at the clock's pace. */
  static long gapMillis(@Nullable Object moving, @Nullable Object fixed) {
    if (moving instanceof Number start && fixed instanceof Number end) {
      return (long) Math.abs(end.doubleValue() - start.doubleValue());
    }
    // The ranks of times count microseconds.
    return moving != null && ValueType.of(moving) == ValueType.of(fixed)
        ? Math.abs(Ranks.of(fixed) - Ranks.of(moving)) / 1000
        : 0;
  }

  /** Something that never returns to an earlier value, and changes whenever the result does. */
  private @Nullable Object state(Frame frame, @Nullable Object fixed) {
    Object moving = (leftMoves ? left : right).eval(frame);
    Object a = leftMoves ? moving : fixed;
    Object b = leftMoves ? fixed : moving;
    if (operator != BinaryOperator.EQUAL && operator != BinaryOperator.NOT_EQUAL) {
      return operator.apply(a, b);
    }
    return Objects.equals(BinaryOperator.EQUAL.apply(a, b), true)
        ? BinaryOperator.EQUAL
        : BinaryOperator.LESS.apply(a, b);
  }
}
