package dev.abreast.view.eval;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The memory for the large values that threads build while they work on a row. One row may take a
 * view's whole limit, and there is a thread for each core. So they share that much, and those that
 * find it taken go on one at a time. Any thread may call it.
 */
public final class Scratch {
  private static final long PATIENCE_SECONDS = 30;

  private final long limitBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  /** Its holder never waits for room, so all who wait get their turn. */
  private final Lock overdraft = new ReentrantLock(true);

  public Scratch(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Claim newClaim() {
    return new Claim();
  }

  /** What one thread has taken. That thread must release it. */
  final class Claim {
    private long bytes;
    private boolean isOverdrawn;

    /** Waits, if need be, until the thread may use this much. */
    void raiseTo(long wanted) {
      long more = wanted - bytes;
      if (more <= 0 || isOverdrawn) {
        return;
      }
      if (totalBytes.addAndGet(more) <= limitBytes) {
        bytes = wanted;
      } else {
        totalBytes.addAndGet(-more);
        awaitOverdraft();
        isOverdrawn = true;
      }
    }

    void release() {
      totalBytes.addAndGet(-bytes);
      if (isOverdrawn) {
        overdraft.unlock();
      }
    }
  }

  private void awaitOverdraft() {
    try {
      if (overdraft.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        return;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new AbreastException(
        ErrorCode.OVERLOADED,
        "too many queries are building large values at once; try later, or another node");
  }
}
