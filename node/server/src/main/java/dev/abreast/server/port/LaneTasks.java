package dev.abreast.server.port;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a lane's tasks in order on its socket thread, a slice at a time. Netty reads no socket while
 * it has tasks, so commits and their answers would otherwise wait for every push of a hot commit.
 * Any thread may call it.
 */
final class LaneTasks implements Executor {
  private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final SocketThread thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sliceAsked = new AtomicBoolean();

  LaneTasks(SocketThread thread) {
    this.thread = thread;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    askForSlice();
  }

  private void askForSlice() {
    if (!sliceAsked.getAndSet(true)) {
      thread.execute(nextSlice());
    }
  }

  private Runnable nextSlice() {
    long askedNanos = System.nanoTime();
    return () -> runSlice(askedNanos);
  }

  /**
   * Lasts as long as it has waited, so that a flood of commits leaves pushes half of the thread.
   */
  private void runSlice(long askedNanos) {
    long startNanos = System.nanoTime();
    long endNanos = startNanos + Math.max(SLICE_NANOS, startNanos - askedNanos);
    for (Runnable task; (task = tasks.poll()) != null; ) {
      task.run();
      if (!tasks.isEmpty() && System.nanoTime() - endNanos > 0) {
        thread.afterReading(nextSlice());
        return;
      }
    }
    sliceAsked.set(false);
    if (!tasks.isEmpty()) {
      askForSlice();
    }
  }
}
