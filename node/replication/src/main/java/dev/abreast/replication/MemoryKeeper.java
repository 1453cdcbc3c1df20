package dev.abreast.replication;

import dev.abreast.graph.Graph;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Gets a graph's memory from the system ahead of need, and gives it back, off the writer's thread.
 */
final class MemoryKeeper {
  /** Leaves the writer's lock free for most of the time. */
  private static final long REST_AFTER_SLICE_NANOS = 1_000_000;

  private final Worker worker = new Worker("graph-memory");
  private final Executor helper = task -> worker.execute(task::run);
  private final AtomicBoolean isReclaiming = new AtomicBoolean();

  /** The graph's writer calls it. */
  void afterBlock(Graph graph) {
    graph.prepareMemory(helper);
    if (graph.hasMemoryToReclaim() && isReclaiming.compareAndSet(false, true)) {
      worker.execute(() -> reclaimSlice(graph));
    }
  }

  /** Ends its thread. */
  void close() {
    worker.close();
  }

  /** Each slice is a task of its own, so that preparing memory need not wait for them all. */
  private void reclaimSlice(Graph graph) {
    if (graph.reclaimMemory()) {
      LockSupport.parkNanos(REST_AFTER_SLICE_NANOS);
      worker.execute(() -> reclaimSlice(graph));
    } else {
      isReclaiming.set(false);
    }
  }
}
