package dev.abreast.live.context;

import dev.abreast.live.budget.LateGroups;
import dev.abreast.live.budget.PushDelays;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.view.watch.Router;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The running numbers behind {@link LiveStats}, which says what each one means. */
public final class Counters {
  public final AtomicInteger groups = new AtomicInteger();
  public final AtomicInteger groupsStarting = new AtomicInteger();
  public final AtomicInteger groupsPaced = new AtomicInteger();
  public final PushDelays pushDelays = new PushDelays();
  public final LateGroups groupsBehind = new LateGroups();
  public final AtomicInteger views = new AtomicInteger();
  public final AtomicInteger viewsAway = new AtomicInteger();
  public final AtomicInteger reads = new AtomicInteger();
  public final LongAdder watches = new LongAdder();

  /** Times that a connection which had long been prompt made its groups lag. */
  public final LongAdder slowedConnections = new LongAdder();

  public final LongAdder batches = new LongAdder();
  public final LongAdder advances = new LongAdder();
  public final LongAdder slowAdvances = new LongAdder();
  public final LongAdder polls = new LongAdder();
  public final LongAdder snapshots = new LongAdder();
  public final LongAdder deltas = new LongAdder();
  public final LongAdder pushedBytes = new LongAdder();
  public final LongAdder mergedCuts = new LongAdder();
  public final LongAdder resyncs = new LongAdder();
  public final LongAdder laggingNotices = new LongAdder();

  /** The CPU time that views have taken for their first results. */
  public final LongAdder startingNanos = new LongAdder();

  /** The routers' samples of sifting, which the coordinator takes in each turn. */
  public final Queue<int[]> sifting = new ConcurrentLinkedQueue<>();

  private final LongAdder events = new LongAdder();
  private final LongAdder candidates = new LongAdder();
  private final LongAdder sifts = new LongAdder();
  private final LongAdder relayed = new LongAdder();
  final LongAdder refusals = new LongAdder();
  final LongAdder tooExpensive = new LongAdder();

  /** Takes over the counts of a router that has ended a slice. */
  public void routed(Router router) {
    events.add(router.hasProbedAll() ? router.events.size() : 0);
    candidates.add(router.probe.candidates);
    sifts.add(router.probe.sifts);
    relayed.add(router.edgesWalked);
    if (!router.probe.sample.isEmpty()) {
      sifting.add(router.probe.sample.toIntArray());
      router.probe.sample.clear();
    }
    router.probe.candidates = 0;
    router.probe.sifts = 0;
    router.edgesWalked = 0;
  }

  public LiveStats read(long memoryBytes) {
    return new LiveStats(
        groups.get(),
        groupsStarting.get(),
        groupsPaced.get(),
        views.get(),
        viewsAway.get(),
        watches.sum(),
        memoryBytes,
        reads.get(),
        batches.sum(),
        advances.sum(),
        slowAdvances.sum(),
        polls.sum(),
        snapshots.sum(),
        deltas.sum(),
        pushedBytes.sum(),
        mergedCuts.sum(),
        resyncs.sum(),
        laggingNotices.sum(),
        refusals.sum(),
        tooExpensive.sum(),
        new LiveStats.Routing(events.sum(), candidates.sum(), sifts.sum(), relayed.sum()));
  }
}
