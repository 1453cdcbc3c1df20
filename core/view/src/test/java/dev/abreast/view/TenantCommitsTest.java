package dev.abreast.view;

import static dev.abreast.view.TenantsTest.same;
import static dev.abreast.view.TenantsTest.served;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The random queries of {@link TenantsTest}, as statements and guards on the same two graphs. */
final class TenantCommitsTest {
  static LongStream seeds() {
    return TenantsTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void guardsAndStatementsTakeTheSameStepsAndGiveTheSameAnswers(long seed) {
    try (TenantWorld one = new TenantWorld(seed, false);
        TenantWorld other = new TenantWorld(seed, true)) {
      for (Member query : served(seed)) {
        if (!query.query().contains(" ANY ")) {
          same(query, one, other, world -> world.commit(Commit.of(new Change.Cypher(query))));
          same(query, one, other, world -> world.stepsLeftAfter(query));
        }
      }
    }
  }

  /** A range that is accepted costs twice as much, which would halve the measure's resolution. */
  @Test
  void theRangeThatMeasuresStepsIsRefused() {
    try (TenantWorld world = new TenantWorld(0, false)) {
      var range = new Member("RETURN range(1, $n)", Map.of("n", 9.5));
      assertThat(world.verdict(range)).isEqualTo(ErrorCode.QUERY_FAILED);
    }
  }
}
