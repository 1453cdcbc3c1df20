package dev.abreast.view.operator;

/**
 * The work of one step in one advance. It opens what the step keeps on the view's shelf, and has
 * the queues. None of that outlasts the advance, so an idle view has no object for a step.
 */
public abstract class Task {
  /** Whether there are rows to emit before those from upstream. The pipeline reads it. */
  public boolean busy;

  /** Whether there is something to emit once upstream is done. The pipeline reads it. */
  public boolean unflushed;

  /** Takes the row in the frame. */
  public abstract void accept(Run run, long weight);

  /** Does one slice of work, while {@link #busy}. */
  public void work(Run run) {}

  /** Does one slice of the flush, while {@link #unflushed}. */
  public void flush(Run run) {}

  /** The advance ends. */
  public void end(Run run) {}
}
