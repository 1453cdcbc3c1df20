package dev.abreast.live.route;

import dev.abreast.live.context.Context;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the changes that an advance's new watches came too late for. Coordinator only.
 *
 * <p>Nearly always {@link RecentChanges} has them. Advances that are older than that, or that would
 * take long to match, share a {@link HistoryScan} on the slow lane, one scan at a time: if each had
 * its own, a node that fell behind would spend ever more on scans, and never catch up. For the same
 * reason a scan takes turns with the long jobs, so that many of them end before the next one
 * begins.
 *
 * <p>What they came too late for beyond the frontier is left to {@link YoungWatches}.
 */
public final class Reconciler<A extends Latecomer> {
  /** So many advances that use up their work fit into one turn. */
  private static final int ADVANCES_A_TURN = 16;

  public final RecentChanges recent;
  final YoungWatches young;
  private final Context context;
  private final long workEach;

  /** What matching may still cost in this turn, which all pushes wait for. */
  private long workLeft;

  private final Frontier frontier;
  private final Consumer<List<A>> handBack;
  private final int limit;
  private volatile boolean isScanning;
  private List<A> toScan = new ArrayList<>();

  public Reconciler(Context context, Frontier frontier, Consumer<List<A>> handBack) {
    this.context = context;
    this.frontier = frontier;
    this.handBack = handBack;
    recent = new RecentChanges(context.watches, context.options);
    limit = context.options.pacing().inboxChanges();
    workEach = context.options.pacing().batchWork();
    workLeft = ADVANCES_A_TURN * workEach;
    young = new YoungWatches(recent, workLeft);
  }

  /**
   * Completes {@link Latecomer#missed}. If it returns false, the advance has gone for a scan and
   * will be handed back again.
   */
  public boolean reconcile(A advance) {
    LongArrayList watches = advance.newWatches();
    if (watches != null && !watches.isEmpty() && !advance.hasFailed() && !advance.lostTrack) {
      if (!advance.to.isSameGraph(frontier.newest)) {
        advance.lostTrack = true;
      } else if (!match(advance, watches)) {
        toScan.add(advance);
        return false;
      }
    }
    advance.forgetNewWatches();
    return true;
  }

  /** Returns false if it takes a scan. */
  private boolean match(A advance, LongArrayList watches) {
    if (advance.missedThrough < 0) {
      advance.missedThrough = Math.min(advance.lateThrough(), frontier.revision());
      if (advance.lateThrough() > frontier.revision()) {
        young.add(advance.viewId(), watches, advance.lateThrough());
      }
    }
    if (advance.checkedThrough >= advance.missedThrough) {
      return true;
    }
    if (!recent.reachBackTo(advance.checkedThrough)) {
      return false;
    }
    long budget = Math.min(workEach, workLeft);
    try {
      var span =
          new RecentChanges.Span(advance.checkedThrough, advance.missedThrough, frontier.newest);
      long work =
          recent.match(
              watches,
              recent.sievesOf(watches),
              span,
              budget,
              event -> advance.miss(recent.ring, event, limit));
      workLeft = Math.max(0, workLeft - work);
      return work <= budget;
    } catch (AbreastException compacted) {
      advance.lostTrack = true;
      return true;
    }
  }

  /** Ends a turn, and starts a scan if one is needed and none runs. */
  public void flush() {
    workLeft = ADVANCES_A_TURN * workEach;
    if (!toScan.isEmpty() && !isScanning) {
      giveUpStragglers();
      if (!toScan.isEmpty()) {
        startScan();
      }
    }
  }

  private void giveUpStragglers() {
    int count = HistoryScan.countStragglers(toScan, frontier.newest, context.options.pacing());
    if (count > 0) {
      List<A> stragglers = toScan.subList(0, count);
      stragglers.forEach(Latecomer::giveUp);
      handBack.accept(List.copyOf(stragglers));
      stragglers.clear();
    }
  }

  private void startScan() {
    List<A> advances = toScan;
    toScan = new ArrayList<>();
    isScanning = true;
    var scan =
        new HistoryScan(context.watches, advances, frontier.newest, context.options.pacing());
    context.slowLane.alternate(
        scan::slice,
        () -> {
          isScanning = false;
          handBack.accept(advances);
        });
  }
}
