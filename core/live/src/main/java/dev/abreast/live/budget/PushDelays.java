package dev.abreast.live.budget;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Counts how many pushes of ordinary groups are late, in a sample. A dear group may be late through
 * its own cost, which says nothing about the node. Any thread may call it.
 */
public final class PushDelays {
  /** A push is late if it took longer than this from the node's applying its revision. */
  public static final long LATE_MILLIS = 20;

  /** Fewer pushes say nothing. */
  private static final int TELLING_PUSHES = 8;

  /** The upkeep up to which a group is ordinary. */
  public volatile long ordinaryUpkeep = Long.MAX_VALUE;

  private final AtomicInteger prompt = new AtomicInteger();
  private final AtomicInteger late = new AtomicInteger();

  /** Adds a push of a group that was kept fresh, and has this upkeep. */
  public void add(long millis, LongSupplier upkeep) {
    if (millis <= LATE_MILLIS) {
      prompt.incrementAndGet();
    } else if (upkeep.getAsLong() <= ordinaryUpkeep) {
      late.incrementAndGet();
    }
  }

  /** The share of late pushes since the last answer, or NaN while they are too few. */
  public double takeLateShare() {
    if (prompt.get() + late.get() < TELLING_PUSHES) {
      return Double.NaN;
    }
    double lateOnes = late.getAndSet(0);
    return lateOnes / (lateOnes + prompt.getAndSet(0));
  }
}
