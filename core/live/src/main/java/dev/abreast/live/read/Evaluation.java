package dev.abreast.live.read;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.budget.Account;
import dev.abreast.live.budget.SlowLane;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Panel;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.view.Planner;
import dev.abreast.view.Result;
import dev.abreast.view.View;
import dev.abreast.view.terms.PlanningWork;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Evaluates every member of a roster once, at one revision, in slices on the slow lane. */
public final class Evaluation {
  /** Past this many long jobs on the slow lane, a read that turns out long is refused. */
  private static final int MOST_LONG_JOBS = 1024;

  private final Context context;
  private final Account client;
  private final Roster roster;
  private final Snapshot snapshot;
  private final LongPredicate mayGoOn;
  private final Call call;
  private final Consumer<@Nullable Result[]> done;
  private final @Nullable Result[] results;
  private @Nullable Planner uncapped;
  private int slot;
  private @Nullable View view;
  private long chargedBytes;
  private long resultBytes;

  /**
   * Makes an evaluation.
   *
   * @param mayGoOn hears of the work of each slice. An unfinished member is given up if it says no,
   *     and its result is null
   */
  public Evaluation(
      Context context,
      Account client,
      Roster roster,
      Snapshot snapshot,
      LongPredicate mayGoOn,
      Call call,
      Consumer<@Nullable Result[]> done) {
    this.context = context;
    this.client = client;
    this.roster = roster;
    this.snapshot = snapshot;
    this.mayGoOn = mayGoOn;
    this.call = call;
    this.done = done;
    results = new Result[roster.size()];
  }

  /** Has a planner with a higher limit on rows evaluate the members, with all the work allowed. */
  Evaluation by(Planner planner) {
    uncapped = planner;
    return this;
  }

  /** Does the first slice on this thread, which must be the slow lane's. */
  public void start() {
    if (slice()) {
      return;
    }
    if (context.slowLane.longJobs() >= MOST_LONG_JOBS) {
      call.fail(Refusals.overloaded("this node is running too many long queries"));
    }
    context.slowLane.evaluate(client, this::slice);
  }

  private boolean slice() {
    call.step(this::proceed);
    boolean ended = call.hasEnded() || slot == results.length;
    if (ended) {
      context.memory.release(client, chargedBytes);
      call.step(() -> done.accept(results));
    }
    return ended;
  }

  private void proceed() {
    long budget = context.options.pacing().sliceWork();
    // A member may have to be planned again, which counts no units of work.
    long endMillis = context.nowMillis() + SlowLane.SLICE_MILLIS;
    try {
      while (slot < results.length && budget > 0) {
        budget -= proceedWithMember(budget);
        budget = context.nowMillis() > endMillis ? 0 : budget;
      }
    } catch (RuntimeException e) {
      Failure failure = Refusals.of(e);
      if (failure.code() == ErrorCode.TOO_EXPENSIVE) {
        Refusals.logTooExpensive(roster.panel(slot).member(), failure);
      }
      throw new AbreastException(Refusals.inMember(roster.panel(slot).name(), failure));
    }
  }

  /** Returns what it spent of the budget. */
  private long proceedWithMember(long budget) {
    View running = view;
    if (running == null) {
      running = PlanningWork.unless(call::hasEnded, () -> open(roster.panel(slot)));
      running.begin(null, snapshot, snapshot.timeMillis(), Map.of());
      view = running;
    }
    long workBefore = running.work();
    boolean ended = running.proceed(budget);
    chargedBytes =
        context.memory.charge(
            client, chargedBytes, resultBytes + running.memoryBytes() + running.plan().bytes());
    if (ended) {
      keep(running);
    }
    if (!mayGoOn.test(running.work() - workBefore) || ended) {
      results[slot++] = ended ? running.result() : null;
      view = null;
    }
    return ended ? running.work() - workBefore : budget;
  }

  private View open(Panel panel) {
    if (uncapped == null) {
      return context.planner.read(panel.key(), snapshot);
    }
    View opened = uncapped.read(uncapped.key(panel.member()), snapshot);
    opened.allowAnyGrowth();
    return opened;
  }

  /** Counts the memory of a finished member's rows, which stay until the last member is done. */
  private void keep(View finished) {
    resultBytes += finished.result().bytes();
    long limit = Math.max(context.options.memoryBytes() / 2, context.options.memberMemoryBytes());
    if (resultBytes > limit) {
      throw new AbreastException(
          ErrorCode.TOO_EXPENSIVE,
          "the results up to this member need more than %d MiB; read fewer members at once"
              .formatted(limit >> 20));
    }
  }
}
