package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.feed.SimNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;

/** Some of a node's threads. Each task takes a random time, and may be overtaken by a neighbour. */
final class Pool implements Executor {
  static final long USUAL_TASK_NANOS = 50_000;

  private final SimNetwork.Program process;
  private final int threads;
  private final List<Runnable> tasks = new ArrayList<>();
  private long freeAtNanos;
  private long busyNanos;

  /** The most time that a task takes. */
  long taskNanos = USUAL_TASK_NANOS;

  Pool(SimNetwork.Program process, int threads) {
    this.process = process;
    this.threads = threads;
    freeAtNanos = process.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      awaitTurn();
    }
  }

  /** Goes on with the running task's work, ahead of all that is queued. */
  void executeNext(Runnable task) {
    execute(task);
    Collections.rotate(tasks, 1);
  }

  /** Runs nothing for this long from now. */
  void stall(long millis) {
    freeAtNanos = process.nanoTime() + MILLISECONDS.toNanos(millis);
  }

  /** How long its tasks have taken since the last call. */
  long takeBusyNanos() {
    long taken = busyNanos;
    busyNanos = 0;
    return taken;
  }

  private void awaitTurn() {
    long nanos = 1 + process.random().nextLong(taskNanos);
    busyNanos += nanos;
    process.schedule(nanos, this::runOne);
  }

  private void runOne() {
    if (process.nanoTime() < freeAtNanos) {
      process.schedule(freeAtNanos - process.nanoTime(), this::runOne);
      return;
    }
    Runnable task = tasks.remove(process.random().nextInt(Math.min(threads, tasks.size())));
    if (!tasks.isEmpty()) {
      awaitTurn();
    }
    task.run();
  }
}
