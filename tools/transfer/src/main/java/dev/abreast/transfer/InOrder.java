package dev.abreast.transfer;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs tasks on other cores, a bounded number ahead, and hands on their results in order. */
final class InOrder<T> {
  private static final int AHEAD = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final Queue<CompletableFuture<T>> running = new ArrayDeque<>();
  private final Consumer<T> out;

  /** {@code out} runs on the caller's thread. */
  InOrder(Consumer<T> out) {
    this.out = out;
  }

  void submit(Supplier<T> task) {
    running.add(CompletableFuture.supplyAsync(task));
    if (running.size() > AHEAD) {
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
