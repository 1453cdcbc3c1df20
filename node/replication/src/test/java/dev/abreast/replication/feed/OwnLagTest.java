package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnLagTest {
  @Test
  void aNodeThatStaysLateCountsAgainOnlyOnceItHasBeenPrompt() {
    var lag = new OwnLag(0);
    assertThat(lag.report(OwnLag.PATIENCE - 1, 100, 900).worstMillis()).isEqualTo(900);
    assertThat(lag.report(OwnLag.PATIENCE, 100, 900).worstMillis()).isZero();
    assertThat(lag.report(OwnLag.PATIENCE + 1, 100, 50).lateNodes()).isZero();
    assertThat(lag.report(OwnLag.PATIENCE + 2, 100, 900).lateNodes()).isOne();
  }

  @Test
  void aNodeWithFewGroupsIsNeverLate() {
    assertThat(new OwnLag(0).report(1, 59, 900).worstMillis()).isZero();
  }
}
