package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.watch.Sieve;
import org.jspecify.annotations.Nullable;

/** The frame in which a thread runs sieves. It can set some values aside, to compare them later. */
final class SiftingFrame extends Frame {
  private static final ThreadLocal<@Nullable SiftingFrame> OWN = new ThreadLocal<>();

  private final Registers remembered = new Registers(0);

  private SiftingFrame(Sieve sieve, Snapshot graph) {
    super(0, sieve.arguments, graph, 0, Sieve.LIMITS);
  }

  /** This thread's, which it must give back before it takes it again. */
  static SiftingFrame take(int width, Sieve sieve, Snapshot graph) {
    SiftingFrame frame = OWN.get();
    if (frame == null) {
      frame = new SiftingFrame(sieve, graph);
      OWN.set(frame);
    }
    frame.open(width, sieve.arguments, graph, 0, Sieve.LIMITS);
    return frame;
  }

  void remember(int[] slots) {
    remembered.widenTo(slots.length);
    for (int i = 0; i < slots.length; i++) {
      remembered.copy(i, this, slots[i]);
    }
  }

  boolean isAsRemembered(int[] slots) {
    for (int i = 0; i < slots.length; i++) {
      if (!same(slots[i], remembered, i)) {
        return false;
      }
    }
    return true;
  }

  /** It may have remembered so many values. */
  void giveBack(int values) {
    remembered.clear(0, Math.min(values, remembered.width()));
    close();
  }
}
