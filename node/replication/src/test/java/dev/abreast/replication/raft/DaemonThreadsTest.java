package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.Test;

class DaemonThreadsTest {
  @Test
  void tasksPastTheBoundWaitTheirTurn() throws InterruptedException {
    int tasks = 3 * DaemonThreads.MOST_THREADS;
    CompletableFuture<Void> released = new CompletableFuture<>();
    CountDownLatch done = new CountDownLatch(tasks);
    try (ThreadPoolExecutor pool = DaemonThreads.onDemand("test")) {
      for (int i = 0; i < tasks; i++) {
        pool.execute(() -> {
          released.join();
          done.countDown();
        });
      }
      int threads = pool.getPoolSize();
      released.complete(null);
      done.await();

      assertThat(threads).isEqualTo(DaemonThreads.MOST_THREADS);
    }
  }
}
