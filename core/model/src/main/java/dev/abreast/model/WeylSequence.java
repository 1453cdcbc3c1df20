package dev.abreast.model;

/**
 * Numbers that spread evenly over a range, for sampling and jitter. They are the same in every run,
 * so a simulation repeats. One thread at a time may use it.
 */
public final class WeylSequence {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private long state;

  /** From 0 up to, and without, 1. */
  public double nextDouble() {
    state += GOLDEN_RATIO;
    return (state >>> 11) * 0x1p-53;
  }

  /** From 0 up to, and without, the bound. */
  public int nextInt(int bound) {
    return (int) (nextDouble() * bound);
  }
}
