package dev.abreast.live.route;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.AbreastException;
import dev.abreast.view.watch.Batch;
import dev.abreast.view.watch.Router;
import dev.abreast.view.watch.WatchIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Routes the graph's own history again, for the new watches of advances that {@link RecentChanges}
 * can't serve. One pass serves any number of them. It works in slices, on one thread at a time.
 */
final class HistoryScan {
  private static final int CHANGES_AT_ONCE = 1024;

  /** A slice can end after each stretch of so many revisions. */
  private static final int REVISIONS_AT_ONCE = 32;

  /** What it costs to list a change and look its events up. */
  private static final int WORK_A_CHANGE = 4;

  /** About what it costs to route a revision of a few changes. */
  private static final int WORK_A_REVISION = 4 * WORK_A_CHANGE;

  /** A scan is never cut shorter than so many of the largest batches that are not merged. */
  private static final int FREE_BATCHES = 4;

  /** All its advances together may miss as much as this many could alone. */
  private static final int FULL_INBOXES = 4;

  private final List<? extends Latecomer> ended;
  private final LiveOptions.Pacing pacing;
  private final WatchIndex index;
  private final Router router;
  private final Excess excess;
  private final Snapshot newest;
  private final long graphSize;
  private long missed;
  private int indexed;
  private long routedThrough = Long.MAX_VALUE;
  private long lastRevision;
  private long workInSlice;

  /** What it would cost if the advances that still keep track gave up. */
  private long workToStartOver;

  /** The snapshot is no older than anything that the advances missed. */
  HistoryScan(
      WatchIndex live,
      List<? extends Latecomer> ended,
      Snapshot newest,
      LiveOptions.Pacing pacing) {
    this.newest = newest;
    graphSize = Growth.sizeOf(newest);
    this.ended = ended;
    this.pacing = pacing;
    index = live.scratch();
    router = new Router(live.interest, pacing.freeReach());
    excess = new Excess(pacing);
    workToStartOver =
        ended.stream().mapToLong(advance -> advance.workToStartOver(newest, graphSize)).sum();
  }

  /**
   * Sorts advances, the furthest behind first, and returns how many had better start over. A scan
   * goes back as far as any of them needs, and all of them wait for its end. Starting over counts
   * double for each time in a row that it was in vain, so no view does so for ever.
   */
  static int countStragglers(
      List<? extends Latecomer> advances, Snapshot newest, LiveOptions.Pacing pacing) {
    advances.sort(Comparator.comparingLong(advance -> advance.checkedThrough));
    long freeFrom = newest.revision() - (long) FREE_BATCHES * pacing.mergedRevisions();
    long graphSize = Growth.sizeOf(newest);
    double workToStartOver = 0;
    double leastWork = Double.POSITIVE_INFINITY;
    int best = 0;
    for (int count = 0; ; count++) {
      Latecomer next = count < advances.size() ? advances.get(count) : null;
      long revisions = next == null ? 0 : Math.max(0, freeFrom - next.checkedThrough);
      double work = workToStartOver + revisions * WORK_A_REVISION;
      if (work < leastWork) {
        leastWork = work;
        best = count;
      }
      if (next == null || revisions == 0) {
        return best;
      }
      workToStartOver += Math.scalb(1.0 + next.workToStartOver(newest, graphSize), next.giveUps());
    }
  }

  /**
   * Works for a slice, and says whether the scan has ended. By then it has filled in what each
   * advance missed, or had them all lose track if that costs less than routing.
   */
  boolean slice() {
    workInSlice = 0;
    while (workInSlice < pacing.sliceWork()) {
      if (indexed < ended.size()) {
        index(ended.get(indexed));
      } else if (routedThrough >= lastRevision) {
        return end(true);
      } else if (!routeStretch()) {
        return end(false);
      }
    }
    return false;
  }

  private void index(Latecomer advance) {
    LongArrayList watches = requireNonNull(advance.newWatches());
    index.addAll(watches, 0, ++indexed);
    workInSlice += watches.size() / WatchIndex.STRIDE;
    routedThrough = Math.min(routedThrough, advance.checkedThrough);
    lastRevision = Math.max(lastRevision, advance.missedThrough);
  }

  /** Returns false if the scan must be given up. */
  private boolean routeStretch() {
    long after = routedThrough;
    routedThrough = Math.min(lastRevision, after + REVISIONS_AT_ONCE);
    workInSlice += routedThrough - after;
    try {
      return Batch.inPieces(
          after, newest.at(routedThrough), false, CHANGES_AT_ONCE, this::routePiece);
    } catch (AbreastException compacted) {
      return false;
    }
  }

  private boolean routePiece(Batch piece) {
    workInSlice += (long) WORK_A_CHANGE * piece.size();
    router.begin(piece, 0, piece.size());
    while (!router.isDone() && !excess.callsForStartingOver(workToStartOver)) {
      router.proceed(index);
      handOut();
      excess.add(router);
      workInSlice += router.excessProbes + router.excessEdges;
    }
    return router.isDone();
  }

  private boolean end(boolean isComplete) {
    for (Latecomer advance : ended) {
      if (!isComplete) {
        advance.giveUp();
      }
      advance.checkedThrough = advance.missedThrough;
    }
    return true;
  }

  private void handOut() {
    int limit = pacing.inboxChanges();
    for (int i = 0; i < router.hits.size(); i += 2) {
      Latecomer advance = ended.get(router.hits.getInt(i) - 1);
      int event = router.hits.getInt(i + 1);
      long revision = router.events.after(event);
      if (revision > advance.checkedThrough && revision <= advance.missedThrough) {
        boolean hasRoom = ++missed <= (long) FULL_INBOXES * limit;
        boolean keptTrack = !advance.lostTrack;
        advance.miss(router.events, event, hasRoom ? limit : Math.min(limit, Inbox.SMALL));
        workToStartOver -=
            keptTrack && advance.lostTrack ? advance.workToStartOver(newest, graphSize) : 0;
      }
    }
  }
}
