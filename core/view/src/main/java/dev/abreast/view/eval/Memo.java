package dev.abreast.view.eval;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Recent values of the expressions that read nothing but arguments and the clock, such as {@code
 * duration({days: $n})}. It serves one frame, until that is closed.
 */
final class Memo {
  private static final int SIZE = 64;

  /** A value that took more work may be large, and is not kept. */
  private static final int MOST_WORK = 64;

  private final @Nullable Entry[] entries = new Entry[SIZE];

  private record Entry(Scalar scalar, long clockMillis, @Nullable Object value, long work) {}

  /** Takes 0 as the clock of an expression that doesn't read it. */
  @SuppressWarnings("ReferenceEquality") // An equal expression is only computed again.
  @Nullable Object valueOf(Scalar scalar, long clockMillis, Frame frame) {
    int index = (int) HashCommon.mix(System.identityHashCode(scalar) + clockMillis) & (SIZE - 1);
    Entry entry = entries[index];
    if (entry != null && entry.scalar == scalar && entry.clockMillis == clockMillis) {
      // The count of work must not depend on where an entry happens to lie.
      frame.charge(entry.work);
      return entry.value;
    }
    long workBefore = frame.work();
    Object value = scalar.eval(frame);
    if (frame.work() - workBefore <= MOST_WORK) {
      entries[index] = new Entry(scalar, clockMillis, value, frame.work() - workBefore);
    }
    return value;
  }
}
