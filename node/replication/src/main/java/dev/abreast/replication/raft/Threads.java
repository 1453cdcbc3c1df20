package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** Makes this package's threads, none of which keeps the process alive. */
final class Threads {
  private Threads() {}

  static ThreadFactory named(String job) {
    return Thread.ofPlatform().daemon().name("raft-" + job + "-", 0).factory();
  }

  /** A pool that never makes a task wait, and drops tasks once it is shut down. */
  static ThreadPoolExecutor onDemand(String job) {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        60,
        SECONDS,
        new SynchronousQueue<>(),
        named(job),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
