package dev.abreast.faults.load;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for things that other processes do. */
public final class Await {
  private Await() {}

  /** Waits until the condition holds or the time is up, and says whether it holds. */
  public static boolean until(Duration limit, BooleanSupplier condition)
      throws InterruptedException {
    return until(limit, Duration.ofMillis(50), condition);
  }

  public static boolean until(Duration limit, Duration poll, BooleanSupplier condition)
      throws InterruptedException {
    long endNanos = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
      Thread.sleep(poll);
    }
    return true;
  }
}
