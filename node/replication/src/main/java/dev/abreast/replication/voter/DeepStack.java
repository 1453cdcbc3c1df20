package dev.abreast.replication.voter;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs the log's queries on a stack that the deepest legal one can't fill. How much a query needs
 * depends on what the JVM has compiled so far, so an overflow could not be made an outcome.
 */
final class DeepStack {
  /** The limits on a query's text keep it to a few MiB. Only what is touched takes memory. */
  private static final long STACK_BYTES = 64 << 20;

  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("log-queries-", 0).stackSize(STACK_BYTES).factory());

  /** Starts the thread now, since the system may allow none when a committed entry needs it. */
  void start() {
    thread.prestartCoreThread();
  }

  void close() {
    thread.shutdown();
  }

  /** Returns or throws once the work has, even if this thread is interrupted. */
  <T> T get(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, thread).join();
    } catch (CompletionException wrapped) {
      if (wrapped.getCause() instanceof Error error) {
        throw error;
      }
      throw wrapped.getCause() instanceof RuntimeException failure ? failure : wrapped;
    }
  }
}
