package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Name;
import dev.abreast.graph.memory.Scale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A value that a bound which moves with the clock won't pass during a <em>lease</em>. A lookup can
 * leave out what lies beyond it, until the frame is told that the lease ends. It is null where
 * nothing can be promised.
 *
 * @param moving only rises or only falls within its timeline, and doesn't tell the frame
 * @param opposite the bound at the window's other end, if that moves too
 * @param label that of the lookup, whose size bounds the work of a renewal
 */
public record Fence(
    Scalar moving,
    Timeline timeline,
    boolean isUpper,
    @Nullable Scalar opposite,
    @Nullable Name label)
    implements Scalar {
  private static final int SHORTEST_MILLIS = Scale.of(1000, 1);

  /** With one bound, a renewal may read the whole label. */
  private static final int SHORTEST_OPEN_MILLIS = Scale.of(10_000, 300);

  private static final int VERTICES_A_MILLI = 2;

  @Override
  public @Nullable Object eval(Frame frame) {
    long now = frame.clockMillis();
    try {
      Object present = moving.eval(frame);
      if (!Threshold.canMove(present)) {
        return null;
      }
      if (frame.reads() == null) {
        return present;
      }
      long span = timeline.spanMillis(frame);
      if (span == 1) {
        return null;
      }
      long lease =
          opposite == null && drawsBack(frame, present, now + span - 1)
              ? span
              : Math.min(span, leaseMillis(frame, present));
      // Even a lease that never ends must be kept, since a later one would have another fence.
      frame.expireAt(now + lease);
      Object last = Timeline.stateAt(frame, moving, now + lease - 1);
      return isWithin(last, present) ? present : isWithin(present, last) ? last : null;
    } catch (QueryError _) {
      return null;
    } finally {
      frame.setClock(now);
    }
  }

  /** Whether the bound lets ever less through, up to some time. */
  private boolean drawsBack(Frame frame, @Nullable Object present, long millis) {
    long now = frame.clockMillis();
    Object last = Timeline.stateAt(frame, moving, millis);
    frame.setClock(now);
    return isWithin(last, present);
  }

  /** Half of a window's width, so that a renewal costs about what the window's turnover does. */
  private long leaseMillis(Frame frame, @Nullable Object present) {
    return opposite == null
        ? Math.max(
            SHORTEST_OPEN_MILLIS, frame.graph().estimates().vertices(label) / VERTICES_A_MILLI)
        : Math.max(SHORTEST_MILLIS, Threshold.gapMillis(present, opposite.eval(frame)) / 2);
  }

  private boolean isWithin(@Nullable Object value, @Nullable Object bound) {
    return Threshold.canMove(value)
        && Threshold.canMove(bound)
        && Objects.equals(operator(isUpper).apply(value, bound), true);
  }

  /** How a value on the inner side of a fence compares with it. */
  public static BinaryOperator operator(boolean isUpper) {
    return isUpper ? BinaryOperator.LESS_OR_EQUAL : BinaryOperator.GREATER_OR_EQUAL;
  }
}
