package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A discrete percentile is the least value with that fraction of all values at or below it. */
final class PercentileTest {
  @ParameterizedTest
  @CsvSource({
    "100, 0.07, 7",
    "100, 0.55, 55",
    "100, 0.0701, 8",
    "100, 0.0, 1",
    "100, 1.0, 100",
    "6, 5.0 / 6, 5",
    "3, 0.33333333333333337, 2"
  })
  void noRoundingMovesItToAnotherValue(int count, String fraction, long expected) {
    assertThat(ThreeWays.results(query(count, fraction), List.of()))
        .containsOnly(new Rows(List.of("p"), List.of(List.of(expected))));
  }

  @Test
  void aLogThatHoldsStatementsReplaysAsItFirstRan() {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.SIX)) {
      var done = (Committed) graph.apply(0, Commit.of(new Change.Cypher(query(100, "0.07"))));
      assertThat(done.results().getFirst().rows()).containsExactly(List.of(8L));
    }
  }

  private static Member query(int count, String fraction) {
    return new Member(
        "UNWIND range(1, %d) AS x RETURN percentileDisc(x, %s) AS p".formatted(count, fraction));
  }
}
