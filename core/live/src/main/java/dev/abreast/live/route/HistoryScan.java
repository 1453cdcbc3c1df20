package dev.abreast.live.route;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.LiveOptions;
import dev.abreast.live.upkeep.Advance;
import dev.abreast.model.AbreastException;
import dev.abreast.view.watch.Batch;
import dev.abreast.view.watch.Router;
import dev.abreast.view.watch.WatchIndex;
import java.util.List;

/**
 * Routes the graph's own history again, for the new watches of advances that {@link RecentChanges}
 * can't serve. One pass serves any number of them.
 */
final class HistoryScan {
  private static final int CHANGES_AT_ONCE = 1024;

  /** All its advances together may miss as much as this many could alone. */
  private static final int FULL_INBOXES = 4;

  private final List<Advance> ended;
  private final LiveOptions.Pacing pacing;
  private final WatchIndex index;
  private final Router router;
  private final Excess excess;
  private final Snapshot newest;
  private final long graphSize;
  private long missed;

  /** What it would cost if the advances that still keep track gave up. */
  private long workToStartOver;

  private HistoryScan(
      WatchIndex live, List<Advance> ended, Snapshot newest, LiveOptions.Pacing pacing) {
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
   * Fills in what each advance missed, or has them all lose track if that costs less than routing.
   * The snapshot is no older than any of it.
   */
  static void run(
      WatchIndex live, List<Advance> ended, Snapshot newest, LiveOptions.Pacing pacing) {
    boolean isComplete = new HistoryScan(live, ended, newest, pacing).route();
    for (Advance advance : ended) {
      advance.wasGivenUp |= !isComplete && !advance.lostTrack;
      advance.lostTrack |= !isComplete;
      advance.checkedThrough = advance.lateThrough();
    }
  }

  private boolean route() {
    long after = Long.MAX_VALUE;
    long upTo = 0;
    for (int i = 0; i < ended.size(); i++) {
      index.addAll(requireNonNull(ended.get(i).newWatches()), 0, i + 1);
      after = Math.min(after, ended.get(i).checkedThrough);
      upTo = Math.max(upTo, ended.get(i).lateThrough());
    }
    try {
      return Batch.inPieces(after, newest.at(upTo), false, CHANGES_AT_ONCE, this::routePiece);
    } catch (AbreastException compacted) {
      return false;
    }
  }

  private boolean routePiece(Batch piece) {
    router.begin(piece, 0, piece.size());
    while (!router.isDone() && !excess.callsForStartingOver(workToStartOver)) {
      router.proceed(index);
      handOut();
      excess.add(router);
    }
    return router.isDone();
  }

  private void handOut() {
    int limit = pacing.inboxChanges();
    for (int i = 0; i < router.hits.size(); i += 2) {
      Advance advance = ended.get(router.hits.getInt(i) - 1);
      int event = router.hits.getInt(i + 1);
      long revision = router.events.after(event);
      if (revision > advance.checkedThrough && revision <= advance.lateThrough()) {
        boolean hasRoom = ++missed <= (long) FULL_INBOXES * limit;
        boolean keptTrack = !advance.lostTrack;
        advance.miss(router.events, event, hasRoom ? limit : Math.min(limit, Inboxes.SMALL));
        workToStartOver -=
            keptTrack && advance.lostTrack ? advance.workToStartOver(newest, graphSize) : 0;
      }
    }
  }
}
