package dev.abreast.view.operator;

import dev.abreast.view.watch.Watches;
import java.util.function.Function;

/** What one view keeps for one step between advances. What lasts only for one is a {@link Task}. */
public abstract class Operator {
  /** An advance begins, with the touches in {@code run}. Not called for the first. */
  public void begin(Run run) {}

  /** The operator's share of an advance. One that has nothing to do is never asked. */
  public abstract Task newTask(Run run);

  /** The first time at which the clock alone gives this operator work. */
  public long nextThresholdMillis() {
    return Long.MAX_VALUE;
  }

  /** Ends every watch. It may come at any point of an advance. */
  public void release(Watches watches) {}

  /** For a step that keeps nothing. All views can share it. */
  public static Operator keepingNothing(Function<Run, Task> tasks) {
    return new Operator() {
      @Override
      public Task newTask(Run run) {
        return tasks.apply(run);
      }
    };
  }
}
