package dev.abreast.bench.consoles;

import java.time.Duration;

/**
 * How one host runs its consoles.
 *
 * @param threads the threads that read sockets
 * @param connecting the most consoles that wait for their first snapshot at once
 * @param late the consoles that connect only during the traffic, ten a second
 * @param checksPerSecond the pushes compared with reads
 * @param followsHints whether consoles also use the nodes that they are told of
 * @param timeOneIn only one console in this many reports its pushes
 * @param patience the longest that connecting may take, and each stage after the traffic
 */
public record HostOptions(
    int threads,
    int connecting,
    int late,
    double checksPerSecond,
    boolean followsHints,
    int timeOneIn,
    Habits habits,
    Duration patience) {
  public HostOptions {
    if (threads < 1 || timeOneIn < 1 || connecting < 1) {
      throw new IllegalArgumentException(
          "the threads, the consoles connecting and --time-one-in must be positive");
    }
    if (late < 0 || !(checksPerSecond >= 0)) {
      throw new IllegalArgumentException("the late consoles and the checks can't be negative");
    }
  }
}
