package dev.abreast.view.operator;

import dev.abreast.view.watch.Watches;

/**
 * What one view keeps for a {@link ResidentStep}. Its methods are those of a {@link StatefulStep}.
 */
public abstract class Resident {
  public abstract void begin(Run run);

  public abstract Task newTask(Run run);

  public long nextThresholdMillis() {
    return Long.MAX_VALUE;
  }

  public void release(Watches watches) {}
}
