package dev.abreast.live.route;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.AbreastException;
import dev.abreast.view.watch.Batch;
import dev.abreast.view.watch.Router;
import dev.abreast.view.watch.ThinnedIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Routes new revisions ahead of the coordinator, one {@link Sweep} after the other. Each takes all
 * that have come since the last, on as many threads as its work is worth. No thread waits for
 * another: the last to end a stretch ends the sweep. Any thread may call it.
 *
 * <p>It gives up for good once the revisions had better be merged: if too many wait for a sweep, or
 * those that the coordinator has yet to take are too dear. A coordinator that is merely late is no
 * reason, since it would have to route again what has been swept.
 */
final class Sweeper {
  private static final long NOTHING_NEW = Long.MIN_VALUE;
  private static final int WORK_TO_SIFT = 4;

  /**
   * Another thread is called for each part in this many of the coordinator's budget for a batch, or
   * for each whole one while cores are crowded.
   */
  private static final int HELPERS_A_BUDGET = 4;

  private final Context context;
  private final LiveOptions.Pacing pacing;
  private final Graph graph;
  private final Runnable askForTurn;
  private final Runnable begin = this::begin;
  private final Deque<Router> idleRouters = new ConcurrentLinkedDeque<>();
  private final AtomicBoolean isBusy = new AtomicBoolean();

  /** When the oldest revision came that no sweep has begun with. */
  private final AtomicLong learntMillis = new AtomicLong(NOTHING_NEW);

  /** The events and hits that were kept, and the excess, since the coordinator last took any. */
  private final AtomicLong load = new AtomicLong();

  private final List<Sweep> ended = new ArrayList<>();
  private volatile long endedThrough;
  private volatile boolean hasGivenUp;

  /** A running mean, which belongs to the sweep in progress. */
  private double workAChange = 1;

  Sweeper(Context context, Graph graph, long after, Runnable askForTurn) {
    this.context = context;
    this.graph = graph;
    this.askForTurn = askForTurn;
    pacing = context.options.pacing();
    endedThrough = after;
  }

  /** Has the graph's new revisions routed, if there are any. */
  void ask() {
    if (hasGivenUp) {
      askForTurn.run();
      return;
    }
    long revision = context.graph.revision();
    if (revision > context.routingThrough.get() && learntMillis.get() == NOTHING_NEW) {
      learntMillis.set(context.nowMillis());
    }
    if (revision > endedThrough && !isBusy.get() && isBusy.compareAndSet(false, true)) {
      context.host.routers().execute(begin);
    }
  }

  /** The end of the last sweep that has ended. */
  long endedThrough() {
    return endedThrough;
  }

  boolean hasGivenUp() {
    return hasGivenUp;
  }

  void giveUp() {
    hasGivenUp = true;
  }

  /** Moves the sweeps that have ended to a list. */
  synchronized void takeAll(List<Sweep> sweeps) {
    if (!ended.isEmpty()) {
      sweeps.addAll(ended);
      ended.clear();
      load.set(0);
    }
  }

  private synchronized void add(Sweep sweep) {
    ended.add(sweep);
    endedThrough = sweep.upTo().revision();
  }

  private void leaveToCoordinator() {
    giveUp();
    askForTurn.run();
  }

  private void begin() {
    long sinceMillis = learntMillis.get();
    try {
      Snapshot upTo = graph.pinNewest();
      context.routingThrough.accumulateAndGet(upTo.revision(), Math::max);
      learntMillis.set(NOTHING_NEW);
      boolean isWanted =
          !hasGivenUp
              && graph.equals(context.graph)
              && context.counters.views.get() > 0
              && upTo.revision() - endedThrough <= pacing.mergedRevisions();
      Batch batch = isWanted ? Batch.whole(endedThrough, upTo, pacing.pieceChanges()) : null;
      if (batch == null) {
        leaveToCoordinator();
      } else {
        new Job(batch, upTo, sinceMillis == NOTHING_NEW ? context.nowMillis() : sinceMillis)
            .start();
      }
    } catch (AbreastException compacted) {
      leaveToCoordinator();
    }
  }

  /** A sweep in progress. */
  private final class Job implements Runnable {
    private final Batch batch;
    private final Sweep sweep;
    private final ThinnedIndex index = new ThinnedIndex(context.watches, 0);
    private final int stretchChanges = Math.ceilDiv(pacing.stretchChanges(), 4);
    private final List<List<Sweep.Slice>> byStretch = new ArrayList<>();
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger done = new AtomicInteger();
    private final AtomicLong work = new AtomicLong();

    Job(Batch batch, Snapshot upTo, long sinceMillis) {
      this.batch = batch;
      long widenings = context.watches.interest.widenings();
      sweep = new Sweep(endedThrough, upTo, widenings, sinceMillis, new ArrayList<>());
      do {
        byStretch.add(new ArrayList<>(1));
      } while (byStretch.size() * stretchChanges < batch.size());
    }

    void start() {
      int helpersABudget = context.areCoresCrowded ? 1 : HELPERS_A_BUDGET;
      double worth = batch.size() * workAChange * helpersABudget / (pacing.batchWork() + 1);
      int most = Math.min(byStretch.size(), context.host.workerThreads()) - 1;
      for (int helpers = (int) Math.min(most, worth); helpers > 0; helpers--) {
        context.host.routers().execute(this);
      }
      run();
    }

    @Override
    public void run() {
      Router idle = idleRouters.pollFirst();
      Router router =
          idle != null ? idle : new Router(context.watches.interest, pacing.freeReach());
      int count = 0;
      for (int stretch; (stretch = begun.getAndIncrement()) < byStretch.size(); count++) {
        if (!route(stretch, router)) {
          leaveToCoordinator();
          return;
        }
      }
      idleRouters.addFirst(router);
      if (count > 0 && done.addAndGet(count) == byStretch.size()) {
        end();
      }
    }

    /** Returns false if the sweeper must give up. */
    private boolean route(int stretch, Router router) {
      int from = stretch * stretchChanges;
      router.begin(batch, from, Math.min(batch.size(), from + stretchChanges));
      var hits = new IntArrayList();
      try {
        while (!router.isDone()) {
          router.proceed(index, true);
          if (!charge(router) || hasGivenUp) {
            return false;
          }
          hits.addAll(router.hits);
          router.dropHits();
          if (router.hasProbedAll() && router.events.size() > 0) {
            byStretch
                .get(stretch)
                .add(new Sweep.Slice(router.events.copy(), hits, index.skipsDearSieves()));
            hits = new IntArrayList();
          }
        }
        return true;
      } catch (AbreastException compacted) {
        return false;
      }
    }

    /** Counts a router's last slice, and says whether there is room for it. */
    private boolean charge(Router router) {
      long events = router.hasProbedAll() ? router.events.size() : 0;
      long hits = router.hits.size() / 2;
      work.addAndGet(events + hits + router.edgesWalked + WORK_TO_SIFT * router.probe.sifts);
      context.counters.routed(router);
      long weight = Math.max(events, router.excessEdges) + Math.max(hits, router.excessProbes);
      return load.addAndGet(weight) <= pacing.inboxChanges();
    }

    private void end() {
      byStretch.forEach(sweep.slices()::addAll);
      // The mean is over about the last few stretches, so one hot commit is soon forgotten.
      double weight = 2.0 * pacing.stretchChanges();
      workAChange = (workAChange * weight + work.get()) / (weight + batch.size());
      add(sweep);
      isBusy.set(false);
      askForTurn.run();
      ask();
    }
  }
}
