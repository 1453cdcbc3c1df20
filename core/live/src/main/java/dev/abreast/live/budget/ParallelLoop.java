package dev.abreast.live.budget;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares a job of the coordinator's with whichever workers are free. The coordinator takes parts
 * too, and waits only for those that another thread has begun, so a busy pool costs it nothing.
 */
public final class ParallelLoop {
  private static final int MOST_SPINS = 2048;
  private static final long NAP_NANOS = 20_000;

  private final Executor workers;
  private final int size;

  private static final class Job implements Runnable {
    private final int parts;
    private final IntConsumer work;
    private final AtomicInteger taken = new AtomicInteger();
    private final AtomicInteger done = new AtomicInteger();
    private volatile @Nullable RuntimeException thrown;

    Job(int parts, IntConsumer work) {
      this.parts = parts;
      this.work = work;
    }

    @Override
    public void run() {
      for (int part; (part = taken.getAndIncrement()) < parts; done.incrementAndGet()) {
        try {
          work.accept(part);
        } catch (RuntimeException e) {
          thrown = e;
        }
      }
    }
  }

  /** Makes a loop for the caller and up to {@code size} workers. */
  public ParallelLoop(Executor workers, int size) {
    this.workers = workers;
    this.size = size;
  }

  /** Runs each part once, and throws what any threw. */
  public void run(int parts, IntConsumer work) {
    var job = new Job(parts, work);
    for (int helpers = Math.min(size, parts / 2 - 1); helpers > 0; helpers--) {
      workers.execute(job);
    }
    job.run();
    for (int spins = 1; job.done.get() < parts; spins++) {
      if (spins > MOST_SPINS) {
        LockSupport.parkNanos(NAP_NANOS);
      } else {
        Thread.onSpinWait();
      }
    }
    RuntimeException thrown = job.thrown;
    if (thrown != null) {
      throw thrown;
    }
  }
}
