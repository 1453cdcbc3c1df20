package dev.abreast.bench.cliffs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.bench.workload.Payments;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.WorkloadWriter;
import dev.abreast.bench.workload.generated.Generated;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cliff finder at a small size: every console's rows are right, and the counts are bounded. */
class CliffsTest {
  private static final double MAX_ADVANCES_PER_CHANGE = 3;
  private static final int CONSOLES = 100;
  private static final int COMMITS = 2000;

  /** With a timeout that never runs out, so that no count depends on the machine. */
  private static final Replay.Settings SETTINGS =
      new Replay.Settings(COMMITS, 1000, 1, Duration.ofDays(1), CONSOLES);

  static LongStream seeds() {
    return LongStream.concat(LongStream.rangeClosed(1, 16), LongStream.rangeClosed(200, 205));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSeedIsExactReasonableAndBounded(long seed) throws IOException {
    assertSound(whole(new Generated(scale(seed))));
  }

  @Test
  void paymentsReplayAsWellFromTheirFolder(@TempDir Path folder) throws IOException {
    new WorkloadWriter(folder, true).write(new Payments(scale(1)), COMMITS);
    assertSound(whole(new FolderWorkload(new WorkloadFolder(folder))));
  }

  @Test
  void aMemberIsChargedForItselfAlone() throws IOException {
    try (var replay = new Replay("payments", new Payments(scale(1)), SETTINGS)) {
      Cost card = replay.run("card");

      assertThat(card.consoles()).isEqualTo(CONSOLES / 5);
      assertThat(card.changedResults()).isPositive().isEqualTo(card.changedGroups());
      assertThat(card.advancesPerChange()).isLessThan(1.5);
    }
  }

  private static WorkloadSize scale(long seed) {
    return new WorkloadSize(500 * CONSOLES, CONSOLES, SETTINGS.commitsPerSecond(), seed);
  }

  private static Cost whole(Workload workload) throws IOException {
    try (var replay = new Replay("test", workload, SETTINGS)) {
      return replay.run(Cost.WHOLE);
    }
  }

  private static void assertSound(Cost cost) {
    assertThat(cost.faults()).isEmpty();
    assertThat(cost.refusals()).isEmpty();
    assertThat(cost.compared()).isGreaterThan(2 * CONSOLES);
    assertThat(cost.commits()).isEqualTo(COMMITS);
    assertThat(cost.groupsPerCommit()).isBetween(1.0, 3.0);
    assertThat(cost.advancesPerChange()).as("%s", cost).isLessThan(MAX_ADVANCES_PER_CHANGE);
  }
}
