package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterClockTest {
  private static final long START = 1_800_000_000_000L;
  private static final long DAY = 86_400_000;
  private static final Address OTHER = new Address("b", 1);
  private static final Address THIRD = new Address("c", 1);
  private static final List<Address> VOTERS = List.of(new Address("a", 1), OTHER, THIRD);

  private long passed;
  private long ownError;
  private final ClusterClock clock =
      new ClusterClock(() -> START + passed + ownError, () -> passed);

  @ParameterizedTest
  @ValueSource(longs = {-DAY, -600_000, 600_000, DAY})
  void ofTwoClocksThatHaveAgreedTheOneThatJumpsIsOverruled(long jump) {
    assertThat(errorAfter(5, 0)).isZero();
    assertThat(errorAfter(60, jump)).isZero();

    assertThat(errorAfter(5, 0)).isZero();
    ownError = jump;
    assertThat(errorAfter(600, 0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-600_000, DAY})
  void ofTwoClocksThatNeverAgreedTheNewestRevisionTellsWhichIsRight(long error) {
    assertThat(errorAfter(5, error)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void theWrongClockOfAStoppedVoterMakesNoMajority(int secondsStopped) {
    clock.hear(THIRD, START + DAY);
    assertThat(errorAfter(secondsStopped, 0)).isZero();

    for (int second = 0; second < 10; second++) {
      assertThat(errorAfter(1, DAY)).isZero();
    }
  }

  @Test
  void aMajorityThatRunsOverrulesTheLastAgreedTime() {
    clock.hear(THIRD, START);
    assertThat(errorAfter(5, 0)).isZero();

    ownError = -DAY;
    assertThat(errorAfter(10, -DAY)).isEqualTo(-DAY);
  }

  @Test
  void aClockThatWasAloneHasAgreedWithNobody() {
    var fast = new ClusterClock(() -> START + passed + DAY, () -> passed);
    assertThat(fast.millis(VOTERS.subList(0, 1), START)).isEqualTo(START + DAY);
    fast.hear(OTHER, START);
    assertThat(fast.millis(VOTERS, START)).isEqualTo(START);
  }

  @Test
  void twoOfThreeThatRunOverruleASlowOneThoughTwoMoreAreDown() {
    var five = List.of(VOTERS.getFirst(), OTHER, THIRD, new Address("d", 1), new Address("e", 1));
    clock.hear(OTHER, START);
    clock.hear(THIRD, START - 30_000);
    assertThat(clock.millis(five, START - DAY)).isEqualTo(START);
  }

  @Test
  void aVoterThatStartsGoesByTheFirstAgreementThatItHearsOf() {
    ownError = -20_000;
    clock.inherit(0);
    clock.inherit(START);
    clock.inherit(START + ownError);

    assertThat(errorAfter(5, 0)).isZero();
    assertThat(clock.agreedMillis()).isEqualTo(START + passed);
  }

  /** How far off the time is after hearing the other voter once a second. */
  private long errorAfter(int seconds, long otherError) {
    long time = 0;
    for (int i = 0; i < seconds; i++) {
      passed += 1000;
      clock.hear(OTHER, START + passed + otherError);
      time = clock.millis(VOTERS, START);
    }
    return time - START - passed;
  }
}
