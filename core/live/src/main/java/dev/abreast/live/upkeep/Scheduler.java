package dev.abreast.live.upkeep;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.context.Context;
import dev.abreast.live.cut.Version;
import dev.abreast.live.read.IndexBuilder;
import dev.abreast.live.route.Dispatcher;
import dev.abreast.live.route.Frontier;
import dev.abreast.live.route.Inbox;
import dev.abreast.live.route.Reconciler;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.view.Result;
import dev.abreast.view.terms.ViewKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for each view that is behind, to which revision it goes next and on which thread.
 * Coordinator only.
 *
 * <p>A cheap view is advanced on the spot. One that was expensive last time, passes its budget, or
 * comes in a large batch goes to the workers. A view that must be evaluated from nothing waits in
 * line for the slow lane, and takes its revision only when its turn comes, unless another member
 * has already started over for its group's cut.
 */
final class Scheduler {
  /** What an advance costs besides the work that the view reports. */
  static final int WORK_TO_START = 50;

  /** What it costs to tell a group, or a dependent view, that a view has gone away. */
  private static final int WORK_TO_TELL = 4;

  /** What it costs that a group, or a dependent view, waits for a view that has gone away. */
  private static final int WORK_TO_AWAIT = 12;

  /** The slow lane is given enough first evaluations to last until the coordinator's next turn. */
  private static final int CHUNKS_A_THREAD = 8;

  /** A view that nobody uses is dropped when it has more changes than this to catch up with. */
  private static final int MOST_UNUSED_CHANGES = 16;

  /** A batch is bulk if it is this many times what the coordinator would do itself. */
  private static final int BULK_BATCHES = 24;

  /** It does so many times more itself for views that would keep many waiting. */
  private static final int SHARED_BATCHES = 4;

  /** The advances of heavy clients wait as if they were this many times as many. */
  private static final int HEAVY_RANK = 16;

  final Dispatcher dispatcher;
  final Cutter cutter;
  final Alarms alarms;
  private final Context context;
  private final LiveOptions.Pacing pacing;
  private final Frontier frontier;
  private final Views views;
  private final Backlog backlog;
  private final Touches touches;
  private final Publisher publisher;
  private final Reconciler<Advance> reconciler;
  private final Offloader toWorkers;
  private final Offloader toBulk;
  private final Offloader toSlowLane;
  private final BiConsumer<SharedView, Failure> fail;

  private final Returns returns;
  private final Consumer<Advance> taker = this::takeBack;
  private final AdmissionQueue line = new AdmissionQueue();
  private long workInTurn;
  private long labelsVersion;

  /** No view starts over before this revision, where the graph, its labels or a plan changed. */
  private long earliestStart;

  /**
   * Makes a scheduler.
   *
   * @param fail must end the groups of a view, and drop it
   * @param release must let a view linger or drop it, if it has no user
   */
  Scheduler(
      Context context,
      Frontier frontier,
      Views views,
      IndexBuilder indexes,
      Returns returns,
      BiConsumer<SharedView, Failure> fail,
      Consumer<SharedView> release) {
    this.context = context;
    this.frontier = frontier;
    this.views = views;
    this.fail = fail;
    this.returns = returns;
    pacing = context.options.pacing();
    backlog = new Backlog(context.options, frontier);
    reconciler = new Reconciler<>(context, frontier, returns::add);
    touches = new Touches(views, backlog, frontier);
    dispatcher = new Dispatcher(context, reconciler.recent, touches);
    var overlap = new Overlap(context);
    toWorkers = new Offloader(context, indexes, overlap, context.host.workers(), returns::add);
    toBulk = new Offloader(context, indexes, overlap, context.host.bulk(), returns::add);
    toSlowLane = new Offloader(context, indexes, overlap, context.slowLane, returns::add);
    cutter = new Cutter(context, frontier, this::await, release);
    alarms = new Alarms(context, frontier, cutter);
    publisher = new Publisher(context, frontier, views, backlog, cutter, alarms, fail, release);
  }

  /** Has every view evaluated from nothing, since the changes of this batch cannot be listed. */
  void startOver() {
    earliestStart = frontier.revision();
    reconciler.recent.skipTo(frontier.revision());
    labelsVersion = frontier.newest.otherLabelsInUse().version();
    views.all().forEach(touches::startOver);
  }

  /** The same for the views that would miss a label which this batch may have given a vertex. */
  void followLabels() {
    long version = frontier.newest.otherLabelsInUse().version();
    if (version != labelsVersion) {
      labelsVersion = version;
      earliestStart = frontier.revision();
      views
          .all()
          .filter(view -> !view.runner.isRightFor(frontier.newest))
          .forEach(touches::startOver);
    }
  }

  /** An open cut may hold a part's rows, whose handles are those of the graph before. */
  void reopenCuts() {
    views
        .all()
        .filter(SharedView::isPart)
        .flatMap(part -> part.groups.stream())
        .distinct()
        .toList()
        .forEach(cutter::reopen);
  }

  /** Has the views that have a better plan evaluated from nothing, with that. */
  void replan() {
    earliestStart = frontier.revision();
    views
        .all()
        .filter(view -> view.runner.isOutdated() && view.state() == ViewState.FOLLOWING)
        .toList()
        .forEach(view -> {
          backlog.putBehind(view, frontier.revision());
          backlog.loseTrack(view);
        });
  }

  /** Advances views and cuts groups until nothing more can be done in this turn. */
  void work() {
    workInTurn = 0;
    if (isBulk(backlog.hot())) {
      dispatchAll(offloaderFor(backlog.size()));
      review();
      cutter.wakeLanes();
    }
    backlog.releaseHot();
    Offloader offloader = offloaderFor(backlog.size());
    do {
      dispatchAll(offloader);
      if (backlog.heavy() > 0) {
        workForHeavy();
      }
    } while (admit() || review() || !backlog.isEmpty());
    toSlowLane.flush();
    reconciler.flush();
  }

  /** Where a batch of so many views goes. The coordinator takes no share of a large one. */
  private Offloader offloaderFor(int viewCount) {
    if ((long) viewCount * WORK_TO_START > pacing.batchWork()) {
      workInTurn = Math.max(workInTurn, pacing.batchWork());
    }
    return isBulk(viewCount) ? toBulk : toWorkers;
  }

  private boolean isBulk(int viewCount) {
    return (long) viewCount * WORK_TO_START > BULK_BATCHES * pacing.batchWork();
  }

  private void dispatchAll(Offloader offloader) {
    offloader.startBatch(backlog.size());
    backlog.readAhead();
    for (SharedView view; (view = backlog.next()) != null; ) {
      dispatch(view, offloader);
    }
    offloader.flush();
  }

  /**
   * Cuts the groups that wait. Where they are many, as after a hot commit, it takes views back
   * meanwhile: the first pushes then leave at once, and most groups are looked at only once.
   */
  private boolean review() {
    boolean any = cutter.hasGroupsToReview();
    while (cutter.reviewSome()) {
      takeBack();
    }
    return any;
  }

  private void workForHeavy() {
    toBulk.startBatch(HEAVY_RANK * backlog.heavy());
    for (SharedView view; (view = backlog.nextHeavy()) != null; ) {
      dispatch(view, toBulk);
    }
    toBulk.flush();
  }

  /** As {@link Publisher#takeSurge}. */
  boolean takeSurge() {
    return publisher.takeSurge();
  }

  /** Takes back the views that other threads have advanced. */
  void takeBack() {
    returns.take(taker);
  }

  private void takeBack(Advance advance) {
    if (!advance.shared.dropped && !reconciler.reconcile(advance)) {
      return;
    }
    advance.shared.away = false;
    backlog.inboxes.takeBack(advance);
    context.counters.viewsAway.decrementAndGet();
    if (advance.shared.dropped) {
      discard(advance.shared);
    } else {
      publisher.settle(advance, true);
    }
  }

  /** Frees what a dropped view holds, as soon as no other thread has it. */
  void discard(SharedView view) {
    backlog.inboxes.clear(view);
    if (view.fallback != null) {
      view.fallback.remove(view);
    }
    if (!view.away) {
      context.slowLane.execute(view.runner::close);
    }
  }

  private void await(SharedView view) {
    view.awaited = true;
    backlog.putBehind(view, frontier.revision());
  }

  private void dispatch(SharedView view, Offloader offloader) {
    if (view.dropped || view.away || view.isCurrent() || view.state() == ViewState.IN_LINE) {
      return;
    }
    if (!view.isUsed()) {
      if (view.state() != ViewState.FOLLOWING
          || (view.inbox != null && view.inbox.size() > MOST_UNUSED_CHANGES)) {
        fail.accept(view, Refusals.overloaded("nobody uses this view"));
      }
      return;
    }
    if (view.state() == ViewState.UNEVALUATED) {
      joinLine(view);
      return;
    }
    Advance advance = prepare(view);
    if (advance == null) {
      return;
    }
    long users = (long) view.groups.size() + view.dependents().size();
    long budget = pacing.viewWork() + users * WORK_TO_TELL;
    boolean isDearToAwait = users * WORK_TO_AWAIT >= WORK_TO_START + view.lastWork;
    long batches = (isDearToAwait ? SHARED_BATCHES : 1) + (users - 1) / 64;
    boolean busy = workInTurn >= batches * pacing.batchWork();
    if (advance.from == null) {
      sendAway(advance, toSlowLane);
    } else if (busy || view.lastWork > budget || advance.touchCount() > budget) {
      sendAway(advance, offloader);
    } else {
      runHere(advance, budget, offloader);
    }
  }

  private void joinLine(SharedView view) {
    publisher.leaveFastPath(view);
    // A part that is evaluated from nothing may take long. It calls this view when it is done.
    if (view.parts.stream().allMatch(part -> part.version != null)
        && (view.fallback == null || !view.fallback.holdsBack(view))) {
      view.moveTo(ViewState.IN_LINE);
      line.add(view);
    }
  }

  /** Gives the next views in line their turn, if the slow lane has room. */
  private boolean admit() {
    if (line.isEmpty()
        || toSlowLane.chunksOut() > CHUNKS_A_THREAD * context.host.slowLaneThreads()) {
      return false;
    }
    for (int i = 0; i < pacing.chunkViews() && !line.isEmpty(); i++) {
      SharedView view = line.remove();
      if (view.dropped) {
        continue;
      }
      boolean isNew = view.version == null && (view.unwhole == 0 || view.hasLostParts);
      if (isNew && context.memory.isFullFor(view.client)) {
        fail.accept(view, Refusals.outOfMemory());
      } else {
        view.moveTo(ViewState.ADMITTED);
        view.admittedAt =
            view.setbacks > 0
                ? frontier.revision()
                : cutter.oldestFixed(view, Math.max(earliestStart, view.advancedTo));
        backlog.putBehind(view, frontier.revision());
      }
    }
    return true;
  }

  /** The view's next advance, or null if it must wait for a part or has lost track. */
  private @Nullable Advance prepare(SharedView view) {
    Group group = cutter.oldestAwaiting(view);
    if (view.dropped) {
      return null;
    }
    long target = group == null ? frontier.revision() : group.openRevision();
    Map<ViewKey, Result> parts = view.parts.isEmpty() ? Map.of() : partsAt(view, group);
    if (parts == null) {
      return null;
    }
    try {
      Snapshot to = frontier.pinBetween(target, target);
      Snapshot from =
          view.state() == ViewState.FOLLOWING
              ? frontier.pinBetween(view.advancedTo, Math.min(view.knownThrough, target))
              : null;
      Inbox touches = backlog.inboxes.takeUpTo(view, target);
      if (view.state() == ViewState.ADMITTED) {
        view.moveTo(ViewState.FOLLOWING);
        cutter.fix(view, target);
      }
      view.partsMoved = !view.areNewest(parts);
      return new Advance(view, from, to, from == null ? null : touches, parts);
    } catch (AbreastException compacted) {
      publisher.setBack(view);
      return null;
    }
  }

  /** The results of a view's parts in the group's open cut, or else at the node's revision. */
  private static @Nullable Map<ViewKey, Result> partsAt(SharedView view, @Nullable Group group) {
    Map<ViewKey, Result> results = HashMap.newHashMap(view.parts.size());
    for (SharedView part : view.parts) {
      Version version = group != null ? group.held(part) : part.isCurrent() ? part.version : null;
      if (version == null) {
        return null;
      }
      results.put(part.key, version.result);
    }
    return results;
  }

  private void runHere(Advance advance, long budget, Offloader offloader) {
    if (advance.to.revision() < frontier.revision()) {
      advance.recordNewWatches();
    }
    boolean done = advance.run(budget);
    workInTurn += advance.work + WORK_TO_START;
    if (!done) {
      sendAway(advance, offloader);
    } else if (reconciler.reconcile(advance)) {
      publisher.settle(advance, false);
    } else {
      markAway(advance);
    }
  }

  private void sendAway(Advance advance, Offloader offloader) {
    markAway(advance);
    offloader.add(advance);
  }

  private void markAway(Advance advance) {
    SharedView view = advance.shared;
    view.away = true;
    backlog.inboxes.lend(advance);
    context.counters.viewsAway.incrementAndGet();
    publisher.leaveFastPath(view);
  }
}
