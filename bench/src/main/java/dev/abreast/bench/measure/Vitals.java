package dev.abreast.bench.measure;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Watches the load generator's own process, so that a report shows if it was the bottleneck. */
public final class Vitals {
  private static final long NAP_NANOS = 5 * Clock.NANOS_PER_MILLI;

  /**
   * What the process cost, and suffered.
   *
   * @param cores the processor time used, per second
   * @param worstPauseMs the longest that a sleeping thread woke late, whatever the cause
   */
  public record Reading(double cores, double worstPauseMs) {
    Reading plus(Reading other) {
      return new Reading(
          Math.round(100 * (cores + other.cores)) / 100.0,
          Math.max(worstPauseMs, other.worstPauseMs));
    }
  }

  private final long startNanos = Clock.nanos();
  private final long startCpuNanos = cpuNanos();
  private volatile boolean stopped;
  private volatile long worstPauseNanos;

  private Vitals() {}

  public static Vitals start() {
    Vitals vitals = new Vitals();
    Thread.ofPlatform().name("vitals").daemon().start(vitals::watch);
    return vitals;
  }

  public Reading stop() {
    stopped = true;
    return new Reading(
        (double) (cpuNanos() - startCpuNanos) / (Clock.nanos() - startNanos),
        Clock.toMillis(worstPauseNanos));
  }

  private void watch() {
    long worst = 0;
    while (!stopped) {
      long before = Clock.nanos();
      LockSupport.parkNanos(NAP_NANOS);
      worst = Math.max(worst, Clock.nanos() - before - NAP_NANOS);
      worstPauseNanos = worst;
    }
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
