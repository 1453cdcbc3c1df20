package dev.abreast.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of the fault suite. It needs the built command, so run it with {@code ./test}. */
class ShortRunTest {
  @Test
  void aClusterKeepsItsPromisesThroughEachKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    assertPromisesHold(
        folder, 16_900, "kill-leader,cut-leader,empty-disk,old-majority,rolling-restart");
  }

  @Test
  void aClusterGoesOnWhenNoPeerCanDialItsLeader(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    assertPromisesHold(folder, 16_920, "firewall-leader");
  }

  @Test
  void aClusterKeepsItsPromisesThroughCrowdsAndNewDefinitions(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    assertPromisesHold(folder, 16_940, "crowd,redefine");
  }

  private static void assertPromisesHold(Path folder, int port, String faults) {
    int exitCode =
        Faults.execute(
            "run",
            "--launcher=" + Path.of("../../tools/cli/target/dist/bin/abreast").toAbsolutePath(),
            "--dir=" + folder,
            "--port=" + port,
            "--java-options=-Xmx512m",
            "--voters=3",
            "--replicas=1",
            "--rate=200",
            "--consoles=50",
            "--seed=1",
            "--faults=" + faults);
    assertThat(exitCode).as("see the output above, and the logs in %s", folder).isZero();
    assertThat(Faults.execute("check", folder.resolve("3-voters/record").toString())).isZero();
  }
}
