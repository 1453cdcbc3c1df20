package dev.abreast.bench.commits;

import java.time.Duration;

/**
 * How the traffic is sent.
 *
 * @param rate commits a second, or 0 to send a commit whenever fewer than {@code inFlight} wait
 * @param seconds the length of the window, unless the commits run out first; may be infinite
 * @param skip the commits at the start of the file to leave out
 * @param writers the number of connections
 * @param patience how long after the window commits may still be sent, and then be waited for
 */
public record Pace(
    double rate,
    int inFlight,
    double warmupSeconds,
    double seconds,
    long skip,
    int writers,
    Duration patience) {
  public Pace {
    if (!(rate >= 0 && warmupSeconds >= 0 && skip >= 0)) {
      throw new IllegalArgumentException("the rate, the warm-up and the skip can't be negative");
    }
    if (!(seconds > 0 && inFlight > 0 && writers > 0)) {
      throw new IllegalArgumentException(
          "the seconds, the commits in flight and the writers must be positive");
    }
  }

  boolean isOpenLoop() {
    return rate > 0;
  }
}
