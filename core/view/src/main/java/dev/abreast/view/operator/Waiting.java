package dev.abreast.view.operator;

import dev.abreast.view.eval.Frame;
import org.jspecify.annotations.Nullable;

/** A row in an operator's queue. Queues are short, so only long values in it count as memory. */
public class Waiting {
  public final @Nullable Object[] values;
  public final long weight;

  private final long bytes;

  /** Takes these slots of the frame's row. */
  public Waiting(Run run, int[] slots, long weight) {
    long work = run.work();
    this.values = run.capture(slots);
    this.weight = weight;
    this.bytes = (run.work() - work) * Frame.BYTES_PER_UNIT;
    run.hold(bytes);
  }

  public final void leave(Run run) {
    run.hold(-bytes);
  }
}
