package dev.abreast.replication.voter;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Runs the log's queries on a stack that the deepest legal one can't fill. How much a query needs
 * depends on what the JVM has compiled so far, so an overflow could not be made an outcome.
 */
final class DeepStack {
  /** The limits on a query's text keep it to a few MiB. Only what is touched takes memory. */
  private static final long STACK_BYTES = 64 << 20;

  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("log-queries-", 0).stackSize(STACK_BYTES).factory());

  private DeepStack() {}

  /** Returns or throws once the work has, even if this thread is interrupted. */
  static <T> T get(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, THREADS).join();
    } catch (CompletionException wrapped) {
      if (wrapped.getCause() instanceof Error error) {
        throw error;
      }
      throw wrapped.getCause() instanceof RuntimeException failure ? failure : wrapped;
    }
  }
}
