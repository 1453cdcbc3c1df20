package dev.abreast.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells any thread when the commits made so far all have an outcome. It counts them, in one batch
 * for each time that it is asked, so it holds nothing of a commit that has ended.
 */
final class OpenCommits {
  private static final class Batch {
    /** One more than its open commits, until it is closed to new ones. */
    final AtomicInteger open = new AtomicInteger(1);

    final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    void leave() {
      if (open.decrementAndGet() == 0) {
        ended.complete(true);
      }
    }
  }

  private Batch batch = new Batch();
  private CompletableFuture<?> earlier = CompletableFuture.completedFuture(true);

  void add(CompletionStage<?> commit) {
    Batch joined = join();
    Futures.whenDone(commit, (answer, failure) -> joined.leave());
  }

  private synchronized Batch join() {
    batch.open.incrementAndGet();
    return batch;
  }

  /** Completes once every commit so far has an outcome, whichever that is. */
  synchronized CompletableFuture<?> settled() {
    if (batch.open.get() > 1) {
      batch.leave();
      // The JDK completes a chain of dependent futures without recursion, however long it is.
      earlier = CompletableFuture.allOf(earlier, batch.ended);
      batch = new Batch();
    }
    return earlier;
  }
}
