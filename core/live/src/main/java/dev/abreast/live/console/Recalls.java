package dev.abreast.live.console;

import dev.abreast.live.context.Context;

/**
 * Bounds the work of finding out what resumed consoles hold. That only spares bytes, at the price
 * of a second evaluation, so it gets a small share of one core. Any thread may call it.
 */
final class Recalls {
  private static final long MOST_WORK = 1_000_000;
  private static final long WORK_A_MILLISECOND = 200;

  private final Context context;
  private long workLeft = MOST_WORK;
  private long countedMillis;

  Recalls(Context context) {
    this.context = context;
    countedMillis = context.nowMillis();
  }

  /** Counts some work, and says whether more may follow. */
  synchronized boolean spend(long work) {
    long nowMillis = context.nowMillis();
    workLeft = Math.min(MOST_WORK, workLeft + (nowMillis - countedMillis) * WORK_A_MILLISECOND);
    countedMillis = nowMillis;
    workLeft -= work;
    return workLeft > 0;
  }
}
