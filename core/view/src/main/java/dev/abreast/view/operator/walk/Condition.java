package dev.abreast.view.operator.walk;

import dev.abreast.view.eval.Code;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One test of a lookup. It is not tracked.
 *
 * @param parameters the arguments that it reads
 * @param constraint what it says about the element, if anything
 */
public record Condition(Code code, BitSet parameters, @Nullable Constraint constraint) {
  /** A test that the pattern itself implies. */
  public Condition(Code code) {
    this(code, new BitSet(), null);
  }
}
