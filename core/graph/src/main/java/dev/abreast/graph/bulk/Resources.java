package dev.abreast.graph.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * What a {@link BulkLoad} works with.
 *
 * @param tasks into about how many tasks each stage is divided
 * @param runBytes how much heap a task may fill with the records of one sort. It has up to two
 * @param spills makes an empty one
 */
public record Resources(
    Executor threads, int tasks, int runBytes, Supplier<Spill> spills, Listener listener) {
  /** Hears how far a load has come, from any thread. */
  public interface Listener {
    /** A stage of this many tasks begins. The result is run as each of them ends. */
    Runnable onStage(String name, int tasks);
  }

  /** Runs the tasks of a stage. It returns or throws only when none is running. */
  void run(String stage, int count, IntConsumer task) {
    Runnable onEnd = listener.onStage(stage, count);
    var hasFailed = new AtomicBoolean();
    List<CompletableFuture<?>> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int number = i;
      Runnable unlessFailed =
          () -> {
            try {
              if (!hasFailed.get()) {
                task.accept(number);
                onEnd.run();
              }
            } catch (RuntimeException | Error e) {
              hasFailed.set(true);
              throw e;
            }
          };
      all.add(CompletableFuture.runAsync(unlessFailed, threads));
    }
    try {
      CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
