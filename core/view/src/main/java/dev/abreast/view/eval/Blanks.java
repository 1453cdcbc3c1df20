package dev.abreast.view.eval;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.UnaryOperator;

/** Makes null the slots of some steps that a row goes round. */
public final class Blanks implements Calculation {
  private final UnaryOperator<BitSet> skipped;
  private final int[] slots;

  /** Takes what picks the slots of those steps from all that are read later. */
  public Blanks(UnaryOperator<BitSet> skipped) {
    this(skipped, new int[0]);
  }

  private Blanks(UnaryOperator<BitSet> skipped, int[] slots) {
    this.skipped = skipped;
    this.slots = slots;
  }

  @Override
  public boolean apply(Frame frame) {
    for (int slot : slots) {
      frame.setNull(slot);
    }
    return true;
  }

  @Override
  public Blanks narrowedTo(BitSet needed) {
    return new Blanks(skipped, skipped.apply(needed).stream().toArray());
  }

  @Override
  public BitSet reads() {
    return new BitSet();
  }

  @Override
  public BitSet writes() {
    BitSet writes = new BitSet();
    Arrays.stream(slots).forEach(writes::set);
    return writes;
  }

  @Override
  public boolean tracked() {
    return false;
  }
}
