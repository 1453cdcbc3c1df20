package dev.abreast.view.operator;

import dev.abreast.view.Watches;

/** The state of one step in one view. An advance calls these methods in about this order. */
abstract class Operator {
  /** Whether there are rows to emit before those from upstream. The pipeline reads it. */
  boolean busy;

  /** Whether there is something to emit once upstream is done. The pipeline reads it. */
  boolean unflushed;

  /** An advance begins, with the touches in {@code run}. Not called for the first. */
  void begin(Run run) {}

  /** Takes the row in the frame. */
  abstract void accept(Run run, long weight);

  /** Does one slice of work, while {@link #busy}. */
  void work(Run run) {}

  /** Does one slice of the flush, while {@link #unflushed}. */
  void flush(Run run) {}

  /** The advance ends. */
  void end(Run run) {}

  /** The first time at which the clock alone gives this operator work. */
  long nextThresholdMillis() {
    return Long.MAX_VALUE;
  }

  /** Ends every watch. It may come at any point of an advance. */
  void release(Watches watches) {}
}
