package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.time.Duration;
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

  @Test
  void aTaskForWhichNoThreadCanStartWaitsItsTurn() {
    CompletableFuture<Void> released = new CompletableFuture<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    try (ThreadPoolExecutor pool = DaemonThreads.onDemand("test")) {
      pool.setThreadFactory(_ -> {
        throw new OutOfMemoryError("unable to create native thread");
      });
      try {
        assertThatNoException().isThrownBy(() -> pool.execute(released::join));
        assertThatNoException().isThrownBy(() -> pool.execute(() -> done.complete(null)));
      } finally {
        released.complete(null);
      }

      assertThat(done).succeedsWithin(Duration.ofSeconds(30));
    }
  }
}
