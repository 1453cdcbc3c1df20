package dev.abreast.cli;

import java.util.concurrent.CountDownLatch;

/** Keeps a command running until a signal ends the process. */
final class Foreground {
  private Foreground() {}

  /** Closes {@code resource} when the process is told to end. */
  static <T extends AutoCloseable> T closeOnExit(T resource) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    resource.close();
                  } catch (Exception e) {
                    System.err.println("abreast: while stopping: " + e);
                  }
                },
                "shutdown"));
    return resource;
  }

  /** Never returns normally. */
  static int await() throws InterruptedException {
    new CountDownLatch(1).await();
    return Exit.OK;
  }
}
