package dev.abreast.view.eval;

import org.jspecify.annotations.Nullable;

/** An expression that works on registers, and so makes no object for a value that needs none. */
@FunctionalInterface
public interface Routine extends Scalar {
  @Override
  int locate(Frame frame);

  @Override
  @SuppressWarnings("FunctionalInterfaceMethodChanged") // Each is defined by the other.
  default @Nullable Object eval(Frame frame) {
    return frame.get(locate(frame));
  }
}
