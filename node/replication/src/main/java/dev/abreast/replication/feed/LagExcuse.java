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
  private boolean isInSpell;
  private long spellBeganNanos;

  /** The lag that the leader's longest busy spell accounts for. Spells don't add up. */
  private long mostLagNanos;

  private volatile long untilNanos;

  LagExcuse(long nowNanos) {
    untilNanos = nowNanos;
  }

  void onTick(long nowNanos, boolean isLeaderBusy, long lagNanos) {
    boolean keptUp = lagNanos < Timing.LOST;
    if (isLeaderBusy && !isInSpell && (isOpen || keptUp)) {
      isOpen = true;
      spellBeganNanos = keptUp ? nowNanos - lagNanos : nowNanos;
    }
    isInSpell = isLeaderBusy && isOpen;
    if (isInSpell) {
      long spellNanos = nowNanos - spellBeganNanos;
      long graceNanos = Math.min(Timing.LOST + SLOWER * spellNanos, Timing.LONGEST_ENTRY);
      mostLagNanos = Math.max(mostLagNanos, spellNanos + graceNanos);
      untilNanos = nowNanos + Math.max(graceNanos, untilNanos - nowNanos);
    } else if (lagNanos < Timing.BEHIND || lagNanos > mostLagNanos || !holds(nowNanos)) {
      isOpen = false;
      mostLagNanos = 0;
      untilNanos = nowNanos;
    }
  }

  /** Any thread may ask. */
  boolean holds(long nowNanos) {
    return nowNanos - untilNanos < 0;
  }
}
