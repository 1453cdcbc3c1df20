package dev.abreast.live.upkeep;

import dev.abreast.live.LiveOptions;
import dev.abreast.live.route.Frontier;
import dev.abreast.live.route.Inboxes;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The views that are behind and wait for the scheduler, with their changes. Coordinator only. */
final class Backlog {
  /** A view that more groups than this share is nobody's own. */
  private static final int FEW_GROUPS = 4;

  final Inboxes inboxes;

  /** Parts go first, so that a dependent view never finds its part merely waiting for its turn. */
  final ArrayDeque<SharedView> queuedParts = new ArrayDeque<>();

  final ArrayDeque<SharedView> queuedViews = new ArrayDeque<>();

  /** Those of heavy clients come last, and get only what is left of the turn. */
  final ArrayDeque<SharedView> queuedHeavy = new ArrayDeque<>();

  private final Frontier frontier;

  Backlog(LiveOptions options, Frontier frontier) {
    this.frontier = frontier;
    inboxes = new Inboxes(options);
  }

  /** Whether a view's work counts against the client that first asked for it. */
  static boolean isClientsOwn(SharedView view) {
    return view.groups.size() <= FEW_GROUPS;
  }

  boolean isEmpty() {
    return queuedParts.isEmpty() && queuedViews.isEmpty() && queuedHeavy.isEmpty();
  }

  void putBehind(SharedView view, long knownThrough) {
    view.fallBehind(knownThrough);
    if (!view.queued && !view.away) {
      view.queued = true;
      (view.isPart() ? queuedParts : isHeavy(view) ? queuedHeavy : queuedViews).add(view);
    }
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

  @Nullable SharedView nextQueued() {
    return queuedParts.isEmpty() ? queuedViews.poll() : queuedParts.poll();
  }

  private boolean isHeavy(SharedView view) {
    return isClientsOwn(view) && view.client.isHeavy(frontier.turnMillis);
  }
}
