package dev.abreast.server;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads of {@link dev.abreast.graph.GraphOptions#helpers}. They start when first needed. */
public final class ApplyHelpers {
  /** More would only wait for the one thread that writes. */
  private static final int MOST = 3;

  private ApplyHelpers() {}

  public static Executor forThisMachine() {
    int count = Math.min(MOST, Runtime.getRuntime().availableProcessors() - 1);
    return count == 0
        ? _ -> {}
        : Executors.newFixedThreadPool(
            count, Thread.ofPlatform().name("apply-helper-", 1).daemon().factory());
  }
}
