package dev.abreast.view;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The random runs of {@link LeewayTest}, for views that combine shared parts. */
final class LeewayPartsTest extends LeewayTestBase {
  static LongStream seeds() {
    return BusyKeysTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rowsAndErrorsStayExactWhereViewsTakeTheFirstRowsOfEachGroup(long seed) {
    var _ =
        run(
            seed,
            planner(seed),
            Stream.concat(CALM_LEADERS.stream(), OTHER_LEADERS.stream()).toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soTheyDoWhereViewsTakeOnePartAfterAnother(long seed) {
    var _ =
        run(
            seed,
            planner(seed),
            Stream.concat(CALM_CHAINS.stream(), OTHER_CHAINS.stream()).toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soTheyDoWhereHubsLieInSubqueries(long seed) {
    var _ =
        run(seed, planner(seed), Stream.concat(CALM_NESTS.stream(), OTHER_NESTS.stream()).toList());
  }
}
