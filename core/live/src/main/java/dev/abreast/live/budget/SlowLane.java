package dev.abreast.live.budget;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs work that may take long, without letting it crowd out work that doesn't.
 *
 * <p>A brief task goes straight to the pool. Long jobs take turns, a slice each, and at most one
 * for each thread is in the pool's queue. So however many runaway queries there are, a brief task
 * waits for about one slice.
 */
public final class SlowLane implements Executor {
  /** How long a slice may last, if it is of work that counts no units. */
  public static final long SLICE_MILLIS = 20;

  private final Executor pool;
  private final int threads;
  private final ArrayDeque<BooleanSupplier> longJobs = new ArrayDeque<>();
  private int turnsInPool;

  public SlowLane(Executor pool, int threads) {
    this.pool = pool;
    this.threads = threads;
  }

  @Override
  public void execute(Runnable briefTask) {
    pool.execute(briefTask);
  }

  /** Calls {@code slice}, on one thread at a time, until it returns true. */
  public synchronized void grind(BooleanSupplier slice) {
    longJobs.add(slice);
    fillPool();
  }

  /**
   * Calls {@code slice} until it returns true, and then runs {@code then}. Each slice is a brief
   * task, so the job gets about as many turns as all long jobs on a thread together. It is for the
   * one job that many others wait for.
   */
  public void alternate(BooleanSupplier slice, Runnable then) {
    pool.execute(() -> {
      if (slice.getAsBoolean()) {
        then.run();
      } else {
        alternate(slice, then);
      }
    });
  }

  public synchronized int longJobs() {
    return longJobs.size() + turnsInPool;
  }

  private synchronized void fillPool() {
    while (turnsInPool < threads && !longJobs.isEmpty()) {
      BooleanSupplier job = longJobs.remove();
      turnsInPool++;
      pool.execute(() -> endTurn(job, job.getAsBoolean()));
    }
  }

  private synchronized void endTurn(BooleanSupplier job, boolean finished) {
    turnsInPool--;
    if (!finished) {
      longJobs.add(job);
    }
    fillPool();
  }
}
