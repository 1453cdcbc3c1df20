package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class PoolThreadsTest {
  @Test
  void aTaskNeedsNoNewThread() {
    var threads = new Threads(8);
    try {
      Executor pool = threads.pool("test", 2);
      Set<Thread> before = Thread.getAllStackTraces().keySet();

      assertThat(CompletableFuture.supplyAsync(Thread::currentThread, pool).join()).isIn(before);
    } finally {
      threads.close();
    }
  }
}
