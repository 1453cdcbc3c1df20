package dev.abreast.transfer;

import dev.abreast.graph.bulk.Resources;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Tells the user every few seconds how far the current stage of a job has come, and of its end. */
record StageBars(Consumer<String> out) implements Resources.Listener {
  @Override
  public Runnable onStage(String name, int tasks) {
    DoubleConsumer bar = begin(name);
    var done = new AtomicInteger();
    return () -> bar.accept((double) done.incrementAndGet() / tasks);
  }

  /** The result takes the share that is done, from any thread. 1 ends the stage. */
  DoubleConsumer begin(String name) {
    return new DoubleConsumer() {
      private final long startNanos = System.nanoTime();
      private long reportedNanos = startNanos;
      private boolean hasEnded;

      @Override
      public synchronized void accept(double share) {
        long now = System.nanoTime();
        if (!hasEnded && (share == 1 || now - reportedNanos >= Progress.PERIOD_NANOS)) {
          hasEnded = share == 1;
          reportedNanos = now;
          out.accept(
              "%s%3d%%  %s, %.1f s"
                  .formatted(
                      Progress.bar(share), (int) (100 * share), name, (now - startNanos) / 1e9));
        }
      }
    };
  }
}
