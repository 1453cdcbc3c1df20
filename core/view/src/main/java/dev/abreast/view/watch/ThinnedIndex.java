package dev.abreast.view.watch;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.IntPredicate;

/**
 * A {@link WatchIndex} as one batch sees it. A key can be <b>thinned</b>: its events then go to a
 * copy of its watches, without those of the views that no longer listen. Watches that are made
 * later are not in the copy. It may change only while no router works.
 */
public final class ThinnedIndex {
  final WatchIndex whole;
  private final Long2ObjectOpenHashMap<Copy> copies = new Long2ObjectOpenHashMap<>(0);
  final SiftingBudget budget = new SiftingBudget();
  private int room;

  private record Copy(long mask, int size, Crowd crowd) {}

  /** All its copies together hold up to about {@code mostWatches}. */
  public ThinnedIndex(WatchIndex whole, int mostWatches) {
    this.whole = whole;
    room = mostWatches;
  }

  /** Thins some aspects of a key, or returns false if too many of their watches are left. */
  public boolean thin(long key, long mask, IntPredicate listens) {
    Copy old = copies.get(key);
    int[] size = {0};
    whole.forEachWatch(key, mask, (_, _, view) -> size[0] += listens.test(view) ? 1 : 0);
    int growth = size[0] - (old == null ? 0 : old.size);
    if (growth > room) {
      return false;
    }
    room -= growth;
    var crowd = new Crowd(new FilingRoom(Long.MAX_VALUE));
    copies.put(key, new Copy(mask, size[0], crowd));
    whole.forEachWatch(
        key,
        mask,
        (aspects, sieve, view) -> {
          if (listens.test(view)) {
            crowd.add(aspects, sieve, whole.sieves.get(sieve), view);
          }
        });
    return true;
  }

  /** Whether dear sieves have cost so much that they now let every event through. */
  public boolean skipsDearSieves() {
    return budget.isSpent();
  }

  void collect(Probe probe) {
    Copy copy = copies.isEmpty() ? null : copies.get(probe.key);
    if (copy != null && (probe.mask & ~copy.mask) == 0) {
      copy.crowd.collect(probe);
    } else {
      whole.collect(probe);
    }
  }
}
