package dev.abreast.view;

import java.util.Arrays;

/**
 * Times one small change for each operator, on an input of 1,000 rows and of 100,000: the advance,
 * and the diff of its result. Run it with {@code core/view/benchmark}.
 */
final class OperatorBenchmark {
  private static final int SMALL = 1_000;
  private static final int LARGE = 100_000;
  private static final int CHANGES = 6_000;
  private static final int ROUNDS = 5;

  /** For each change that reached the view. */
  private record Cost(double micros, double work) {}

  private OperatorBenchmark() {}

  public static void main(String[] args) {
    System.out.println("| operator | µs, 1x | µs, 100x | work, 1x | work, 100x |");
    System.out.println("| --- | ---: | ---: | ---: | ---: |");
    try (Warehouse small = new Warehouse(SMALL);
        Warehouse large = new Warehouse(LARGE)) {
      for (OperatorCase warmUp : OperatorCase.values()) {
        measure(warmUp, small);
      }
      for (OperatorCase operator : OperatorCase.values()) {
        Cost one = measure(operator, small);
        Cost hundred = measure(operator, large);
        System.out.printf(
            "| %s | %.1f | %.1f | %.1f | %.1f |%n",
            operator, one.micros, hundred.micros, one.work, hundred.work);
      }
    }
  }

  /** The median of several rounds. */
  private static Cost measure(OperatorCase operator, Warehouse warehouse) {
    Watched watched = warehouse.watch(operator.query);
    long firstWork = watched.workWithParts();
    int reached = 0;
    double[] micros = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long nanos = 0;
      int reachedBefore = reached;
      for (int i = 0; i < CHANGES; i++) {
        warehouse.changeALittle();
        long work = watched.workWithParts();
        Result old = watched.view.result();
        long start = System.nanoTime();
        watched.catchUp().diffFrom(old);
        long elapsed = System.nanoTime() - start;
        if (watched.workWithParts() > work) {
          reached++;
          nanos += elapsed;
        }
      }
      micros[round] = nanos / 1e3 / (reached - reachedBefore);
    }
    if (!watched.view.result().rows().equals(warehouse.read(operator.query).rows())) {
      throw new AssertionError(operator + " differs from a fresh read");
    }
    Arrays.sort(micros);
    return new Cost(micros[ROUNDS / 2], (double) (watched.workWithParts() - firstWork) / reached);
  }
}
