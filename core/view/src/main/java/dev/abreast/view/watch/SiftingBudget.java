package dev.abreast.view.watch;

import dev.abreast.graph.memory.Scale;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what dear sieves, such as those with a regular expression, may cost one batch, since every
 * group waits for it. Past that they let its changes through, and their own views do the work. Any
 * thread may call it.
 */
final class SiftingBudget {
  /** A sieve that takes more than this for one event is dear. */
  private static final long FREE_WORK = 64;

  private static final long MOST_WORK = Scale.of(1 << 22, 1 << 6);

  private final AtomicLong spent = new AtomicLong();

  boolean allows(Sieve sieve) {
    return !sieve.isDear || !isSpent();
  }

  boolean isSpent() {
    return spent.get() >= MOST_WORK;
  }

  /** Counts the work of one verdict. */
  void charge(Sieve sieve, long work) {
    boolean isDear = work > FREE_WORK;
    if (isDear) {
      spent.addAndGet(work);
    }
    // Threads share a sieve, so a needless store would cost each of them a cache miss.
    if (sieve.isDear != isDear) {
      sieve.isDear = isDear;
    }
  }
}
