package dev.abreast.live.budget;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What one client has cost this node. A view is charged to the client that first asked for it. When
 * memory or time is short, those who have most wait or are refused, and no others.
 */
public final class Account {
  /** Work that takes about this share of a core for a second makes a client heavy: a hundredth. */
  private static final long HEAVY_WORK = 60_000;

  private static final long HALF_LIFE_MILLIS = 500;

  /** Whether it is the node's own, for the guards of commits. Consoles cannot crowd those out. */
  public final boolean isForGuards;

  private final AtomicLong bytes = new AtomicLong();

  /** Its reads that wait or run. */
  public final AtomicInteger reads = new AtomicInteger();

  /** What their queries and parameters take. */
  public final AtomicLong readBytes = new AtomicLong();

  /** Its open groups. */
  public final AtomicInteger groups = new AtomicInteger();

  /** What their queries and parameters take. */
  public final AtomicLong groupBytes = new AtomicLong();

  /**
   * If it is for guards: the most steps that the views of one of its cuts have taken to advance.
   */
  public volatile long stepsToFollow;

  /** Those of its groups that are behind. */
  final AtomicInteger lateGroups = new AtomicInteger();

  /** The coordinator's own: when the debts that its ended groups have left will have been paid. */
  public double paidAt = Double.NEGATIVE_INFINITY;

  /** The coordinator's own: recent work, which halves as time passes. */
  private long work;

  private long halvedMillis;

  public Account() {
    this(false);
  }

  private Account(boolean isForGuards) {
    this.isForGuards = isForGuards;
  }

  public static Account forGuards() {
    return new Account(true);
  }

  /** The memory of its views and running reads. Any thread may ask. */
  public long bytes() {
    return bytes.get();
  }

  void addBytes(long change) {
    bytes.addAndGet(change);
  }

  /** Only the coordinator may call it. */
  public void addWork(long units, long nowMillis) {
    decay(nowMillis);
    work += units;
  }

  /** Only the coordinator may ask. */
  public boolean isHeavy(long nowMillis) {
    decay(nowMillis);
    return work > HEAVY_WORK;
  }

  /** Brings it into the processor's cache. The result means nothing. */
  public long readAhead() {
    return work;
  }

  private void decay(long nowMillis) {
    long halvings = (nowMillis - halvedMillis) / HALF_LIFE_MILLIS;
    if (halvings > 0) {
      work >>= Math.min(halvings, Long.SIZE - 1);
      halvedMillis = nowMillis;
    }
  }
}
