package dev.abreast.graph.checkpoint;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The steps of a load, which one thread hands out. Rather than wait for a helper, that thread runs
 * the steps that none has begun, so busy helpers never hold a load up.
 */
final class Tasks implements AutoCloseable {
  private final Executor helpers;
  private final int mostUnfinished;
  private final ArrayDeque<Task> unfinished = new ArrayDeque<>();

  Tasks(Executor helpers, int mostUnfinished) {
    this.helpers = helpers;
    this.mostUnfinished = mostUnfinished;
  }

  /** Throws what an earlier step threw. */
  void add(Runnable step) {
    unfinished.add(new Task(step));
    helpers.execute(unfinished.getLast());
    if (unfinished.size() >= mostUnfinished) {
      finishFirst();
    }
  }

  void finishAll() {
    while (!unfinished.isEmpty()) {
      finishFirst();
    }
  }

  private void finishFirst() {
    for (var next = unfinished.iterator();
        !unfinished.getFirst().end.isDone() && next.hasNext(); ) {
      next.next().run();
    }
    try {
      unfinished.remove().end.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e;
    }
  }

  /** Returns once no step is running, or ever will, since none may outlive the store. */
  @Override
  public void close() {
    for (Task task : unfinished) {
      if (task.isTaken.getAndSet(true)) {
        task.end.handle((_, _) -> true).join();
      }
    }
  }

  /** A step, which the first thread that tries it runs. */
  private static final class Task implements Runnable {
    final CompletableFuture<Boolean> end = new CompletableFuture<>();
    final AtomicBoolean isTaken = new AtomicBoolean();
    private final Runnable step;

    Task(Runnable step) {
      this.step = step;
    }

    @Override
    public void run() {
      if (!isTaken.getAndSet(true)) {
        var _ = end.completeAsync(this::runStep, Runnable::run);
      }
    }

    private boolean runStep() {
      step.run();
      return true;
    }
  }
}
