package dev.abreast.view.eval;

import org.jspecify.annotations.Nullable;

/** A compiled expression. It may throw a {@link dev.abreast.cypher.value.QueryError}. */
@FunctionalInterface
public interface Scalar {
  @Nullable Object eval(Frame frame);

  /** As {@link #eval}. Most operands are slots or parameters, which this reads without a call. */
  static @Nullable Object valueOf(Scalar scalar, Frame frame) {
    if (scalar instanceof Slot slot) {
      return slot.eval(frame);
    }
    return scalar instanceof Argument argument ? argument.eval(frame) : scalar.eval(frame);
  }

  /** The value in a slot of the row. */
  record Slot(int slot) implements Scalar {
    @Override
    public @Nullable Object eval(Frame frame) {
      return frame.get(slot);
    }
  }

  /** The value of a parameter. */
  record Argument(int index) implements Scalar {
    @Override
    public @Nullable Object eval(Frame frame) {
      return frame.arguments()[index];
    }
  }
}
