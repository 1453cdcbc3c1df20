package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.Room;
import dev.abreast.replication.feed.Usage;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  private final UsageMeter meter = new UsageMeter();
  private long slowed;

  @Test
  void oneSpellOfLagIsForgivenButOneEveryTwoSecondsIsNot() {
    tick(20, 0, 2000);
    assertThat(meter.latest().lateness()).isLessThanOrEqualTo(Usage.TOO_LATE / 2);
    tick(1800, 0, 400);
    assertThat(meter.latest().lateness()).isZero();
    for (int i = 0; i < 12; i++) {
      tick(1, 0, 1000);
      tick(19, 0, 400);
    }
    assertThat(meter.latest().lateness()).isGreaterThanOrEqualTo(Usage.TOO_LATE);
  }

  @Test
  void connectionsThatKeepTurningSlowCountAsLagUnlessTheyAreFew() {
    for (int i = 0; i < 20; i++, slowed += 4) {
      tick(5, 0, 0);
    }
    assertThat(meter.latest().lateness()).isZero();
    for (int i = 0; i < 12; i++, slowed += 5) {
      tick(5, 0, 0);
    }
    assertThat(meter.latest().lateness()).isGreaterThanOrEqualTo(Usage.TOO_LATE);
  }

  @Test
  void aBurstOfWorkShowsAtOnceButBarelyLasts() {
    tick(10, 1, 0);
    assertThat(meter.latest()).isEqualTo(new Usage(100, 9, 0, 100, false));
  }

  @Test
  void aLastingStrainIsRememberedForSomeMinutes() {
    tick(300, 1, 0);
    tick(2000, 0.2, 0);
    assertThat(meter.latest().wasStrained()).isTrue();
    tick(1100, 0.2, 0);
    assertThat(meter.latest().wasStrained()).isFalse();
  }

  private void tick(int times, double busy, long lagMillis) {
    for (int i = 0; i < times; i++) {
      meter.tick(new Room.Effort(busy, false), lagMillis, slowed, 1000);
    }
  }
}
