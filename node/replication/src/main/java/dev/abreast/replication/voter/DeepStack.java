package dev.abreast.replication.voter;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs queries on stacks that the deepest legal one can't fill. How much a query needs depends on
 * what the JVM has compiled so far, so inside the log an overflow could not be made an outcome.
 */
final class DeepStack implements Executor {
  /** The limits on a query's text keep it to a few MiB. Only what is touched takes memory. */
  private static final long STACK_BYTES = 64 << 20;

  private final ThreadPoolExecutor threads;

  DeepStack(String name, int count) {
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name + "-", 0).stackSize(STACK_BYTES).factory());
  }

  /** Starts the threads now, since the system may allow none when a commit needs one. */
  void start() {
    threads.prestartAllCoreThreads();
  }

  void close() {
    threads.shutdown();
  }

  /** Once it is closed, the task is dropped. */
  @Override
  public void execute(Runnable task) {
    try {
      threads.execute(task);
    } catch (RejectedExecutionException _) {
      // The voter has stopped.
    }
  }

  /** Returns or throws once the work has, even if this thread is interrupted. */
  <T> T get(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, threads).join();
    } catch (CompletionException wrapped) {
      if (wrapped.getCause() instanceof Error error) {
        throw error;
      }
      throw wrapped.getCause() instanceof RuntimeException failure ? failure : wrapped;
    }
  }
}
