package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.Context;
import dev.abreast.live.upkeep.Advance;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Finds the changes that an advance's new watches came too late for. Coordinator only.
 *
 * <p>Nearly always {@link RecentChanges} has them. Advances that are older than that share a {@link
 * HistoryScan} on the slow lane, one scan at a time: if each had its own, a node that fell behind
 * would spend ever more on scans, and never catch up.
 */
public final class Reconciler {
  public final RecentChanges recent;
  private final Context context;
  private final Frontier frontier;
  private final Consumer<List<Advance>> handBack;
  private final int limit;
  private final AtomicBoolean scanning = new AtomicBoolean();
  private List<Advance> toScan = new ArrayList<>();

  public Reconciler(Context context, Frontier frontier, Consumer<List<Advance>> handBack) {
    this.context = context;
    this.frontier = frontier;
    this.handBack = handBack;
    recent = new RecentChanges(context.watches, context.options);
    limit = context.options.pacing().inboxChanges();
  }

  /**
   * Completes {@link Advance#missed} up to the node's revision. If it returns false, the advance
   * has gone for a scan and will be handed back again.
   */
  public boolean reconcile(Advance advance) {
    LongArrayList watches = advance.newWatches();
    if (watches != null && !watches.isEmpty() && advance.failure == null && !advance.lostTrack) {
      if (!advance.to.isSameGraph(frontier.newest)) {
        advance.lostTrack = true;
      } else if (!recent.reachBackTo(advance.checkedThrough, frontier.revision())) {
        toScan.add(advance);
        return false;
      } else {
        match(advance, watches);
      }
    }
    advance.forgetNewWatches();
    return true;
  }

  private void match(Advance advance, LongArrayList watches) {
    try {
      recent.match(advance, watches, frontier.newest, limit);
    } catch (AbreastException compacted) {
      advance.lostTrack = true;
    }
  }

  /** Starts a scan if one is needed and none runs. */
  public void flush() {
    if (!toScan.isEmpty() && scanning.compareAndSet(false, true)) {
      List<Advance> advances = toScan;
      toScan = new ArrayList<>();
      Snapshot upTo = frontier.newest;
      context.slowLane.execute(() -> {
        HistoryScan.run(context.watches, advances, upTo, limit);
        scanning.set(false);
        handBack.accept(advances);
      });
    }
  }
}
