package dev.abreast.view.watch;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Numbers with no pattern, for sampling and jitter. They are the same in every run, so a simulation
 * repeats. One thread at a time may use it.
 */
public final class HashSequence {
  private long drawn;

  /** From 0 up to, and without, 1. */
  public double nextDouble() {
    return (HashCommon.murmurHash3(++drawn) >>> 11) * 0x1p-53;
  }

  /** From 0 up to, and without, the bound. */
  public int nextInt(int bound) {
    return (int) (nextDouble() * bound);
  }
}
