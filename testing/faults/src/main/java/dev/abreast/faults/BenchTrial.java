package dev.abreast.faults;

import dev.abreast.faults.cluster.Cluster;
import dev.abreast.faults.load.Await;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A run in which {@code abreast bench} makes the load from a workload, and checks the answers. */
final class BenchTrial implements AutoCloseable {
  private static final Duration LOADING = Duration.ofHours(1);

  private final Path report;
  private @Nullable Process bench;
  private volatile boolean nodeFailed;

  BenchTrial(Path folder) {
    report = folder.resolve("report.json");
  }

  /** Returns once the graph is loaded, the consoles are open and commits have begun. */
  void start(Path launcher, Cluster cluster, Path workload, int rate, Duration length)
      throws IOException, InterruptedException {
    Process started =
        new ProcessBuilder(
                launcher.toString(),
                "bench",
                "--url=" + String.join(",", cluster.urls()),
                "--workload=" + workload,
                "--rate=" + rate,
                "--seconds=" + length.toSeconds(),
                "--report=" + report)
            .inheritIO()
            .start();
    bench = started;
    Await.until(LOADING, () -> cluster.figure("groups") > 0 || !started.isAlive());
    long loaded = cluster.figure("revision");
    Await.until(LOADING, () -> cluster.figure("revision") > loaded + rate || !started.isAlive());
    if (!started.isAlive()) {
      throw new IOException("the bench ended before any fault");
    }
  }

  /** Waits for the bench, and says whether it and the nodes found nothing wrong. */
  boolean finish() throws InterruptedException {
    return Objects.requireNonNull(bench).waitFor() == 0 && !nodeFailed;
  }

  void onNodeFailed(String what) {
    nodeFailed = true;
    log("BROKEN NODES_RECOVER: " + what);
  }

  void log(String line) {
    System.out.printf("%tT.%<tL  %s%n", LocalTime.now(ZoneId.systemDefault()), line);
  }

  @Override
  public void close() {
    if (bench != null) {
      bench.destroy();
    }
  }
}
