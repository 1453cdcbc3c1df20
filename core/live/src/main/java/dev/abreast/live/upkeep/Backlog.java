package dev.abreast.live.upkeep;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.Context;
import dev.abreast.live.LiveOptions;
import dev.abreast.live.Refusals;
import dev.abreast.live.cut.Cutter;
import dev.abreast.live.cut.Group;
import dev.abreast.live.cut.Version;
import dev.abreast.live.route.Dispatcher;
import dev.abreast.live.route.Frontier;
import dev.abreast.live.route.Inboxes;
import dev.abreast.live.route.Reconciler;
import dev.abreast.live.route.Touches;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.view.Result;
import dev.abreast.view.ViewKey;
import dev.abreast.view.watch.ReadAhead;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
