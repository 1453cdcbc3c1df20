package dev.abreast.server;

import dev.abreast.live.Host;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A node's own threads, sized from its cores. They start on first use and end with the process. */
final class Threads {
  private static final int MAX_SOCKET_THREADS = 4;
  private static final int MAX_WORKERS = 6;

  private final int cores;

  Threads(int cores) {
    this.cores = cores;
  }

  /** More threads shorten a hot commit, but each ordinary batch then has more of them to wake. */
  int socketThreads() {
    return Math.min(half(), MAX_SOCKET_THREADS);
  }

  Host host() {
    return new Host(
        pool("coordinator", 1),
        pool("worker", Math.min(cores, MAX_WORKERS)),
        pool("slow-lane", half()),
        half(),
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        System::currentTimeMillis);
  }

  Executor background() {
    return pool("background", half());
  }

  /** A scheduled executor would swallow what the task throws. */
  void every(long millis, Runnable task) {
    named("timer")
        .newThread(() -> {
          while (true) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
            task.run();
          }
        })
        .start();
  }

  private int half() {
    return Math.max(1, cores / 2);
  }

  private static Executor pool(String name, int size) {
    return Executors.newFixedThreadPool(size, named(name));
  }

  private static ThreadFactory named(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 1).factory();
  }
}
