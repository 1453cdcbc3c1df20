package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The heap that an engine really holds stays close to what it has counted. Each scene runs in a JVM
 * of its own, on one thread with a stepped clock, so nothing else moves its heap.
 */
final class HeapAccountTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @EnumSource(HeapScenes.Scene.class)
  void theAccountCoversTheHeap(HeapScenes.Scene scene) throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx" + HeapGauge.JVM_HEAP_BYTES,
            "-XX:+Use" + scene.collector,
            scene == HeapScenes.Scene.LISTS_WITH_WIDE_REFERENCES
                ? "-XX:-UseCompressedOops"
                : "-XX:+UseCompressedOops",
            "-XX:MarkSweepDeadRatio=0",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            HeapScenes.class.getName(),
            scene.name());
    Process jvm =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      int exit = jvm.waitFor();
      assertThat(exit).as("%s", Files.readString(log)).isZero();
    } finally {
      jvm.destroyForcibly();
    }
  }
}
