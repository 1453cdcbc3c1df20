package dev.abreast.live.upkeep;

import dev.abreast.live.context.Context;
import dev.abreast.live.route.Frontier;
import dev.abreast.live.terms.FairShare;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Decides which views are <b>polled</b>: evaluated from nothing for each cut, with no watches. Only
 * a view whose groups are all periodic can be. Every few polls it follows the graph again, to find
 * out whether that has become cheaper. Coordinator only.
 */
final class Polling {
  /** About how many polls there are in a row. Views differ, so that they don't keep in step. */
  private static final int POLLS = 8;

  /** A view follows the graph again at its first cut after this long. */
  private static final int POLLING_MILLIS = 5000;

  /** About the span over which a view's sifting is compared with what its groups earn. */
  private static final int SIFTING_MILLIS = 1000;

  private static final int SIFTS_A_CHANGE = 32;

  /** A poll must stay well within a member's limit of work. */
  private static final int SAFETY_FACTOR = 4;

  private final Context context;
  private final FairShare options;
  private final Frontier frontier;
  private final Views views;
  private final Backlog backlog;
  private final Deferrals deferrals;
  private final Pacer pacer;
  private final Runnable askForTurn;
  private List<SharedView> toUnwatch = new ArrayList<>();
  private final Queue<SharedView> unwatched = new ConcurrentLinkedQueue<>();

  Polling(
      Context context,
      Frontier frontier,
      Views views,
      Backlog backlog,
      Deferrals deferrals,
      Pacer pacer,
      Runnable askForTurn) {
    this.context = context;
    this.frontier = frontier;
    this.views = views;
    this.backlog = backlog;
    this.deferrals = deferrals;
    this.pacer = pacer;
    this.askForTurn = askForTurn;
    options = context.options.fairShare();
  }

  /** Polls a parked view once it has collected more changes than an evaluation is worth. */
  void afterChange(SharedView view) {
    int changes = view.inbox == null ? 0 : view.inbox.size();
    if (changes > options.fewChanges()
        && (long) Backlog.WORK_A_CHANGE * changes > view.workToPoll()
        && mayPoll(view)) {
      begin(view);
    }
  }

  /** Bills views for their sieves, which may cost much though they never let a change through. */
  void billSifting() {
    for (int[] sample; (sample = context.counters.sifting.poll()) != null; ) {
      for (int i = 0; i < sample.length; i += 2) {
        SharedView view = views.byId(sample[i]);
        if (view != null && view.version != null) {
          pacer.bill(view, sample[i + 1]);
          if (pacer.isLimited()) {
            afterSifting(view, sample[i + 1]);
          }
        }
      }
    }
  }

  /**
   * Every group waits for routing, and no period makes that cheaper. So a view whose sieves alone
   * cost more than its groups earn is polled even if polls are dear, since those can wait.
   */
  private void afterSifting(SharedView view, int work) {
    long millis = Math.max(SIFTING_MILLIS / 4, frontier.turnMillis - view.siftedSinceMillis);
    double earnings = pacer.earningsIn(Math.min(millis, SIFTING_MILLIS)) * view.groups.size();
    view.siftedWork += work;
    if (view.siftedWork > Math.max(earnings, (double) SIFTS_A_CHANGE * options.fewChanges())
        && !view.away
        && mayPoll(view)) {
      deferrals.deliver(view);
      backlog.putBehind(view, frontier.revision());
      begin(view);
    } else if (millis > SIFTING_MILLIS) {
      view.siftedWork /= 2;
      view.siftedSinceMillis = frontier.turnMillis - SIFTING_MILLIS / 2;
    }
  }

  /**
   * For a view that routing has no more time for. If all such views started over at once, each
   * would watch again from its first step, and routing would be as slow as before.
   */
  void afterFlood(SharedView view) {
    pacer.putInDebt(view);
    if (mayPoll(view)) {
      begin(view);
    }
  }

  private boolean mayPoll(SharedView view) {
    return view.state() == ViewState.FOLLOWING
        && view.isOnDemand()
        && SAFETY_FACTOR * view.workToPoll() < context.options.memberWork();
  }

  private void begin(SharedView view) {
    view.savesRouting = true;
    view.siftedWork = 0;
    view.pollsUntilMillis = frontier.turnMillis + POLLING_MILLIS;
    view.pollsLeft = 1 + POLLS / 2 + (int) ((view.id + view.advances) % POLLS);
    backlog.loseTrack(view);
    backlog.unpark(view);
  }

  /**
   * Says whether an evaluation from nothing at a revision is a poll, and counts it. A polled view
   * is never current, so one in a graph that stands still must follow it again.
   */
  boolean takePoll(SharedView view, long revision) {
    boolean isPoll =
        view.pollsLeft > 0
            && view.isOnDemand()
            && revision > view.advancedTo
            && frontier.turnMillis < view.pollsUntilMillis;
    view.pollsLeft = isPoll ? view.pollsLeft - 1 : 0;
    view.savesRouting |= view.isOnDemand();
    context.counters.polls.add(isPoll ? 1 : 0);
    return isPoll;
  }

  /**
   * Has a worker end the watches of a view that no cut needs yet, if it has lost track and they
   * serve nothing. Says whether the view has gone away for that.
   */
  boolean unwatch(SharedView view) {
    boolean goes = view.state() == ViewState.UNEVALUATED && view.runner.makesWatches();
    if (goes) {
      view.away = true;
      toUnwatch.add(view);
      if (toUnwatch.size() == context.options.pacing().chunkViews()) {
        flush();
      }
    }
    return goes;
  }

  /** Ends a turn. */
  void flush() {
    if (!toUnwatch.isEmpty()) {
      List<SharedView> some = toUnwatch;
      toUnwatch = new ArrayList<>();
      context
          .host
          .workers()
          .execute(() -> {
            some.forEach(view -> view.runner.setMakesWatches(false));
            unwatched.addAll(some);
            askForTurn.run();
          });
    }
  }

  /** Takes back the views whose watches have ended. */
  void takeBack(Consumer<SharedView> taker) {
    for (SharedView view; (view = unwatched.poll()) != null; ) {
      view.away = false;
      taker.accept(view);
    }
  }
}
