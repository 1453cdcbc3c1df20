package dev.abreast.view;

import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.put;

import dev.abreast.model.Change;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Finds where starting over beats following the changes: times both, and the choice that a view
 * makes by itself, as a growing share of the input changes. Run it with {@code
 * core/view/benchmark}.
 */
final class RerunBenchmark {
  private static final int ITEMS = 20_000;
  private static final int ROUNDS = 9;
  private static final int[] PERCENTS = {3, 10, 20, 40, 100};
  private static final List<OperatorCase> CASES =
      List.of(
          OperatorCase.SUM_AND_AVERAGE,
          OperatorCase.TOP_K,
          OperatorCase.TWO_HOPS,
          OperatorCase.OPTIONAL_MATCH,
          OperatorCase.RETURNED_VERTICES);

  private RerunBenchmark() {}

  public static void main(String[] args) {
    Tuning usual = Tuning.DEFAULT;
    Tuning follows =
        new Tuning(
            usual.spareRows(),
            usual.fewVertices(),
            Integer.MAX_VALUE,
            usual.slice(),
            1024,
            3,
            usual.chainDegree(),
            usual.chainEdges(),
            usual.listedWays(),
            64,
            256,
            Tuning.DEFAULT.leewayPatience(),
            0,
            0);
    Planner following = new Planner(ViewLimits.DEFAULT, follows, new Interest());
    System.out.println("| query | changed | ms, delta | ms, re-run | ms, as chosen |");
    System.out.println("| --- | ---: | ---: | ---: | ---: |");
    try (Warehouse warehouse = new Warehouse(ITEMS)) {
      for (OperatorCase operator : CASES) {
        Watched delta =
            new Watched(following, following.key(new Member(operator.query)), warehouse.graph);
        delta.catchUp();
        List<Watched> ways =
            List.of(delta, warehouse.watch(operator.query), warehouse.watch(operator.query));

        measure(warehouse, ways, 20);
        for (int percent : PERCENTS) {
          double[] millis = measure(warehouse, ways, percent);
          System.out.printf(
              "| %s | %d%% | %.1f | %.1f | %.1f |%n",
              operator, percent, millis[0], millis[1], millis[2]);
        }
      }
    }
  }

  /** The median for each way. The second is made to start over. */
  private static double[] measure(Warehouse warehouse, List<Watched> ways, int percent) {
    Random random = new Random(percent);
    double[][] millis = new double[ways.size()][ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      warehouse.commit(
          random
              .ints(0, ITEMS)
              .distinct()
              .limit((long) ITEMS * percent / 100)
              .mapToObj(i -> put(item(i), Map.of("price", (long) random.nextInt(ITEMS))))
              .toArray(Change[]::new));
      ways.get(1).forget();
      for (int way = 0; way < ways.size(); way++) {
        Watched watched = ways.get(way);
        Result old = watched.view.result();
        long start = System.nanoTime();
        watched.catchUp().diffFrom(old);
        millis[way][round] = (System.nanoTime() - start) / 1e6;
      }
    }
    return Arrays.stream(millis)
        .mapToDouble(times -> Arrays.stream(times).sorted().toArray()[ROUNDS / 2])
        .toArray();
  }
}
