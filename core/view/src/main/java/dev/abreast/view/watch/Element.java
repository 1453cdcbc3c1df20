package dev.abreast.view.watch;

import dev.abreast.view.eval.Registers;

/** A vertex, or an edge with its far end, at one revision. */
public interface Element {
  /** Puts one of its values into a slot. */
  void read(Load load, Registers row, int slot);
}
