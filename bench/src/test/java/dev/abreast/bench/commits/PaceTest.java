package dev.abreast.bench.commits;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void aSurgeFollowsTheWarmUpAndEndsAtTheUsualRate() {
    var pace = new Pace(100, 1, 10, 60, 0, 1, Duration.ZERO, new Pace.Surge(2, 5, 0));

    assertThat(LongStream.of(500, 1000, 1200, 2000, 2100).mapToObj(pace::dueSeconds))
        .containsExactly(5.0, 10.0, 11.0, 15.0, 16.0);
  }
}
