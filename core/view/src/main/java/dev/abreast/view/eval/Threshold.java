package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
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
  /** Later than any clock, by thousands of years. */
  private static final long HORIZON_MILLIS = 1L << 48;

  private final BinaryOperator operator;
  private final Scalar left;
  private final Scalar right;
  private final boolean leftMoves;

  /** The moving side must read the clock without telling the frame. */
  public Threshold(BinaryOperator operator, Scalar left, Scalar right, boolean leftMoves) {
    this.operator = operator;
    this.left = left;
    this.right = right;
    this.leftMoves = leftMoves;
  }

  @Override
  public @Nullable Object eval(Frame frame) {
    long now = frame.clockMillis();
    Object a;
    Object b;
    try {
      a = left.eval(frame);
      b = right.eval(frame);
    } catch (QueryError error) {
      frame.expireAt(now + 1);
      throw error;
    }
    if (frame.reads() != null) {
      try {
        frame.expireAt(nextChange(frame, now, leftMoves ? a : b, leftMoves ? b : a));
      } finally {
        frame.setClock(now);
      }
    }
    return operator.apply(a, b);
  }

  private long nextChange(Frame frame, long now, @Nullable Object moving, @Nullable Object fixed) {
    if (moving == null) {
      return Long.MAX_VALUE;
    }
    if (!(moving instanceof Number start) || !Double.isFinite(start.doubleValue())) {
      return now + 1;
    }
    Object state = stateAt(frame, now, fixed);
    long same = now;
    long changed = now + HORIZON_MILLIS;
    if (Objects.equals(state, stateAt(frame, changed, fixed))) {
      return Long.MAX_VALUE;
    }
    double gap = fixed instanceof Number end ? end.doubleValue() - start.doubleValue() : 0;
    long guess = now + (long) Math.min(Math.abs(gap), HORIZON_MILLIS);
    for (int tries = 0; changed - same > 1; tries++) {
      long probe = tries < 2 ? Math.clamp(guess, same + 1, changed - 1) : (same + changed) >> 1;
      if (Objects.equals(state, stateAt(frame, probe, fixed))) {
        same = probe;
      } else {
        changed = probe;
      }
    }
    return changed;
  }

  /** Something that never returns to an earlier value, and changes whenever the result does. */
  private @Nullable Object stateAt(Frame frame, long millis, @Nullable Object fixed) {
    frame.setClock(millis);
    try {
      Object moving = (leftMoves ? left : right).eval(frame);
      Object a = leftMoves ? moving : fixed;
      Object b = leftMoves ? fixed : moving;
      if (operator != BinaryOperator.EQUAL && operator != BinaryOperator.NOT_EQUAL) {
        return operator.apply(a, b);
      }
      return Objects.equals(BinaryOperator.EQUAL.apply(a, b), true)
          ? BinaryOperator.EQUAL
          : BinaryOperator.LESS.apply(a, b);
    } catch (QueryError error) {
      return error;
    }
  }
}
