package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Router;
import dev.abreast.view.watch.ThinnedIndex;
import dev.abreast.view.watch.WatchIndex;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.IntToLongFunction;

/**
 * Cuts the cost of the keys that many events of one merged batch have, and many views watch.
 * Coordinator only.
 *
 * <p>A view that many of the events concern soon has no room for them, and starts over. From then
 * on they need not come to its watches, so such a key is thinned each time its costly events have
 * grown by half. A view whose sieve holds the events back goes on following, unless the batch is a
 * flood and starting over is not much dearer than the sifting has been. Past the {@link TimeLimit},
 * the dear views start over whatever that takes.
 */
final class Floods {
  private static final int FIRST_REVIEW = 8;

  /** A copy is worth making once it saves one part in this many. */
  private static final int LEAST_WASTE = 8;

  /** A view with more watches on a key would read each new element for each, past its limit. */
  private static final int FEW_WATCHES = 2;

  /** What the routers use. */
  final ThinnedIndex index;

  private final WatchIndex watches;
  private final Watchers views;
  private final IntToLongFunction workToStartOver;
  private final Excess excess;
  private final TimeLimit timeLimit;

  private final Long2ObjectOpenHashMap<Costly> byKey = new Long2ObjectOpenHashMap<>(0);

  /** The costly events of one key. */
  private static final class Costly {
    long count;
    long mask;
    long nextReview = FIRST_REVIEW;
  }

  /** The watches that one event reaches. */
  private final class Survey implements Router.Surveyor {
    final Int2IntOpenHashMap watchesByView = new Int2IntOpenHashMap();
    final IntLinkedOpenHashSet toLose = new IntLinkedOpenHashSet();
    final IntLinkedOpenHashSet dear = new IntLinkedOpenHashSet();
    private final long events;
    long useful;
    long useless;

    Survey(long events) {
      this.events = events;
    }

    @Override
    public void reaches(int id, int sharers) {
      if (!views.listens(id)) {
        useless++;
        return;
      }
      useful++;
      if (timeLimit.isDear(events / sharers)) {
        dear.add(id);
      }
      if (watchesByView.addTo(id, 1) >= FEW_WATCHES) {
        toLose.remove(id);
      } else if (excess.callsForStartingOver(events / sharers, workToStartOver.applyAsLong(id))) {
        toLose.add(id);
      }
    }
  }

  Floods(
      WatchIndex watches,
      int mostCopied,
      Watchers views,
      IntToLongFunction workToStartOver,
      Excess excess,
      TimeLimit timeLimit) {
    this.timeLimit = timeLimit;
    this.watches = watches;
    this.views = views;
    this.workToStartOver = workToStartOver;
    this.excess = excess;

    index = new ThinnedIndex(watches, mostCopied);
  }

  /** Looks at a router's last slice, which has been handed out. */
  void add(Router router, Snapshot newest) {
    for (int i = 0; i < router.costlyEvents.size(); i++) {
      int event = router.costlyEvents.getInt(i);
      long key = router.events.key(event);
      Costly costly = byKey.computeIfAbsent(key, _ -> new Costly());
      costly.mask |= router.events.mask(event);
      if (++costly.count >= costly.nextReview && excess.callsForMerging()) {
        costly.nextReview = costly.count + costly.count / 2;
        var survey = new Survey(costly.count);
        router.survey(index, event, newest, survey);
        review(key, costly.mask, survey);
      }
    }
  }

  private void review(long key, long mask, Survey survey) {
    if (timeLimit.callsForDropping(survey.dear)) {
      survey.dear.forEach(views::pace);
      survey.toLose.addAll(survey.dear);
    }
    survey.toLose.forEach(views::lose);
    boolean hasWaste = LEAST_WASTE * (survey.useless + survey.toLose.size()) > survey.useful;
    if (hasWaste
        && !index.thin(key, mask, views::listens)
        && excess.isFlood()
        && survey.useless > survey.useful) {
      // The rest are too many to copy, and most of the work is for nothing.
      loseAllIfCheaper(key, mask);
    }
  }

  private void loseAllIfCheaper(long key, long mask) {
    var watchers = new IntLinkedOpenHashSet();
    watches.forEachWatch(key, mask, (_, _, view) -> watchers.add(view));
    long work = watchers.intStream().mapToLong(workToStartOver).sum();
    if (excess.callsForStartingOver(work)) {
      watchers.forEach(views::lose);
      var _ = index.thin(key, mask, views::listens);
    }
  }
}
