package dev.abreast.replication.feed;

/**
 * Says how long a node may lag after a slow commit and still be ready. A replica begins to apply a
 * commit only once a voter has finished it, so all replicas fall behind together, and none of them
 * would serve a client better.
 */
final class LagExcuse {
  /** A node may take this many times as long over the commit as the leader did. */
  private static final int SLOWER = 3;

  private boolean isOpen;
  private long sinceNanos;
  private volatile long untilNanos;

  LagExcuse(long nowNanos) {
    untilNanos = nowNanos;
  }

  void onTick(long nowNanos, boolean isLeaderBusy, long lagNanos) {
    if (isLeaderBusy && !isOpen && lagNanos < Timing.LOST) {
      isOpen = true;
      sinceNanos = nowNanos - lagNanos;
    }
    if (isLeaderBusy && isOpen) {
      untilNanos =
          nowNanos + Math.min(Timing.LOST + SLOWER * (nowNanos - sinceNanos), Timing.LONGEST_ENTRY);
    } else if (lagNanos < Timing.BEHIND || !holds(nowNanos)) {
      isOpen = false;
      untilNanos = nowNanos;
    }
  }

  /** Any thread may ask. */
  boolean holds(long nowNanos) {
    return nowNanos - untilNanos < 0;
  }
}
