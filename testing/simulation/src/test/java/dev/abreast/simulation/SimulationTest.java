package dev.abreast.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.check.Promise;
import dev.abreast.oracle.Seeds;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class SimulationTest {
  static LongStream seeds() {
    return Seeds.of(10);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noFaultBreaksAPromise(long seed) {
    assertThat(Simulation.run(seed, null).verdict.breaches().values())
        .as("replay with: scripts/simulate -Dseed=%d -Dtrace=true", seed)
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aPlantedBugBreaksItsPromise(Bug bug) {
    assertThat(
            LongStream.range(0, 20)
                .anyMatch(
                    seed -> Simulation.run(seed, bug).verdict.breaches().containsKey(bug.breaks)))
        .as("one of twenty seeds breaks %s", bug.breaks)
        .isTrue();
  }

  @Test
  void everyPromiseThatOnlyTheSimulationChecksHasAPlantedBug() {
    assertThat(Bug.values()).extracting(bug -> bug.breaks).containsAll(Promise.SIMULATED_ONLY);
  }

  /** Another process has other identity hashes, and another order in {@code Set.of}. */
  @Test
  void aSeedGivesTheSameTraceInAnotherProcess() throws Exception {
    Process other =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                Simulation.class.getName(),
                "7")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    long digest = Simulation.run(7, null).digest.getValue();

    assertThat(other.inputReader(UTF_8).lines()).endsWith(Long.toString(digest));
    assertThat(other.waitFor()).isZero();
    assertThat(Simulation.run(8, null).digest.getValue()).isNotEqualTo(digest);
  }
}
