package dev.abreast.live.read;

import dev.abreast.live.budget.SlowLane;
import dev.abreast.live.context.Context;
import dev.abreast.view.terms.PlanningWork;
import java.util.Iterator;
import java.util.function.Predicate;

/**
 * Takes a request through its members on the slow lane. Parsing and planning can't be paused, so it
 * goes by the clock: what outlasts one slice takes turns with the other long jobs.
 */
final class Slices<T> {
  private final Context context;
  private final Call call;
  private final Iterator<T> items;
  private final Predicate<T> step;
  private boolean hasStopped;

  /** It gives up once a step returns false. */
  Slices(Context context, Call call, Iterable<T> items, Predicate<T> step) {
    this.context = context;
    this.call = call;
    this.items = items.iterator();
    this.step = step;
  }

  /** Runs the step for each item, and then {@code next}. The first slice is done on this thread. */
  void start(Runnable next) {
    start(next, () -> {});
  }

  /** The same, but {@code release} runs after the last step, however that went. */
  void start(Runnable next, Runnable release) {
    if (!slice(next, release)) {
      context.slowLane.grind(() -> slice(next, release));
    }
  }

  private boolean slice(Runnable next, Runnable release) {
    call.step(this::proceed);
    if (!hasStopped && items.hasNext() && !call.hasEnded()) {
      return false;
    }
    release.run();
    if (!hasStopped) {
      call.step(next);
    }
    return true;
  }

  private void proceed() {
    long endMillis = context.nowMillis() + SlowLane.SLICE_MILLIS;
    for (boolean hasTime = true; hasTime && !hasStopped && items.hasNext(); ) {
      hasStopped = !PlanningWork.unless(call::hasEnded, () -> step.test(items.next()));
      hasTime = context.nowMillis() <= endMillis;
    }
  }
}
