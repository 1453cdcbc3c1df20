package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriterQuotaTest {
  @Test
  void aSubjectGetsNewNamesAgainAfterAnHour() {
    var quota = new WriterQuota(1, 0);
    for (int i = 0; i < 10; i++) {
      assertThat(quota.admit("ann", "desk-" + i, 0)).isNull();
    }
    assertThat(quota.admit("ann", "more", MINUTES.toNanos(59))).isNotNull();
    assertThat(quota.admit("ann", "more", MINUTES.toNanos(61))).isNull();
  }
}
