package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Commits one by one on a thread of its own, and checks that each gets the next revision. */
final class SteadyWriter implements AutoCloseable {
  private final AtomicLong acknowledged = new AtomicLong();
  private final CompletableFuture<Void> writing;
  private volatile boolean closed;

  SteadyWriter(Voters voters) {
    Runnable write =
        () -> {
          while (!closed) {
            assertThat(voters.commit(1, 1_000)).isEqualTo(acknowledged.incrementAndGet());
          }
        };
    writing = CompletableFuture.runAsync(write, task -> new Thread(task).start());
  }

  long acknowledged() {
    return acknowledged.get();
  }

  boolean isRunning() {
    return !writing.isDone();
  }

  /** Throws whatever stopped the writer. */
  @Override
  public void close() {
    closed = true;
    writing.join();
  }
}
