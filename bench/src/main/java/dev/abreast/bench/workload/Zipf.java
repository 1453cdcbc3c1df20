package dev.abreast.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws keys by Zipf's law with exponent 0.99. The popular keys are scattered over the range. */
public final class Zipf {
  private static final double EXPONENT = 0.99;

  /** A prime above any count of keys, so multiplying by it permutes them. */
  private static final long SCATTER = 2_654_435_761L;

  private final double[] cumulative;

  public Zipf(int keys) {
    cumulative = new double[keys];
    double sum = 0;
    for (int rank = 0; rank < keys; rank++) {
      sum += Math.pow(rank + 1, -EXPONENT);
      cumulative[rank] = sum;
    }
  }

  public int next(RandomGenerator random) {
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return keyAt(found < 0 ? -found - 1 : found);
  }

  /** The key with this rank; rank 0 is drawn most often. */
  public int keyAt(int rank) {
    return (int) ((rank + 1) * SCATTER % cumulative.length);
  }
}
