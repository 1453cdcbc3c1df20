package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.WatchIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The watches that came too late for sweeps which the coordinator has yet to take. Their views
 * don't wait for those sweeps: the watches are looked up in each as it is taken. Coordinator only.
 */
final class YoungWatches {
  /** The sieves are kept themselves, since a view may release their numbers meanwhile. */
  private record OfView(
      int view, LongArrayList watches, IntFunction<@Nullable Sieve> sieves, long lateThrough) {}

  private final RecentChanges recent;
  private final long workABatch;
  private final List<OfView> all = new ArrayList<>();

  YoungWatches(RecentChanges recent, long workABatch) {
    this.recent = recent;
    this.workABatch = workABatch;
  }

  /** No other thread may have the view, and nobody may change the list afterwards. */
  void add(int view, LongArrayList watches, long lateThrough) {
    IntFunction<@Nullable Sieve> byNumber = recent.sievesOf(watches);
    @Nullable Sieve[] sieves = new Sieve[watches.size() / WatchIndex.STRIDE];
    for (int i = 0; i < sieves.length; i++) {
      sieves[i] = byNumber.apply(i);
    }
    all.add(new OfView(view, watches, watch -> sieves[watch], lateThrough));
  }

  /**
   * What they have missed of a batch, whose events must be the last of the recent changes.
   *
   * @return null if those lack some, or if it would take too long to tell
   */
  Sweep.@Nullable Slice missedIn(long after, Snapshot upTo) {
    all.removeIf(young -> young.lateThrough <= after);
    if (!all.isEmpty() && !recent.reachBackTo(after)) {
      return null;
    }
    var hits = new IntArrayList();
    long workLeft = workABatch;
    for (OfView young : all) {
      workLeft -=
          recent.match(
              young.watches,
              young.sieves,
              new RecentChanges.Span(after, young.lateThrough, upTo),
              workLeft,
              event -> {
                hits.add(young.view);
                hits.add(event);
              });
      if (workLeft < 0) {
        return null;
      }
    }
    all.removeIf(young -> young.lateThrough <= upTo.revision());
    return new Sweep.Slice(recent.ring, hits, false);
  }

  /** Forgets them, since the sweeps that they came too late for are given up. */
  void clear() {
    all.clear();
  }
}
