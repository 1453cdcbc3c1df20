package dev.abreast.graph.checkpoint;

import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a load, which one thread hands out, and which end in any order. Rather than wait for
 * a helper, that thread runs the steps that none has begun. So neither busy helpers nor one that
 * has lost its core hold the others up.
 */
final class Tasks implements AutoCloseable {
  private final Executor helpers;
  private final int mostUnfinished;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** Each unfinished step holds one permit. */
  private final Semaphore room;

  private volatile @Nullable Throwable failure;

  Tasks(Executor helpers, int mostUnfinished) {
    this.helpers = helpers;
    this.mostUnfinished = mostUnfinished;
    room = new Semaphore(mostUnfinished);
  }

  /** Throws what an earlier step threw. */
  void add(Runnable step) {
    if (room.availablePermits() == 0) {
      runNext();
    }
    throwAnyFailure();
    room.acquireUninterruptibly();
    waiting.add(step);
    helpers.execute(this::runNext);
  }

  void finishAll() {
    while (!waiting.isEmpty()) {
      runNext();
    }
    awaitRunning();
    throwAnyFailure();
  }

  /** Returns once no step is running, or ever will, since none may outlive the store. */
  @Override
  public void close() {
    while (waiting.poll() != null) {
      room.release();
    }
    awaitRunning();
  }

  private void runNext() {
    Runnable step = waiting.poll();
    if (step == null) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      room.release();
    }
  }

  private void awaitRunning() {
    room.acquireUninterruptibly(mostUnfinished);
    room.release(mostUnfinished);
  }

  private void throwAnyFailure() {
    Throwable thrown = failure;
    if (thrown instanceof Error error) {
      throw error;
    } else if (thrown != null) {
      throw new CompletionException(thrown);
    }
  }
}
