package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
  @Test
  void onlyBackgroundThreadsGiveWay() throws Exception {
    int usual = nice();
    assertThat(niceAfterASweep("slow-lane-1")).isEqualTo(Math.max(usual, Priorities.ONE_CORE_NICE));
    assertThat(niceAfterASweep("coordinator-1")).isEqualTo(usual);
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

  private static int niceAfterASweep(String name) throws Exception {
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory())) {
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
