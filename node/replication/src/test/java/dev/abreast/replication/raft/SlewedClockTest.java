package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlewedClockTest {
  private static final long DAY = 86_400_000;

  private long monotonic;
  private long offset = 1_800_000_000_000L;
  private final SlewedClock clock = new SlewedClock(() -> monotonic + offset, () -> monotonic);

  /** Reads the clock each second, and returns how far the last reading is behind the machine's. */
  private long lagAfter(int seconds) {
    for (int i = 0; i < seconds; i++) {
      clock.millis();
      monotonic += 1000;
    }
    return monotonic + offset - clock.millis();
  }

  @Test
  void aBriefJumpAheadCostsAboutAsLongAsItLasted() {
    offset += DAY;
    assertThat(DAY - lagAfter(10)).isBetween(10_000L, 11_000L);
    offset -= DAY;
    assertThat(lagAfter(0)).isZero();
  }

  @Test
  void aLastingJumpOfADayIsMadeUpInTenMinutes() {
    offset += DAY;
    assertThat(lagAfter(300)).isPositive();
    assertThat(lagAfter(300)).isZero();
  }

  @Test
  void smallStepsAndStepsBackAreTakenAtOnce() {
    offset += 900;
    assertThat(lagAfter(0)).isZero();
    offset -= DAY;
    assertThat(lagAfter(0)).isZero();
  }

  @Test
  void aBriefJumpBackIsMadeUpInAsLongAsItLasted() {
    lagAfter(1);
    offset -= DAY;
    lagAfter(10);
    offset += DAY;
    assertThat(lagAfter(10)).isZero();
  }
}
