package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.AbreastException;
import dev.abreast.view.watch.Batch;
import dev.abreast.view.watch.Events;
import dev.abreast.view.watch.ReadAhead;
import dev.abreast.view.watch.Router;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Takes each change of a batch to the views that it concerns. A large batch is routed in stretches,
 * on as many threads as are free, and what they find is then handed out in order. Coordinator only.
 *
 * <p>A batch with too much {@link Excess} is routed again, merged. If that is still too much,
 * {@link Floods} has fewer views hear of the keys that cost it.
 */
public final class Dispatcher {
  /** How many stretches are routed before their events are handed out, which bounds those. */
  private static final int STRETCHES = 64;

  private static final int WORK_TO_SIFT = 4;

  private final Context context;
  private final LiveOptions.Pacing pacing;

  private final RecentChanges recent;
  private final Watchers views;
  private final Router[] routers = new Router[STRETCHES];

  /** As of the last batch. What a batch adds costs a view as much to sift as to read. */
  private long graphSize;

  private long work;

  public Dispatcher(Context context, RecentChanges recent, Watchers views) {
    this.context = context;
    this.pacing = context.options.pacing();

    this.recent = recent;
    this.views = views;
    Arrays.setAll(routers, _ -> new Router(context.watches.interest, pacing.freeReach()));
  }

  /** Routes some revisions, or returns false if every view has to start over instead. */
  public boolean route(long after, Snapshot upTo) {
    long revisions = upTo.revision() - after;
    try {
      recent.beginBatch(after);
      boolean triesApart = revisions > 1 && revisions <= pacing.mergedRevisions();
      return (triesApart && new Pass(upTo, false).route(after))
          || new Pass(upTo, true).route(after);
    } catch (AbreastException compacted) {
      return false;
    } finally {
      graphSize = Growth.sizeOf(upTo);
    }
  }

  /** What routing has cost since the last call, in the units of an advance. */
  public long takeWork() {
    long taken = work;
    work = 0;
    return taken;
  }

  /** One attempt at a batch. The touches of one that gives up are true, and do no harm. */
  private final class Pass {
    private final Snapshot upTo;
    private final boolean isMerged;
    private final Excess excess = new Excess(pacing);
    private final Floods floods =
        new Floods(context.watches, pacing.pieceChanges(), views, this::workToStartOver, excess);

    Pass(Snapshot upTo, boolean isMerged) {
      this.upTo = upTo;
      this.isMerged = isMerged;
    }

    private long workToStartOver(int id) {
      return views.workToStartOver(id, upTo, graphSize);
    }

    /** Returns false if it gave up. */
    boolean route(long after) {
      return Batch.inPieces(after, upTo, isMerged, pacing.pieceChanges(), this::routePiece);
    }

    private boolean routePiece(Batch piece) {
      List<Router> begun = new ArrayList<>();
      for (int from = 0; from < piece.size(); from += pacing.stretchChanges()) {
        int to = Math.min(piece.size(), from + pacing.stretchChanges());
        begun.add(routers[begun.size()]);
        begun.getLast().begin(piece, from, to);
        if ((begun.size() == STRETCHES || to == piece.size()) && !finish(begun)) {
          return false;
        }
      }
      return true;
    }

    /** Empties the list. Unless the batch is merged, its routers' slices must come in order. */
    private boolean finish(List<Router> begun) {
      while (!begun.isEmpty()) {
        context.parallelLoop.run(begun.size(), i -> begun.get(i).proceed(floods.index, false));
        for (Router router : begun) {
          boolean goesOn = takeSlice(router);
          while (goesOn && (isMerged ? router.isHeldUp() : !router.isDone())) {
            router.proceed(floods.index, true);
            goesOn = takeSlice(router);
          }
          if (!goesOn) {
            return false;
          }
        }
        begun.removeIf(Router::isDone);
      }
      return true;
    }

    /** Returns false if the pass has to give up. */
    private boolean takeSlice(Router router) {
      handOut(router, floods.index.skipsDearSieves());
      excess.add(router);
      if (isMerged) {
        floods.add(router, upTo);
      }
      return !(isMerged ? excess.hasWalkedTooFar(upTo) : excess.callsForMerging());
    }
  }

  private void handOut(Router router, boolean burdens) {
    Events events = router.events;
    IntArrayList hits = router.hits;
    long read = 0;
    for (int i = 0; i < hits.size(); i += 2) {
      read += views.readAhead(hits.getInt(i));
    }
    ReadAhead.keep(read);
    if (router.hasProbedAll()) {
      recent.addAll(events);
    }
    for (int i = 0; i < hits.size(); i += 2) {
      int id = hits.getInt(i);
      int event = hits.getInt(i + 1);
      if (burdens) {
        views.burden(id);
      }
      views.touch(
          id,
          events.key(event),
          events.mask(event),
          events.detail(event),
          events.before(event) + 1);
    }
    work +=
        (long) events.size()
            + hits.size()
            + router.probe.candidates
            + WORK_TO_SIFT * router.probe.sifts;
    router.dropHits();
    context.counters.routed(router);
  }
}
