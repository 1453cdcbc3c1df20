package dev.abreast.server;

import dev.abreast.live.LiveEngine;
import dev.abreast.live.budget.Room;
import dev.abreast.replication.feed.Usage;

/**
 * Keeps the moving averages by which other nodes judge this one. Time is counted in calls, so a
 * stall of the whole process is one moment.
 */
final class UsageMeter {
  /** A node that lags by this much is about to tell its groups that they are stale. */
  private static final long LATE_MILLIS = 900;

  private static final int TICKS_A_PERIOD = (int) (500 / LiveEngine.TIMER_MILLIS);

  /** These make averages over about 10 s and 30 s. */
  private static final double BUSY_PERIODS = 20;

  private static final double LATE_PERIODS = 60;

  /** So many periods with a late moment, close together, make a node too late. */
  private static final double TOO_MANY_LATE = 8;

  /** With so many connections turning slow in one period, the node's own network is to blame. */
  private static final double SLOWED_SHARE = 0.005;

  private static final int LEAST_SLOWED = 2;

  /** A node that has been strained says so for five minutes, in which it is not filled up again. */
  private static final int STRAIN_PERIODS = 600;

  private long slowedBefore;
  private int periodsSinceStrain = STRAIN_PERIODS;
  private int ticks;
  private boolean wasLate;
  private double lasting;
  private double lateness;
  private volatile Usage latest = new Usage(0, 0, 0);

  /** Any thread may ask. */
  Usage latest() {
    return latest;
  }

  /**
   * One thread calls it, once in {@link LiveEngine#TIMER_MILLIS}.
   *
   * @param slowed the running total of connections that have turned slow, of so many open ones
   */
  void tick(Room.Effort effort, long lagMillis, long slowed, int connections) {
    wasLate |= lagMillis >= LATE_MILLIS;
    if (++ticks < TICKS_A_PERIOD) {
      return;
    }
    wasLate |= slowed - slowedBefore >= Math.max(LEAST_SLOWED, SLOWED_SHARE * connections);
    slowedBefore = slowed;
    lasting += (effort.lasting() - lasting) / BUSY_PERIODS;
    lateness += (wasLate ? Usage.TOO_LATE / TOO_MANY_LATE : 0) - lateness / LATE_PERIODS;
    lateness = Math.min(100, lateness);
    boolean isStrained = lasting >= Usage.STRAINED && connections > 0;
    periodsSinceStrain = isStrained ? 0 : Math.min(STRAIN_PERIODS, periodsSinceStrain + 1);
    latest =
        new Usage(
            (int) (100 * effort.busy()),
            (int) (100 * lasting),
            (int) lateness,
            (int) (100 * effort.taken()),
            periodsSinceStrain < STRAIN_PERIODS);
    ticks = 0;
    wasLate = false;
  }
}
