package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.replication.peer.Errands;
import dev.abreast.replication.peer.Fatal;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Predicate;

/** Makes this package's threads, none of which keeps the process alive. */
final class DaemonThreads {
  static final int MOST_THREADS = 64;
  private static final int MOST_WAITING = 10_000;

  private DaemonThreads() {}

  static ThreadFactory named(String job) {
    return Thread.ofPlatform().daemon().name("raft-" + job + "-", 0).factory();
  }

  /** Its one thread starts now, since the system may allow none later. */
  static ScheduledExecutorService timer(String job) {
    var timer = new ScheduledThreadPoolExecutor(1, named(job));
    timer.prestartCoreThread();
    return timer;
  }

  /**
   * A pool that starts a thread whenever none is idle, up to a bound and if the system allows it,
   * and drops tasks once it is shut down. Each voter has only a few requests open with another, so
   * a full queue means that every thread has been stuck for minutes, and it stops the node. A
   * thread that collects {@link Errands} runs its tasks itself.
   */
  static ThreadPoolExecutor onDemand(String job) {
    return onDemand(job, Errands::putOff);
  }

  /** The same for tasks that must never run on the thread that gives them. */
  static ThreadPoolExecutor aside(String job) {
    return onDemand(job, _ -> false);
  }

  private static ThreadPoolExecutor onDemand(String job, Predicate<Runnable> putOff) {
    Backlog backlog = new Backlog();
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            1,
            MOST_THREADS,
            60,
            SECONDS,
            backlog,
            named(job),
            (task, pool) -> {
              if (pool.isShutdown()) {
                return;
              }
              backlog.put(task);
              if (backlog.size() > MOST_WAITING) {
                Fatal.escalate(
                    new IllegalStateException("Raft's " + job + " threads are stuck: " + pool));
              }
            }) {
          @Override
          public void execute(Runnable task) {
            try {
              if (!putOff.test(task)) {
                super.execute(task);
              }
            } catch (OutOfMemoryError noThread) {
              // JRaft would swallow it, and the task would be lost. One thread is always there.
              getRejectedExecutionHandler().rejectedExecution(task, this);
            }
          }
        };
    threads.prestartCoreThread();
    return threads;
  }

  /** Refuses a task that no thread is waiting for, which makes the pool grow before it queues. */
  private static final class Backlog extends LinkedTransferQueue<Runnable> {
    private static final long serialVersionUID = 1;

    @Override
    public boolean offer(Runnable task) {
      return tryTransfer(task);
    }
  }
}
