package dev.abreast.live.upkeep;

import dev.abreast.live.context.Context;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the slow lane free what dropped views hold. Small ones go together, since waking a thread
 * costs more than closing one. Coordinator only.
 */
final class Closing {
  private static final int MOST_VIEWS = 64;

  /** About what is freed in a millisecond. */
  private static final long MOST_BYTES = 256 << 10;

  private final Context context;
  private List<Runner> runners = new ArrayList<>();
  private long bytes;
  private boolean hasUnmeasured;

  Closing(Context context) {
    this.context = context;
  }

  /** Takes a view that no other thread has. */
  void add(SharedView view) {
    runners.add(view.runner);
    bytes += view.memoryBytes;
    hasUnmeasured |= view.version == null;
    if (runners.size() == MOST_VIEWS || bytes >= MOST_BYTES) {
      flush(true);
    }
  }

  /** Sends those that wait, if that is due, or if the node may need their memory. */
  void flush(boolean isDue) {
    if (!runners.isEmpty() && (isDue || hasUnmeasured || context.memory.isTight())) {
      List<Runner> some = runners;
      runners = new ArrayList<>();
      bytes = 0;
      hasUnmeasured = false;
      context.slowLane.execute(() -> some.forEach(Runner::close));
    }
  }
}
