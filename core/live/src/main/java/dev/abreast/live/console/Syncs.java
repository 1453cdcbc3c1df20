package dev.abreast.live.console;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/** The revisions at which a console has asked for a push, and not yet had one. */
final class Syncs {
  /** Of more than this, the latest two are served as one. */
  private static final int MOST = 1024;

  private final LongSortedSet revisions = new LongAVLTreeSet();

  /** Says whether this is now the earliest, which the coordinator must then hear of. */
  boolean add(long min) {
    if (revisions.size() == MOST && !revisions.contains(min)) {
      long latest = revisions.lastLong();
      revisions.remove(latest);
      revisions.add(Math.max(latest, min));
      return false;
    }
    return revisions.add(min) && earliest() == min;
  }

  /** Forgets those that a push at this revision answers, and says whether any are left. */
  boolean remainAfter(long revision) {
    while (!revisions.isEmpty() && earliest() <= revision) {
      revisions.remove(earliest());
    }
    return !revisions.isEmpty();
  }

  long earliest() {
    return revisions.firstLong();
  }
}
