package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Member;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each query has 2^18 values with one Java hash. To compare all pairs would take many minutes. */
final class CollidingValuesTest {
  private static final String PAIRS = "UNWIND $halves AS a UNWIND $halves AS b ";

  @ParameterizedTest
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(
      strings = {
        PAIRS + "RETURN count(DISTINCT $start + a + b)",
        PAIRS + "RETURN count(DISTINCT {start: $start, rest: a + b})",
        PAIRS + "RETURN size(collect(DISTINCT [a + b]) + [])",
        """
        WITH [null, 0, false, 0.5] AS z UNWIND z AS a UNWIND z AS b UNWIND z AS c UNWIND z AS d
        UNWIND z AS e UNWIND z AS f UNWIND z AS g UNWIND z AS h UNWIND z AS i
        WITH DISTINCT a, b, c, d, e, f, g, h, i RETURN count(*)
        """
      })
  void theyAreToldApartByTheirHashes(String query) {
    List<String> halves =
        IntStream.range(0, 512)
            .mapToObj(i ->
                IntStream.range(0, 9)
                    .mapToObj(bit -> ((i >> bit) & 1) == 0 ? "Aa" : "BB")
                    .collect(Collectors.joining()))
            .toList();
    var planner = new Planner(ViewLimits.DEFAULT);
    var member = new Member(query, Map.of("halves", halves, "start", "x".repeat(100)));
    try (Graph graph = new Graph()) {
      assertThat(Watched.read(planner, planner.key(member), graph.pinNewest()).rows())
          .containsExactly(List.of(1L << 18));
    }
  }
}
