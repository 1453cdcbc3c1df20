package dev.abreast.view.eval;

import dev.abreast.cypher.value.Logic;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression. It may throw a {@link dev.abreast.cypher.value.QueryError}. One that is
 * written as a lambda works on objects, and a {@link Routine} on registers.
 */
@FunctionalInterface
public interface Scalar {
  /** The value as an object, which this may have to make. */
  @Nullable Object eval(Frame frame);

  /**
   * Computes the value, and returns a slot that holds it. That may be the frame's {@link
   * Frame#result}, which the next expression overwrites.
   */
  default int locate(Frame frame) {
    Object value = eval(frame);
    frame.set(frame.result(), value);
    return frame.result();
  }

  /** As {@link #locate}. Most operands are slots, which this finds without a call. */
  static int slotOf(Scalar scalar, Frame frame) {
    return scalar instanceof Slot slot ? slot.slot : scalar.locate(frame);
  }

  /** As {@link #eval}. */
  static @Nullable Object valueOf(Scalar scalar, Frame frame) {
    return scalar instanceof Slot slot ? frame.get(slot.slot) : scalar.eval(frame);
  }

  /** Computes a value into a slot. */
  static void assign(Scalar scalar, Frame frame, int slot) {
    frame.copy(slot, frame, slotOf(scalar, frame));
  }

  /** Whether a condition keeps the frame's row, as {@link Logic#accepts} says. */
  static boolean accepts(Scalar test, Frame frame) {
    int slot = slotOf(test, frame);
    return frame.tag(slot) == Tag.BOOLEAN ? frame.bits(slot) != 0 : Logic.accepts(frame.get(slot));
  }

  /** The value in a slot of the row. */
  record Slot(int slot) implements Routine {
    @Override
    public int locate(Frame frame) {
      return slot;
    }
  }

  /** The value of a parameter. */
  record Argument(int index) implements Scalar {
    @Override
    public @Nullable Object eval(Frame frame) {
      return frame.arguments()[index];
    }

    @Override
    public int locate(Frame frame) {
      frame.loadArgument(index, frame.result());
      return frame.result();
    }
  }
}
