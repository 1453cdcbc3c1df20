package dev.abreast.replication.peer;

import java.util.Objects;

/** Gives a fault that the node cannot survive to the uncaught-exception handler, which halts it. */
public final class Fatal {
  private Fatal() {}

  public static void escalate(Throwable fault) {
    Thread thread = Thread.currentThread();
    // JRaft's threads have a handler of their own, which only logs.
    Objects.requireNonNullElse(
            Thread.getDefaultUncaughtExceptionHandler(), thread.getUncaughtExceptionHandler())
        .uncaughtException(thread, fault);
  }

  /** Netty would log what a task throws and go on, with the task's owner in an unknown state. */
  public static Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error fault) {
        escalate(fault);
      }
    };
  }
}
