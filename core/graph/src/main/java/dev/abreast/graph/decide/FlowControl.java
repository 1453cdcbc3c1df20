package dev.abreast.graph.decide;

import java.util.ArrayDeque;

/**
 * Decides how many commits a second the leader takes, so that consoles stay fresh and no queue of
 * commits stands. There is no limit until nodes are late and the commits are to blame: either
 * clearly more are offered than the cluster has lately taken with ease, or most nodes stay late
 * with no more groups than before. So a hot commit, a crowd or one slow node sets none.
 *
 * <p>The limit then follows the lag, by proportional and integral control of its logarithm. Rates
 * are in the units of {@link RateLimit}. One thread at a time may use it.
 */
final class FlowControl {
  static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  private static final double LEAST_RATE = 100;
  private static final long TARGET_MILLIS = 300;

  /** A wait in the leader's queue gains nothing, where a late node's batches get cheaper. */
  private static final double WEIGHT_OF_WAIT = 1.5;

  /** A lag past this cuts the limit no faster, since the backlog must get time to drain. */
  private static final long MOST_LAG_MILLIS = 1500;

  private static final double SURGE = 1.2;
  private static final double CROWD = 1.1;

  /** The first limit lies between these shares of the rate until then. */
  private static final double LEAST_FIRST_SHARE = 0.3;

  private static final double MOST_FIRST_SHARE = 0.8;

  /** The limit's relative change for each second of lag, at once and in each second. */
  private static final double PROPORTIONAL = 1.2;

  private static final double INTEGRAL = 1;

  /** A lag can fall only a little below its target, so one that stays there speeds up the rise. */
  private static final double INTEGRAL_WHILE_PROMPT = 2.5;

  private static final long PROMPT_MILLIS = 200;
  private static final long PROMPT_FOR_MILLIS = 1500;

  /** The limit stays above these shares of the two rates. */
  private static final double SHARE_OF_USUAL = 0.7;

  private static final double SHARE_OF_SURGE = 0.25;

  /**
   * While most nodes are late, that floor sinks to half of the lower rate. It does so slowly, since
   * some lag passes by itself, such as that of code which is still being compiled.
   */
  private static final double FLOOR_HALF_LIFE_SECONDS = 5;

  private static final long STUCK_MILLIS = 2000;

  /** A queue that stands for less is a burst, which harms no console. */
  private static final long STANDING_MILLIS = 3000;

  private static final long UNNEEDED_MILLIS = 2000;

  /** A new leader watches for this long, since it knows no usual rate. */
  private static final long LEARNING_MILLIS = 5000;

  /** After so long with no tick, this voter has not led in between. */
  private static final long BREAK_MILLIS = 3000;

  private static final long KEPT_MILLIS = 11_000;
  private static final double USUAL_HALF_LIFE_MILLIS = 30_000;

  /** {@code offered} and {@code admitted} are running totals. */
  private record Sample(
      long millis, long offered, long admitted, long groups, long lagMillis, boolean hasLateNode) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private double limit = NO_LIMIT;
  private double floor;

  /** The rate at which the limit was set. */
  private double surgeRate;

  /** The highest rate that the cluster has lately kept up for some seconds. */
  private double usualRate;

  private long usualGroups;
  private long startedMillis;
  private long mostWereWellMillis;
  private long queueWasShortMillis;
  private long neededMillis;
  private long laggedMillis;

  /**
   * Returns the new limit. It should be called several times a second.
   *
   * @param waitMillis for how long the first commit in the leader's queue has waited
   * @param offered a running total
   * @param admitted the same
   */
  double tick(long nowMillis, ConsoleLag reported, long waitMillis, long offered, long admitted) {
    ConsoleLag consoles = reported.withoutStragglers();
    long lagMillis =
        Math.min(
            MOST_LAG_MILLIS,
            Math.max(consoles.worstMillis(), (long) (WEIGHT_OF_WAIT * waitMillis)));
    var now =
        new Sample(
            nowMillis, offered, admitted, consoles.groups(), lagMillis, consoles.lateNodes() > 0);
    Sample last = samples.peekLast();
    if (last == null || nowMillis - last.millis > BREAK_MILLIS) {
      startOver(nowMillis);
      last = now;
    }
    samples.add(now);
    while (nowMillis - samples.getFirst().millis > KEPT_MILLIS) {
      samples.remove();
    }
    boolean isWidespread = consoles.isWidespread() || waitMillis > ConsoleLag.LATE_MILLIS;
    boolean isLate = isWidespread || now.hasLateNode;
    mostWereWellMillis = consoles.isWidespread() ? mostWereWellMillis : nowMillis;
    queueWasShortMillis = waitMillis > ConsoleLag.LATE_MILLIS ? queueWasShortMillis : nowMillis;
    boolean isLearning = nowMillis - startedMillis < LEARNING_MILLIS;
    if (limit != NO_LIMIT) {
      steer(last, now, isWidespread);
    } else if (isLearning || !isLate) {
      learn(nowMillis - last.millis);
    } else if (!isCrowd(now) && areCommitsToBlame(now)) {
      surgeRate = admittedRate(500, 0);
      floor = Math.max(SHARE_OF_USUAL * Math.min(usualRate, surgeRate), SHARE_OF_SURGE * surgeRate);
      neededMillis = nowMillis;
      laggedMillis = nowMillis;
      setLimit(surgeRate * shareServed(now));
    }
    return limit;
  }

  /** A queue that serves half of what comes grows half a second later in each second. */
  private double shareServed(Sample now) {
    Sample earlier = before(500);
    double growth =
        (double) (now.lagMillis - earlier.lagMillis) / Math.max(1, now.millis - earlier.millis);
    return Math.clamp(1 - growth, LEAST_FIRST_SHARE, MOST_FIRST_SHARE);
  }

  private void startOver(long nowMillis) {
    samples.clear();
    limit = NO_LIMIT;
    usualRate = 0;
    startedMillis = nowMillis;
    mostWereWellMillis = nowMillis;
    queueWasShortMillis = nowMillis;
  }

  /** It leaves out the last moments, whose effect has yet to show. */
  private void learn(long stepMillis) {
    double faded = usualRate * Math.pow(0.5, stepMillis / USUAL_HALF_LIFE_MILLIS);
    usualRate = Math.max(faded, admittedRate(KEPT_MILLIS, 1000));
    usualGroups = before(1000).groups;
  }

  private void steer(Sample last, Sample now, boolean isWidespread) {
    boolean isRefusing = now.offered - last.offered > now.admitted - last.admitted;
    if (isRefusing) {
      neededMillis = now.millis;
    } else if (now.millis - neededMillis > UNNEEDED_MILLIS && now.lagMillis <= TARGET_MILLIS) {
      limit = NO_LIMIT;
      return;
    }
    double excess = (now.lagMillis - TARGET_MILLIS) / 1000.0;
    double rise = (now.lagMillis - last.lagMillis) / 1000.0;
    double seconds = (now.millis - last.millis) / 1000.0;
    laggedMillis = now.lagMillis < PROMPT_MILLIS ? laggedMillis : now.millis;
    double integral =
        now.millis - laggedMillis > PROMPT_FOR_MILLIS ? INTEGRAL_WHILE_PROMPT : INTEGRAL;
    double factor = Math.exp(-PROPORTIONAL * rise - integral * excess * seconds);
    if (isWidespread && excess > 0) {
      double lowest = Math.min(floor, Math.min(surgeRate, usualRate) / 2);
      floor = Math.max(lowest, floor * Math.pow(0.5, seconds / FLOOR_HALF_LIFE_SECONDS));
    }
    if (!isCrowd(now) && (isRefusing || areCommitsToBlame(now))) {
      setLimit(limit * factor);
    } else {
      limit = Math.max(limit * factor, Math.min(limit, usualCeiling()));
    }
  }

  private void setLimit(double wanted) {
    limit = Math.max(wanted, Math.max(floor, LEAST_RATE));
  }

  private boolean areCommitsToBlame(Sample now) {
    double usual = usualCeiling();
    boolean isSurge = offeredRate(500, 0) > usual && offeredRate(1600, 600) > usual;
    return (isSurge && now.hasLateNode)
        || now.millis - mostWereWellMillis > STUCK_MILLIS
        || now.millis - queueWasShortMillis > STANDING_MILLIS;
  }

  /** The nodes refuse or end newcomers themselves, which must come before refusing commits. */
  private boolean isCrowd(Sample now) {
    return now.groups > CROWD * Math.max(usualGroups, before(KEPT_MILLIS).groups);
  }

  private double usualCeiling() {
    return SURGE * Math.max(usualRate, LEAST_RATE);
  }

  private double offeredRate(long fromMillisAgo, long toMillisAgo) {
    Sample from = before(fromMillisAgo);
    Sample to = before(toMillisAgo);
    return 1000.0 * (to.offered - from.offered) / Math.max(1, to.millis - from.millis);
  }

  private double admittedRate(long fromMillisAgo, long toMillisAgo) {
    Sample from = before(fromMillisAgo);
    Sample to = before(toMillisAgo);
    return 1000.0 * (to.admitted - from.admitted) / Math.max(1, to.millis - from.millis);
  }

  /** The newest sample that is at least so old, or else the oldest. */
  private Sample before(long millisAgo) {
    long thenMillis = samples.getLast().millis - millisAgo;
    for (Sample sample : samples.reversed()) {
      if (sample.millis <= thenMillis) {
        return sample;
      }
    }
    return samples.getFirst();
  }
}
