package dev.abreast.bench.measure;

import java.time.Duration;
import java.util.function.LongSupplier;

/** This process's monotonic clock, which starts just above zero. */
public final class Clock {
  public static final long NANOS_PER_MILLI = 1_000_000;
  public static final long NANOS_PER_SECOND = 1_000_000_000;
  public static final Duration FOREVER = Duration.ofNanos(Long.MAX_VALUE);

  private static final long ORIGIN = System.nanoTime() - 1;
  private static final Duration POLL = Duration.ofMillis(10);

  private Clock() {}

  public static long nanos() {
    return System.nanoTime() - ORIGIN;
  }

  /** Rounded to the microsecond. */
  static double toMillis(long nanos) {
    return Math.round(nanos / 1000.0) / 1000.0;
  }

  /** Waits for a count to reach zero. Returns false if it makes no new low for {@code timeout}. */
  public static boolean awaitZero(LongSupplier remaining, Duration timeout)
      throws InterruptedException {
    return awaitZero(remaining, timeout, FOREVER);
  }

  /** The same, but it also gives up after {@code patience}, however the count falls. */
  public static boolean awaitZero(LongSupplier remaining, Duration timeout, Duration patience)
      throws InterruptedException {
    long startNanos = nanos();
    long lowest = Long.MAX_VALUE;
    long progressNanos = nanos();
    for (long left; (left = remaining.getAsLong()) > 0; Thread.sleep(POLL)) {
      if (nanos() - startNanos > patience.toNanos()) {
        return false;
      } else if (left < lowest) {
        lowest = left;
        progressNanos = nanos();
      } else if (nanos() - progressNanos > timeout.toNanos()) {
        return false;
      }
    }
    return true;
  }
}
