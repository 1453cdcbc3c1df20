package dev.abreast.live.budget;

/** The lags of some groups, each with a weight, to within a few hundredths of a second. */
final class LagHistogram {
  private static final int STEP_MILLIS = 25;
  private static final int STEPS = 80;

  private final double[] weights = new double[STEPS];
  private double total;

  void add(long millis, double weight) {
    weights[Math.clamp(millis / STEP_MILLIS, 0, STEPS - 1)] += weight;
    total += weight;
  }

  void add(LagHistogram other) {
    for (int step = 0; step < STEPS; step++) {
      weights[step] += other.weights[step];
    }
    total += other.total;
  }

  /** The lag that this share of the weight stays within. */
  long quantileMillis(double share) {
    int step = 0;
    for (double sum = weights[0]; sum < share * total && step < STEPS - 1; ) {
      sum += weights[++step];
    }
    return (long) step * STEP_MILLIS;
  }
}
