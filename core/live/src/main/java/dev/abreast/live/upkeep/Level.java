package dev.abreast.live.upkeep;

import dev.abreast.live.budget.PushDelays;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work that each group earns in a millisecond. Coordinator only.
 *
 * <p>Usually there is no such limit. It falls only while ordinary groups are late <i>and</i> dear
 * groups take most of the work. Busy cores would prove little, since batches grow under load and so
 * get cheaper. And where all groups are alike, those larger batches save more than pacing could. It
 * never falls below what an ordinary group costs, and rises whenever it needn't fall.
 */
final class Level {
  private static final Logger LOG = LoggerFactory.getLogger(Level.class);

  /** A hot commit or a pause of the process passes in less time, and starts no pacing. */
  private static final long PATIENCE_MILLIS = 500;

  private static final long CENSUS_MILLIS = 500;

  /** The shares of late pushes at which pacing begins, and at which it then keeps the node. */
  private static final double LATE_SHARE_TO_BEGIN = 0.4;

  private static final double LATE_SHARE_TO_KEEP = 0.1;

  /** About a tenth of a core. Dear groups may always take so much together. */
  private static final double LEAST_EXCESS = 600;

  /**
   * A level of over this many times the mean cost may bind nobody, and so falls to that at once.
   */
  private static final int MOST_MEANS = 8;

  /** About what several cores can do. */
  static final double MOST = 50_000;

  private static final double FALL = 0.8;
  private static final double RISE = 1.08;

  /** The limit is lifted once it has held no group back for this long. */
  private static final long LIFT_MILLIS = 2000;

  final Census census = new Census();
  private final Context context;
  private final PushDelays pushes;

  /** It is 0 while there is no limit. */
  private double level;

  /** What all groups have lately cost in a millisecond. */
  private double total;

  private boolean isLate;
  private long work;
  private long batches;
  private long batchMillis;
  private double lateShare;
  private long lateShareMillis;
  private long steeredMillis;
  private long censusMillis;
  private long wellMillis;
  private long neededMillis;

  Level(Context context) {
    this.context = context;
    pushes = context.counters.pushDelays;
    steeredMillis = context.nowMillis();
    wellMillis = steeredMillis;
    censusMillis = steeredMillis;
  }

  boolean isLimited() {
    return level > 0;
  }

  /** If not, each group earns more than all of them together cost. */
  boolean mayBind() {
    return level < total;
  }

  /** Whether ordinary groups have just been late. */
  boolean isLate() {
    return isLate;
  }

  double perMilli() {
    return level;
  }

  /** The same for a group that counts for only a part of one. It still earns an ordinary cost. */
  double perMilli(double weight) {
    return Math.max(level * weight, Math.min(level, census.ordinary));
  }

  void count(long units) {
    work += units;
  }

  /** Notes how long a batch took, from the node's applying it until the end of its turn. */
  void countBatch(long millis) {
    batches++;
    batchMillis += millis;
  }

  /**
   * Moves the level, if some time has passed since it last did.
   *
   * @param isNeeded whether the limit holds any group back
   * @param mayRise false if the cores can't serve even this level
   */
  void steer(long nowMillis, boolean isNeeded, boolean mayRise) {
    long millis = nowMillis - steeredMillis;
    if (millis < Host.TIMER_MILLIS * 3 / 4) {
      return;
    }
    steeredMillis = nowMillis;
    total += ((double) work / millis - total) * Math.min(1, (double) millis / PATIENCE_MILLIS);
    census.addUpkeep(work, nowMillis);
    work = 0;
    if (nowMillis - censusMillis >= CENSUS_MILLIS) {
      censusMillis = nowMillis;
      census.take(nowMillis);
      pushes.ordinaryUpkeep = (long) (census.ordinary * Upkeep.ofUnitRate(nowMillis));
    }
    isLate = takeLateness(nowMillis);
    wellMillis = isLate ? wellMillis : nowMillis;
    neededMillis = isNeeded ? nowMillis : neededMillis;
    boolean mayHelp =
        census.total > 2 * census.capped
            && total - census.capped > Math.max(census.capped, LEAST_EXCESS);
    LOG.trace(
        "level {}, total {}, capped {}, ordinary {}, late {}, needed {}, may rise {}",
        (float) level,
        (long) total,
        (long) census.capped,
        (float) census.ordinary,
        isLate,
        isNeeded,
        mayRise);
    if (context.forcedLevel > 0) {
      level = context.forcedLevel;
      neededMillis = nowMillis;
    } else if (isLate && mayHelp && (isLimited() || nowMillis - wellMillis >= PATIENCE_MILLIS)) {
      level =
          Math.max(
              census.ordinary, FALL * (isLimited() ? Math.min(level, firstLevel()) : firstLevel()));
      neededMillis = nowMillis;
    } else if (nowMillis - neededMillis >= LIFT_MILLIS) {
      level = 0;
    } else if (isLimited()) {
      level = Math.max(census.ordinary, mayRise ? Math.min(MOST, RISE * level) : level);
    }
  }

  /** Sets a limit at once, unless there is one. */
  void limit(long nowMillis) {
    level = isLimited() ? level : Math.max(census.ordinary, firstLevel());
    neededMillis = nowMillis;
  }

  private double firstLevel() {
    return MOST_MEANS * total / Math.max(1, census.size());
  }

  /** Batches show a late coordinator even if few pushes do. Only pushes show the other threads. */
  private boolean takeLateness(long nowMillis) {
    double share = pushes.takeLateShare();
    if (!Double.isNaN(share)) {
      lateShare = share;
      lateShareMillis = nowMillis;
    } else if (nowMillis - lateShareMillis > 2 * PATIENCE_MILLIS) {
      lateShare = 0;
    }
    boolean areBatchesLate = batchMillis > batches * PushDelays.LATE_MILLIS;
    batches = 0;
    batchMillis = 0;
    return areBatchesLate || lateShare > (isLimited() ? LATE_SHARE_TO_KEEP : LATE_SHARE_TO_BEGIN);
  }
}
