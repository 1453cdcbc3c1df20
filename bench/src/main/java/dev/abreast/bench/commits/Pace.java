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
    Duration patience,
    Surge surge) {
  /**
   * For {@code seconds}, from the window's second {@code at}, commits are due {@code factor} times
   * as fast.
   */
  public record Surge(double factor, double seconds, double at) {
    public static final Surge NONE = new Surge(1, 0, 0);

    public Surge {
      if (!(factor >= 1 && seconds >= 0 && at >= 0 && Double.isFinite(factor * seconds))) {
        throw new IllegalArgumentException(
            "a surge needs a factor of at least 1, and seconds that aren't negative");
      }
    }
  }

  public Pace {
    if (!(rate >= 0 && warmupSeconds >= 0 && skip >= 0)) {
      throw new IllegalArgumentException("the rate, the warm-up and the skip can't be negative");
    }
    if (!(seconds > 0 && inFlight > 0 && writers > 0)) {
      throw new IllegalArgumentException(
          "the seconds, the commits in flight and the writers must be positive");
    }
  }

  /** With no surge. */
  public Pace(
      double rate,
      int inFlight,
      double warmupSeconds,
      double seconds,
      long skip,
      int writers,
      Duration patience) {
    this(rate, inFlight, warmupSeconds, seconds, skip, writers, patience, Surge.NONE);
  }

  /** The seconds from the start until a commit is due, at a fixed rate. */
  double dueSeconds(long number) {
    double steady = number / rate;
    double inSurge = Math.clamp(steady - warmupSeconds - surge.at, 0, surge.factor * surge.seconds);
    return steady - inSurge + inSurge / surge.factor;
  }

  /** Whether a commit that is refused as {@code overloaded} is given up, and not sent again. */
  boolean shedsExcess() {
    return surge.seconds > 0;
  }

  boolean isOpenLoop() {
    return rate > 0;
  }
}
