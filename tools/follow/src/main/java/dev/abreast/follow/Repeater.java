package dev.abreast.follow;

import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs a task again and again on a thread of its own, until it throws or this is closed. */
final class Repeater implements AutoCloseable {
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final Future<?> runs;

  Repeater(long pauseMillis, Runnable task) {
    runs = thread.scheduleWithFixedDelay(task, pauseMillis, pauseMillis, TimeUnit.MILLISECONDS);
  }

  /** Waits for a run that has begun. */
  @Override
  public void close() {
    runs.cancel(false);
    thread.close();
  }
}
