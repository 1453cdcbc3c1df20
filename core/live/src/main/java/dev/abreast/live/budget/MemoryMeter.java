package dev.abreast.live.budget;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.view.pipeline.Footprint;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The estimated memory of all views and running reads. Past the limit the node starts nothing new.
 * A quarter past it, large views that still grow are stopped too, and an eighth later all are. A
 * client that holds much is stopped before the limit, so that it can't shut out the others.
 */
public final class MemoryMeter {
  /** Smaller changes are not reported, so that most advances leave the shared total alone. */
  private static final long STEP_BYTES = 1024;

  private static final int MODEST_SHARE = 64;

  private final long limitBytes;
  private final LongSupplier sharedBytes;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Map<Footprint, Integer> planUsers = new ConcurrentHashMap<>();

  /** {@code sharedBytes} tells the memory that views cause together, and that none is charged. */
  public MemoryMeter(long limitBytes, LongSupplier sharedBytes) {
    this.sharedBytes = sharedBytes;
    this.limitBytes = limitBytes;
  }

  public long bytes() {
    return totalBytes.get() + sharedBytes.getAsLong();
  }

  public boolean isFull() {
    return bytes() > limitBytes;
  }

  /** Whether views that nobody uses must go, which is well before anyone is refused. */
  public boolean isTight() {
    return bytes() > limitBytes / 8 * 5;
  }

  /** The last quarter is kept for the clients that hold little. Guards may go past it. */
  public boolean isFullFor(Account client) {
    return !client.isForGuards
        && bytes() > (client.bytes() > limitBytes / MODEST_SHARE ? limitBytes / 4 * 3 : limitBytes);
  }

  /** As {@link #charge(long, long)}, for a holder that is one client's. */
  public long charge(Account client, long chargedBytes, long bytes) {
    if (isGreedy(client) && bytes - chargedBytes >= STEP_BYTES) {
      throw new AbreastException(Refusals.outOfMemory());
    }
    long charged = charge(chargedBytes, bytes);
    if (charged != chargedBytes) {
      client.addBytes(charged - chargedBytes);
    }
    return charged;
  }

  /** Whether the client could soon be stopped for what it holds. */
  public boolean holdsMuch(Account client) {
    return client.bytes() > limitBytes / 8;
  }

  private boolean isGreedy(Account client) {
    return bytes() > limitBytes / 8 * 7 && client.bytes() > limitBytes / 4;
  }

  /**
   * Moves a holder's charge from a greedy client to another of its users, if that one then has
   * less.
   *
   * @return the one that is charged from now on
   */
  public Account relieve(Account client, Account other, long chargedBytes) {
    if (!isGreedy(client) || other.bytes() + chargedBytes >= client.bytes()) {
      return client;
    }
    client.addBytes(-chargedBytes);
    other.addBytes(chargedBytes);
    return other;
  }

  public void release(Account client, long chargedBytes) {
    client.addBytes(-chargedBytes);
    release(chargedBytes);
  }

  /**
   * Takes note of one holder's size.
   *
   * @param chargedBytes what the last call for this holder returned, or 0
   * @throws AbreastException {@code overloaded} if the holder must stop; its charge is unchanged
   */
  public long charge(long chargedBytes, long bytes) {
    long growth = bytes - chargedBytes;
    if (Math.abs(growth) < STEP_BYTES) {
      return chargedBytes;
    }
    long mostOverBytes = bytes > limitBytes / 1024 ? limitBytes / 4 : limitBytes / 8 * 3;
    if (growth > 0 && bytes() + growth - limitBytes > mostOverBytes) {
      throw new AbreastException(Refusals.outOfMemory());
    }
    totalBytes.addAndGet(growth);
    return bytes;
  }

  /** Counts a plan once, for as long as it has users. */
  public void addUser(Footprint plan) {
    if (planUsers.merge(plan, 1, Integer::sum) == 1) {
      totalBytes.addAndGet(plan.bytes());
    }
  }

  public void removeUser(Footprint plan) {
    if (planUsers.computeIfPresent(plan, (_, users) -> users == 1 ? null : users - 1) == null) {
      release(plan.bytes());
    }
  }

  public void release(long chargedBytes) {
    totalBytes.addAndGet(-chargedBytes);
  }
}
