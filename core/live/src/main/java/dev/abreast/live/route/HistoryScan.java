package dev.abreast.live.route;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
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
  private static final int REVISIONS_AT_ONCE = 256;
  private static final int CHANGES_AT_ONCE = 64;

  /** All its advances together may miss as much as this many could alone. */
  private static final int FULL_INBOXES = 4;

  private final List<Advance> ended;
  private final int limit;
  private long missed;

  private HistoryScan(List<Advance> ended, int limit) {
    this.ended = ended;
    this.limit = limit;
  }

  /** Fills in what each advance missed. The snapshot is no older than any of that. */
  static void run(WatchIndex live, List<Advance> ended, Snapshot newest, int limit) {
    try {
      new HistoryScan(ended, limit).route(live, newest);
    } catch (AbreastException compacted) {
      ended.forEach(advance -> advance.lostTrack = true);
    }
    ended.forEach(advance -> advance.checkedThrough = advance.lateThrough());
  }

  private void route(WatchIndex live, Snapshot newest) {
    WatchIndex index = live.scratch();
    long after = Long.MAX_VALUE;
    long upTo = 0;
    for (int i = 0; i < ended.size(); i++) {
      index.addAll(requireNonNull(ended.get(i).newWatches()), 0, i + 1);
      after = Math.min(after, ended.get(i).checkedThrough);
      upTo = Math.max(upTo, ended.get(i).lateThrough());
    }
    var router = new Router(live.interest);
    for (; after < upTo; after += REVISIONS_AT_ONCE) {
      Batch batch = Batch.of(after, newest.at(Math.min(upTo, after + REVISIONS_AT_ONCE)), false);
      for (int from = 0; from < batch.size(); from += CHANGES_AT_ONCE) {
        router.route(batch, from, Math.min(batch.size(), from + CHANGES_AT_ONCE), index);
        handOut(router);
      }
    }
  }

  private void handOut(Router router) {
    for (int i = 0; i < router.hits.size(); i += 2) {
      Advance advance = ended.get(router.hits.getInt(i) - 1);
      int event = router.hits.getInt(i + 1);
      long revision = router.events.after(event);
      if (revision > advance.checkedThrough && revision <= advance.lateThrough()) {
        boolean hasRoom = ++missed <= (long) FULL_INBOXES * limit;
        advance.miss(router.events, event, hasRoom ? limit : Math.min(limit, Inboxes.SMALL));
      }
    }
  }
}
