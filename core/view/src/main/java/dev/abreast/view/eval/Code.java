package dev.abreast.view.eval;

import java.util.BitSet;

/**
 * A compiled expression, and what a plan must know about it.
 *
 * @param reads the slots of the row that it reads
 * @param canFail false only if it never throws
 * @param tracked whether it may read the graph or the clock, so that its value can change while the
 *     row stays
 */
public record Code(Scalar scalar, BitSet reads, boolean canFail, boolean tracked) {
  /** Code that depends on these slots alone, and never fails. */
  public static Code pure(Scalar scalar, int... slots) {
    BitSet reads = new BitSet();
    for (int slot : slots) {
      reads.set(slot);
    }
    return new Code(scalar, reads, false, false);
  }

  public static Code ofSlot(int slot) {
    return pure(new Scalar.Slot(slot), slot);
  }

  /** Other code over the values of {@code parts}, which adds no failure and no read of its own. */
  public static Code over(Scalar scalar, Code... parts) {
    BitSet reads = new BitSet();
    boolean canFail = false;
    boolean tracked = false;
    for (Code part : parts) {
      reads.or(part.reads);
      canFail |= part.canFail;
      tracked |= part.tracked;
    }
    return new Code(scalar, reads, canFail, tracked);
  }

  public Code failingIf(boolean may) {
    return new Code(scalar, reads, canFail || may, tracked);
  }

  public Code trackedIf(boolean may) {
    return new Code(scalar, reads, canFail, tracked || may);
  }
}
