package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.Context;
import dev.abreast.live.LiveOptions;
import dev.abreast.live.upkeep.SharedView;
import dev.abreast.live.upkeep.Views;
import dev.abreast.model.AbreastException;
import dev.abreast.view.watch.Batch;
import dev.abreast.view.watch.Events;
import dev.abreast.view.watch.ReadAhead;
import dev.abreast.view.watch.Router;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Takes each change of a batch to the views that it concerns. A large batch is routed in stretches,
 * on as many threads as are free, and what they find is then handed out in order. Coordinator only.
 */
public final class Dispatcher {
  /** Hears of a change that concerns a view. */
  public interface Listener {
    /** The view is as it was through the revision before the one given. */
    void touch(SharedView view, long key, long mask, long detail, long revision);
  }

  /** How many stretches are routed before their events are handed out, which bounds those. */
  private static final int STRETCHES = 64;

  private final Context context;
  private final Views views;
  private final RecentChanges recent;
  private final Listener listener;
  private final Router[] routers = new Router[STRETCHES];

  public Dispatcher(Context context, Views views, RecentChanges recent, Listener listener) {
    this.context = context;
    this.views = views;
    this.recent = recent;
    this.listener = listener;
    Arrays.setAll(routers, _ -> new Router(context.watches.interest));
  }

  /** Routes some revisions, or returns false if they have left history. */
  public boolean route(long after, Snapshot upTo) {
    LiveOptions.Pacing pacing = context.options.pacing();
    int stretch = pacing.stretchChanges();
    try {
      recent.beginBatch(after);
      Batch batch = Batch.of(after, upTo, upTo.revision() - after > pacing.mergedRevisions());
      for (int start = 0; start < batch.size(); start += STRETCHES * stretch) {
        int first = start;
        int parts = Math.min(STRETCHES, Math.ceilDiv(batch.size() - start, stretch));
        context.parallelLoop.run(
            parts,
            part -> {
              int from = first + part * stretch;
              routers[part].route(
                  batch, from, Math.min(batch.size(), from + stretch), context.watches);
            });
        for (int part = 0; part < parts; part++) {
          handOut(routers[part]);
        }
      }
      return true;
    } catch (AbreastException compacted) {
      return false;
    }
  }

  private void handOut(Router router) {
    Events events = router.events;
    IntArrayList hits = router.hits;
    long read = 0;
    for (int i = 0; i < hits.size(); i += 2) {
      SharedView view = views.byId(hits.getInt(i));
      read += view == null ? 0 : view.readAhead();
    }
    ReadAhead.keep(read);
    recent.addAll(events);
    for (int i = 0; i < hits.size(); i += 2) {
      SharedView view = views.byId(hits.getInt(i));
      int event = hits.getInt(i + 1);
      if (view != null) {
        listener.touch(
            view,
            events.key(event),
            events.mask(event),
            events.detail(event),
            events.before(event) + 1);
      }
    }
    context.counters.routed(router);
  }
}
