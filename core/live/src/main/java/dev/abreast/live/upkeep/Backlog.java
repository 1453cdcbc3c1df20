package dev.abreast.live.upkeep;

import dev.abreast.live.route.Frontier;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.view.watch.ReadAhead;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The views that are behind and wait for the scheduler, with their changes. Coordinator only. */
final class Backlog {
  /** A view that more groups than this share is nobody's own. */
  private static final int FEW_GROUPS = 4;

  final Inboxes inboxes;

  /** Parts go first, so that a dependent view never finds its part merely waiting for its turn. */
  private final ArrayDeque<SharedView> queuedParts = new ArrayDeque<>();

  private final ArrayDeque<SharedView> queuedViews = new ArrayDeque<>();

  /**
   * Those that one revision woke beyond its first few, which the others of their batch don't wait
   * for.
   */
  private final ArrayDeque<SharedView> queuedHot = new ArrayDeque<>();

  /** Those of heavy clients come last, and get only what is left of the turn. */
  private final ArrayDeque<SharedView> queuedHeavy = new ArrayDeque<>();

  private final Frontier frontier;
  private final long fewTouches;
  private long touchingRevision;
  private long touches;

  Backlog(LiveOptions options, Frontier frontier) {
    this.frontier = frontier;
    inboxes = new Inboxes(options);
    fewTouches = options.pacing().batchWork() / Scheduler.WORK_TO_START / 4;
  }

  /** Whether a view's work counts against the client that first asked for it. */
  static boolean isClientsOwn(SharedView view) {
    return view.groups.size() <= FEW_GROUPS;
  }

  boolean isEmpty() {
    return queuedParts.isEmpty()
        && queuedViews.isEmpty()
        && queuedHot.isEmpty()
        && queuedHeavy.isEmpty();
  }

  /** Puts a view behind for a change. Those of one revision must come together. */
  void touch(SharedView view, long revision) {
    touches = revision == touchingRevision ? touches + 1 : 1;
    touchingRevision = revision;
    putBehind(view, revision - 1, touches > fewTouches ? queuedHot : queuedViews);
  }

  void putBehind(SharedView view, long knownThrough) {
    putBehind(view, knownThrough, queuedViews);
  }

  private void putBehind(SharedView view, long knownThrough, ArrayDeque<SharedView> usual) {
    view.fallBehind(knownThrough);
    if (!view.queued && !view.away) {
      view.queued = true;
      (view.isPart() ? queuedParts : isHeavy(view) ? queuedHeavy : usual).add(view);
    }
  }

  /** Has a hot commit's views wait like any others. */
  void releaseHot() {
    for (SharedView view; (view = queuedHot.poll()) != null; ) {
      queuedViews.add(view);
    }
  }

  int hot() {
    return queuedHot.size();
  }

  void loseTrack(SharedView view) {
    inboxes.clear(view);
    if (view.state().keepsChanges()) {
      view.moveTo(ViewState.UNEVALUATED);
    }
  }

  void partMoved(SharedView part, SharedView dependent) {
    putBehind(dependent, part.knownThrough);
    dependent.partsMoved = true;
  }

  /** How many views wait, apart from parts, those of a hot commit and those of heavy clients. */
  int size() {
    return queuedViews.size();
  }

  int heavy() {
    return queuedHeavy.size();
  }

  @Nullable SharedView next() {
    return take(queuedParts.isEmpty() ? queuedViews : queuedParts);
  }

  /** The next view of a heavy client, unless a part has come to wait. */
  @Nullable SharedView nextHeavy() {
    return queuedParts.isEmpty() ? take(queuedHeavy) : null;
  }

  /** Brings what a dispatch uses into the processor's cache. */
  void readAhead() {
    long read = 0;
    for (SharedView view : queuedViews) {
      read += view.groups.size() + (view.runner.newWatches == null ? 0L : 1L);
    }
    for (SharedView view : queuedViews) {
      read += view.groups.isEmpty() || view.groups.getFirst().hasOpenCut() ? 0 : 1;
    }
    ReadAhead.keep(read);
  }

  private static @Nullable SharedView take(ArrayDeque<SharedView> queue) {
    SharedView view = queue.poll();
    if (view != null) {
      view.queued = false;
    }
    return view;
  }

  private boolean isHeavy(SharedView view) {
    return isClientsOwn(view) && view.client.isHeavy(frontier.turnMillis);
  }
}
