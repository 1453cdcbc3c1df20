package dev.abreast.view.operator.lookup;

import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.Region;
import java.util.BitSet;

/** What is known of how a computed value follows the element of one lookup. */
public sealed interface SortKey permits Slope, Nearness {
  LookupStep step();

  /** The slots that {@link #region} reads. It holds only if none of them follows the element. */
  BitSet reads();

  /** The elements for which the value may be at most, or at least, a limit, which may be NaN. */
  Region region(Frame frame, double limit, boolean atMost);
}
