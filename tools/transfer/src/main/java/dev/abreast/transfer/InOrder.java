package dev.abreast.transfer;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs tasks on other cores, a bounded number ahead, and hands on their results in order. */
final class InOrder<T> {
  /** Where tasks run, and how many may be ahead. */
  record Pool(Executor threads, int ahead) {
    /** Enough to keep up with a cluster. */
    static final Pool COMMON =
        new Pool(
            ForkJoinPool.commonPool(), Math.min(8, Runtime.getRuntime().availableProcessors()));
  }

  private final Queue<CompletableFuture<T>> running = new ArrayDeque<>();
  private final Pool pool;
  private final Consumer<T> out;

  /** {@code out} runs on the caller's thread. */
  InOrder(Consumer<T> out) {
    this(Pool.COMMON, out);
  }

  InOrder(Pool pool, Consumer<T> out) {
    this.pool = pool;
    this.out = out;
  }

  void submit(Supplier<T> task) {
    running.add(CompletableFuture.supplyAsync(task, pool.threads()));
    if (running.size() > pool.ahead()) {
      handOnOldest();
    }
  }

  void finish() {
    while (!running.isEmpty()) {
      handOnOldest();
    }
  }

  private void handOnOldest() {
    T result;
    try {
      result = running.remove().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    out.accept(result);
  }
}
