package dev.abreast.live.console;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/** The revisions at which a console has asked for a push, and not yet had one. */
final class Syncs {
  /** Of more than this, the latest two are served as one. */
  private static final int MOST = 1024;

  /** So many are part of what every group takes. Each further one needs room, or is so served. */
  private static final int FEW = 8;

  private static final long ENTRY_BYTES = 40;

  private final LongSortedSet revisions = new LongAVLTreeSet();
  private final Subscription subscription;

  Syncs(Subscription subscription) {
    this.subscription = subscription;
  }

  /** Says whether this is now the earliest, which the coordinator must then hear of. */
  boolean add(long min) {
    if (!revisions.contains(min) && !takeRoom()) {
      long latest = revisions.lastLong();
      revisions.remove(latest);
      revisions.add(Math.max(latest, min));
      return false;
    }
    return revisions.add(min) && earliest() == min;
  }

  private boolean takeRoom() {
    return revisions.size() < FEW || (revisions.size() < MOST && subscription.reserve(ENTRY_BYTES));
  }

  /** Forgets those that a push at this revision answers, and says whether any are left. */
  boolean remainAfter(long revision) {
    while (!revisions.isEmpty() && earliest() <= revision) {
      if (revisions.size() > FEW) {
        subscription.release(ENTRY_BYTES);
      }
      revisions.remove(earliest());
    }
    return !revisions.isEmpty();
  }

  long earliest() {
    return revisions.firstLong();
  }
}
