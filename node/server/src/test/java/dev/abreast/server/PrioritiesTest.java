package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
  @Test
  void onlyBackgroundThreadsGiveWay() throws Exception {
    int usual = nice();
    assertThat(niceAfterASweep("worker-1")).isEqualTo(Math.max(usual, Priorities.ONE_CORE_NICE));
    assertThat(niceAfterASweep("coordinator-1")).isEqualTo(usual);
  }

  @Test
  void theSlowLaneGivesWayOnlyAfterItsFirstReads() throws Exception {
    int usual = nice();
    assertThat(niceAfterASweep("slow-lane-1")).isEqualTo(usual);

    ThreadFactory named = Thread.ofPlatform().name("slow-lane-1").factory();
    ThreadFactory seasoned =
        task ->
            named.newThread(() -> {
              workFor(Priorities.FIRST_READS_MILLIS + 100);
              task.run();
            });
    assertThat(niceAfterASweep(seasoned)).isEqualTo(Math.max(usual, Priorities.ONE_CORE_NICE));
  }

  private static void workFor(long millis) {
    while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < millis * 1_000_000) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aLoweredThreadGivesWayFromItsStart() throws Exception {
    int usual = nice();
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Priorities.lowered(Thread.ofPlatform().factory()))) {
      assertThat(thread.submit(PrioritiesTest::nice).get())
          .isEqualTo(Math.max(usual, Priorities.NICE));
    }
    assertThat(nice()).isEqualTo(usual);
  }

  @Test
  void aSweepNeverRaisesAPriority() throws Exception {
    var background = Priorities.lowered(Thread.ofPlatform().name("background-1").factory());
    assertThat(niceAfterASweep(background)).isEqualTo(Math.max(nice(), Priorities.NICE));
  }

  private static int niceAfterASweep(String name) throws Exception {
    return niceAfterASweep(Thread.ofPlatform().name(name).factory());
  }

  private static int niceAfterASweep(ThreadFactory factory) throws Exception {
    try (ExecutorService thread = Executors.newSingleThreadExecutor(factory)) {
      return thread
          .submit(() -> {
            Priorities.lowerBackground();
            return nice();
          })
          .get();
    }
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
