package dev.abreast.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A thread that runs tasks in order. It starts at once, since the system may allow none later. Its
 * users bound what they queue. What a task throws goes to the uncaught-exception handler.
 */
final class Worker implements AutoCloseable {
  private final ThreadPoolExecutor executor;

  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  Worker(String name) {
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.prestartCoreThread();
  }

  /** Queues the task, unless the worker is closed. */
  void execute(Task task) {
    executor.execute(() -> run(task));
  }

  /** Runs the task after those queued so far, and throws what it throws. */
  void await(Task task) throws IOException {
    try {
      CompletableFuture.runAsync(() -> run(task), executor).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
      throw e;
    }
  }

  /** Finishes the queued tasks. */
  @Override
  public void close() {
    executor.close();
  }

  private static void run(Task task) {
    try {
      task.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
