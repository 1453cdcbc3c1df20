package dev.abreast.transfer;

import java.time.Duration;
import java.util.function.Supplier;

/** Tells a load that has stopped from one that is running, which only time can. */
final class Standstill {
  private static final Duration LENGTH = Duration.ofSeconds(5);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private Standstill() {}

  /** Whether {@code look} goes on giving what it gave before. It returns at the first change. */
  static <T> boolean of(Supplier<T> look, T before) throws InterruptedException {
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < LENGTH.toNanos(); ) {
      Thread.sleep(LOOK_EVERY);
      if (!look.get().equals(before)) {
        return false;
      }
    }
    return true;
  }
}
