package dev.abreast.live.read;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.Failure;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request whose steps pass from thread to thread. It ends once, and no step runs after that. */
public final class Call {
  private final AtomicBoolean ended = new AtomicBoolean();
  private final Consumer<Failure> refuse;
  private final Runnable onEnd;
  private final Queue<AtomicReference<@Nullable Runnable>> waitingSteps =
      new ConcurrentLinkedQueue<>();

  /**
   * Whether a member whose definition is missing or unfit is planned as one that shows this error.
   * If not, the call fails. Set it before the first step.
   */
  public boolean takesMemberErrors;

  /**
   * Makes a call.
   *
   * @param refuse answers it with a failure, on any thread
   * @param onEnd runs when it ends in any way
   */
  public Call(Consumer<Failure> refuse, Runnable onEnd) {
    this.refuse = refuse;
    this.onEnd = onEnd;
  }

  /** Runs the next step, and fails the call with whatever that throws. */
  public void step(Runnable step) {
    try {
      if (!hasEnded()) {
        step.run();
      }
    } catch (RuntimeException e) {
      fail(Refusals.of(e));
    }
  }

  /**
   * A step to put in a queue, which runs once. The call's end gives back the request's room at
   * once, so the queue must not keep the request alive after that.
   */
  Runnable later(Runnable step) {
    var waiting = new AtomicReference<@Nullable Runnable>(step);
    waitingSteps.add(waiting);
    if (hasEnded()) {
      waiting.set(null);
    }
    return () -> {
      Runnable due = waiting.getAndSet(null);
      if (due != null) {
        step(due);
      }
    };
  }

  void fail(Failure failure) {
    if (end()) {
      refuse.accept(failure);
    }
  }

  /** Ends the call with no answer, and says whether this was what ended it. */
  public boolean end() {
    boolean first = ended.compareAndSet(false, true);
    if (first) {
      for (AtomicReference<@Nullable Runnable> waiting : waitingSteps) {
        waiting.set(null);
      }
      onEnd.run();
    }
    return first;
  }

  public boolean hasEnded() {
    return ended.get();
  }
}
