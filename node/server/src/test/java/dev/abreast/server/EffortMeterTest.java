package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.Room.Effort;
import dev.abreast.server.EffortMeter.Reading;
import org.junit.jupiter.api.Test;

class EffortMeterTest {
  private static final Reading START = new Reading(0, 0, 0, 0, 0);

  @Test
  void stolenTimeCountsAsBusy() {
    assertThat(onTwoCores(120, 0, 0)).isEqualTo(new Effort(1, false));
    assertThat(onTwoCores(100, 100, 0)).isEqualTo(new Effort(0.5, false));
  }

  @Test
  void aNodeThatDoesLittleOnACrowdedMachineIsNotBusy() {
    assertThat(onTwoCores(25, 0, 0)).isEqualTo(new Effort(0.25, 0.25, false, 1));
  }

  @Test
  void aQuotaIsUsedUpThoughTheMachineHasIdleCores() {
    assertThat(onTwoCores(200, 3000, 50)).isEqualTo(new Effort(1, 0.875, true, 1));
  }

  @Test
  void firstEvaluationsKeepANodeBusyButDoNotLast() {
    assertThat(EffortMeter.between(START, new Reading(100, 200, 0, 0, 100), 2))
        .isEqualTo(new Effort(1, 0.5, false, 1));
  }

  private static Effort onTwoCores(long own, long idle, long compiling) {
    return EffortMeter.between(START, new Reading(100, own, idle, compiling, 0), 2);
  }
}
