package dev.abreast.live;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.view.Result;
import dev.abreast.view.View;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One view on its way to one revision. It can stop when a budget is spent, and go on later on
 * another thread.
 *
 * <p>If the view's time threshold has passed, it takes two steps: the clock, and then the data.
 * That tells a change by time alone, which a group hears of only once a second, from one by a
 * write.
 */
final class Advance {
  private enum Step {
    NEW,
    CLOCK,
    DATA,
    ENDED
  }

  final SharedView shared;
  final Snapshot to;
  final List<Result> parts;

  /** Where the view's state holds, or null if it must be evaluated from nothing. */
  final @Nullable Snapshot from;

  private final Runner runner;
  private final @Nullable Touches touches;
  private final List<Result> partsBefore;
  private final @Nullable Version before;
  private final boolean clockDue;
  private Step step = Step.NEW;
  private @Nullable Result afterClock;

  /** The outcome: a version, a failure, or neither if the view was dropped meanwhile. */
  @Nullable Version version;

  @Nullable Failure failure;
  long thresholdMillis;
  long work;
  long memoryBytes;

  /** Changes after {@link #to} that a new watch came too late for. See {@link MissedChanges}. */
  @Nullable Touches missed;

  /** Whether those changes had left history, or were too many to keep. */
  boolean lostTrack;

  Advance(
      SharedView shared,
      @Nullable Snapshot from,
      Snapshot to,
      @Nullable Touches touches,
      List<Result> parts) {
    this.shared = shared;
    this.from = from;
    this.to = to;
    this.touches = touches;
    this.parts = parts;
    runner = shared.runner;
    partsBefore = shared.partResults;
    before = shared.version;
    clockDue = shared.thresholdMillis <= to.timeMillis();
  }

  int touchCount() {
    return touches == null ? 0 : touches.size();
  }

  /** Must be called before any watch is made while revisions after the target are routed. */
  void recordNewWatches() {
    if (runner.newWatches == null) {
      runner.newWatches = new LongArrayList();
    }
  }

  /** Ends the recording, and gives its keys and masks in turn. */
  @Nullable LongArrayList takeNewWatches() {
    LongArrayList recorded = runner.newWatches;
    runner.newWatches = null;
    return recorded;
  }

  /** Works for about {@code budget} units, and says whether the advance has ended. */
  boolean run(long budget) {
    if (shared.dropped) {
      return true;
    }
    try {
      View view = runner.view(to);
      long workBefore = view.work();
      if (step == Step.NEW) {
        begin(view);
      }
      while (step != Step.ENDED && view.proceed(budget)) {
        endStep(view);
      }
      work += view.work() - workBefore;
      memoryBytes = runner.account(view);
      return step == Step.ENDED;
    } catch (RuntimeException e) {
      failure = Refusals.of(e);
      return true;
    }
  }

  /** Makes the JSON that consoles will most likely need, to spare their socket threads. */
  void encodeAhead() {
    if (version != null && failure == null) {
      try {
        var _ = version.jsonFrom(before);
      } catch (AbreastException tooLarge) {
        failure = tooLarge.failure();
      }
    }
  }

  private void begin(View view) {
    if (from != null && clockDue) {
      view.begin(from, from, to.timeMillis(), partsBefore);
      step = Step.CLOCK;
    } else {
      beginData(view);
    }
  }

  private void beginData(View view) {
    if (touches != null) {
      touches.tell(view);
    }
    view.begin(from, to, to.timeMillis(), parts);
    step = Step.DATA;
  }

  @SuppressWarnings("ReferenceEquality") // A view keeps its result object while the rows stay.
  private void endStep(View view) {
    Result result = view.result();
    if (step == Step.CLOCK) {
      afterClock = result;
      beginData(view);
    } else {
      version = before == null ? new Version(result) : before.next(result, result == afterClock);
      thresholdMillis = view.nextThresholdMillis();
      step = Step.ENDED;
    }
  }
}
