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

  /** Text takes up to some twenty times its length once it is parsed. */
  private static final long MOST_CHARS_AHEAD = Runtime.getRuntime().maxMemory() / 128;

  private record Task<T>(long chars, CompletableFuture<T> result) {}

  private final Queue<Task<T>> running = new ArrayDeque<>();
  private long charsAhead;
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
    submit(0, task);
  }

  /** The same for a task that holds this much text. */
  void submit(long chars, Supplier<T> task) {
    running.add(new Task<>(chars, CompletableFuture.supplyAsync(task, pool.threads())));
    charsAhead += chars;
    while (running.size() > pool.ahead() || charsAhead > MOST_CHARS_AHEAD) {
      handOnOldest();
    }
  }

  void finish() {
    while (!running.isEmpty()) {
      handOnOldest();
    }
  }

  private void handOnOldest() {
    Task<T> oldest = running.remove();
    charsAhead -= oldest.chars();
    T result;
    try {
      result = oldest.result().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    out.accept(result);
  }
}
