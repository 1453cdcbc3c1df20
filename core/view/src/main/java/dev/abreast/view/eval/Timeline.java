package dev.abreast.view.eval;

import dev.abreast.cypher.value.QueryError;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds when something that depends on the clock next changes, by trying clock values. It must
 * never return to an earlier state, but only for as long as the least of some spans says. A null
 * has to be followed too, since what it was added to may overflow.
 */
public final class Timeline {
  /** Later than any clock, by thousands of years. */
  private static final long HORIZON_MILLIS = 1L << 48;

  private final Scalar[] spans;

  /** Each span gives a {@code Long} of milliseconds from now, and doesn't tell the frame. */
  public Timeline(List<Scalar> spans) {
    this.spans = spans.toArray(Scalar[]::new);
  }

  /** A value that changes in steps, and tells the frame when it will. {@code value} doesn't. */
  public Scalar ofSteps(Scalar value) {
    return frame -> {
      Object now = evalOrRetry(value, frame);
      expireAtChange(frame, value, HORIZON_MILLIS);
      return now;
    };
  }

  /**
   * The same for a number that divides or rounds one which moves, as an age in whole days does.
   * Whether it goes in steps shows only now, since dividing a float gives none.
   */
  public Scalar ofRounded(Scalar operand, Scalar value) {
    return frame -> {
      Object moving = evalOrRetry(operand, frame);
      Object now = evalOrRetry(value, frame);
      if (moving == null || (isFinite(moving) && isFinite(now))) {
        expireAtChange(frame, value, 1);
      } else {
        frame.expireAt(frame.clockMillis() + 1);
      }
      return now;
    };
  }

  private static boolean isFinite(@Nullable Object value) {
    return value instanceof Number && Threshold.canMove(value);
  }

  /** An error may go at any time. */
  static @Nullable Object evalOrRetry(Scalar scalar, Frame frame) {
    try {
      return scalar.eval(frame);
    } catch (QueryError error) {
      frame.expireAt(frame.clockMillis() + 1);
      throw error;
    }
  }

  /** Tells the frame when the state changes, which may well be in {@code guessMillis}. */
  void expireAtChange(Frame frame, Scalar state, long guessMillis) {
    if (frame.reads() == null) {
      return;
    }
    long now = frame.clockMillis();
    long span = spanMillis(frame);
    try {
      long next = nextChange(frame, state, now, now + span - 1, now + Math.min(guessMillis, span));
      frame.expireAt(next == now + HORIZON_MILLIS ? Long.MAX_VALUE : next);
    } finally {
      frame.setClock(now);
    }
  }

  /** For how long from now nothing goes back. */
  long spanMillis(Frame frame) {
    long span = HORIZON_MILLIS;
    for (Scalar each : spans) {
      span = Math.min(span, (Long) Objects.requireNonNull(each.eval(frame)));
    }
    return span;
  }

  /** The first time up to {@code last} with another state than now, or else the one after it. */
  private static long nextChange(Frame frame, Scalar state, long now, long last, long guess) {
    Object current = stateAt(frame, state, now);
    if (Objects.equals(current, stateAt(frame, state, last))) {
      return last + 1;
    }
    long same = now;
    long changed = last;
    for (int tries = 0; changed - same > 1; tries++) {
      long probe = tries < 2 ? Math.clamp(guess, same + 1, changed - 1) : (same + changed) >> 1;
      if (Objects.equals(current, stateAt(frame, state, probe))) {
        same = probe;
      } else {
        changed = probe;
      }
    }
    return changed;
  }

  /** A value or an error. It leaves the frame's clock at that time. */
  static @Nullable Object stateAt(Frame frame, Scalar state, long millis) {
    frame.setClock(millis);
    try {
      return state.eval(frame);
    } catch (QueryError error) {
      return error;
    }
  }
}
