package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A leader draws the slack of a veiled query anew for each commit, so no caller can count on it.
 */
final class SlackTest {
  private static final int TRIES = 60;

  /** A range is paid for before its float is refused, so these take steps and no time. */
  private static final String PLAIN = "RETURN range(1, $n) IS NULL OR true";

  /** A later clause may hide what the lookup finds. */
  private static final String VEILED =
      "MATCH (u:User {id: $auth.sub, carrier: $carrier}) WITH u WHERE range(1, $n) IS NULL OR true RETURN 1";

  @Test
  void theLimitOfAVeiledQueryHasNoSharpEdge() {
    try (var leader = leader(1)) {
      long limit = 0;
      for (long step = 1L << 32; step > 0; step /= 2) {
        limit += commits(leader, PLAIN, limit + step) ? step : 0;
      }

      assertThat(tries(leader, PLAIN, limit)).containsOnly(true);
      assertThat(tries(leader, PLAIN, limit + 1)).containsOnly(false);
      assertThat(tries(leader, VEILED, limit * 99 / 100)).containsOnly(true);
      assertThat(tries(leader, VEILED, limit * 2)).containsOnly(false);
      for (int percent : List.of(135, 150, 165)) {
        assertThat(tries(leader, VEILED, limit * percent / 100)).contains(true, false);
      }
      try (var one = leader(2);
          var other = leader(3)) {
        assertThat(tries(one, VEILED, limit * 3 / 2))
            .isNotEqualTo(tries(other, VEILED, limit * 3 / 2));
      }
    }
  }

  private static PlayedLeader leader(long seed) {
    var leader = new PlayedLeader(seed, FeatureLevel.NEWEST);
    assertThat(commits(leader, "CREATE (:User {id: 'ann', carrier: 'bolt'})", 0)).isTrue();
    return leader;
  }

  private static List<Boolean> tries(PlayedLeader leader, String statement, long length) {
    return IntStream.range(0, TRIES).mapToObj(_ -> commits(leader, statement, length)).toList();
  }

  private static boolean commits(PlayedLeader leader, String statement, long length) {
    Map<String, Object> params = Map.of("n", (double) length, "auth.sub", "ann", "carrier", "bolt");
    leader.nowMillis += 60_000;
    List<Outcome> answer =
        leader.submit(Commit.of(new Change.Cypher(new Member(statement, params))));
    leader.finish();
    if (answer.getFirst() instanceof Failure failure) {
      assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
    }
    return answer.getFirst() instanceof Committed;
  }
}
