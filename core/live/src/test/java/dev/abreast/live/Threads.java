package dev.abreast.live;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;

/** Stands for a node's threads on one thread, and lets a seed choose whose task runs next. */
final class Threads {
  private static final int MOST_STEPS = 5_000_000;

  /** The queue of some threads. A test may hold it back. */
  static final class Pool implements Executor {
    private final List<Runnable> tasks = new ArrayList<>();
    private final int threads;
    boolean paused;

    /** Whether a task ends before its caller goes on, as it may on another core. */
    boolean isQuick;

    private Pool(int threads) {
      this.threads = threads;
    }

    @Override
    public void execute(Runnable task) {
      if (isQuick && !paused) {
        task.run();
      } else {
        tasks.add(task);
      }
    }
  }

  private final List<Pool> pools = new ArrayList<>();
  private final Random random;
  private long checksum;

  Threads(Random random) {
    this.random = random;
  }

  Pool pool(int threads) {
    pools.add(new Pool(threads));
    return pools.getLast();
  }

  List<Pool> pools() {
    return pools;
  }

  /** Runs one task, and says whether there was one. */
  boolean step() {
    List<Pool> ready = pools.stream().filter(p -> !p.paused && !p.tasks.isEmpty()).toList();
    if (ready.isEmpty()) {
      return false;
    }
    Pool pool = ready.get(random.nextInt(ready.size()));
    checksum = 31 * (31 * checksum + pools.indexOf(pool)) + pool.tasks.size();
    pool.tasks.remove(random.nextInt(Math.min(pool.threads, pool.tasks.size()))).run();
    return true;
  }

  /** Of the schedule so far: whose task ran at each step, and how many waited there. */
  long checksum() {
    return checksum;
  }

  void run(int steps) {
    for (int i = 0; i < steps; i++) {
      step();
    }
  }

  void runUntilIdle() {
    for (int steps = 0; step(); steps++) {
      if (steps == MOST_STEPS) {
        throw new AssertionError("the engine never comes to rest");
      }
    }
  }
}
