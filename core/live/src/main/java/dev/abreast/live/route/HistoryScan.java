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
  private static final int CHANGES_AT_ONCE = 1024;

  private HistoryScan() {}

  /** Fills in what each advance missed up to a snapshot's revision. */
  static void run(WatchIndex live, List<Advance> ended, Snapshot upTo, int limit) {
    WatchIndex index = live.scratch();
    long after = upTo.revision();
    for (int i = 0; i < ended.size(); i++) {
      index.addAll(requireNonNull(ended.get(i).newWatches()), 0, i + 1);
      after = Math.min(after, ended.get(i).checkedThrough);
    }
    try {
      var router = new Router(live.interest);
      for (; after < upTo.revision(); after += REVISIONS_AT_ONCE) {
        Batch batch =
            Batch.of(after, upTo.at(Math.min(upTo.revision(), after + REVISIONS_AT_ONCE)), false);
        for (int from = 0; from < batch.size(); from += CHANGES_AT_ONCE) {
          router.route(batch, from, Math.min(batch.size(), from + CHANGES_AT_ONCE), index);
          handOut(router, ended, limit);
        }
      }
    } catch (AbreastException compacted) {
      ended.forEach(advance -> advance.lostTrack = true);
    }
    ended.forEach(advance -> advance.checkedThrough = upTo.revision());
  }

  private static void handOut(Router router, List<Advance> ended, int limit) {
    for (int i = 0; i < router.hits.size(); i += 2) {
      Advance advance = ended.get(router.hits.getInt(i) - 1);
      int event = router.hits.getInt(i + 1);
      if (router.events.after(event) > advance.checkedThrough) {
        advance.miss(router.events, event, limit);
      }
    }
  }
}
