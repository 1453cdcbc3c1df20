package dev.abreast.view.plan;

import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Scalar;

/**
 * A compiled expression with its kind.
 *
 * @param slot the slot that holds its value already, or {@link #COMPUTED}
 */
record Typed(Code code, Kind kind, int slot) {
  static final int COMPUTED = -1;

  Typed(Code code, Kind kind) {
    this(code, kind, COMPUTED);
  }

  static Typed inSlot(int slot, Kind kind) {
    return new Typed(Code.ofSlot(slot), kind, slot);
  }

  Scalar scalar() {
    return code.scalar();
  }
}
