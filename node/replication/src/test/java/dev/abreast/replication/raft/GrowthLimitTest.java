package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthLimitTest {
  /** Only an earlier release can have made the last three histories. */
  @ParameterizedTest
  @CsvSource({
    "3 4 5 4, 6",
    "3 2 3, 4",
    "5 4 3 2 3 4, 4",
    "5 6 7, 10",
    "1 2, 4",
    "1 2 3 2, 4",
    "1 2 3 4 5 4, 6"
  })
  void aHistoryOfSizesGivesTheLimit(String sizes, int expected) {
    int limit = Integer.MAX_VALUE;
    for (String size : sizes.split(" ", -1)) {
      limit = GrowthLimit.after(limit, Integer.parseInt(size));
    }

    assertThat(limit).isEqualTo(expected);
  }
}
