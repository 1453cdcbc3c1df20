package dev.abreast.live.budget;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.MemoryCharge;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The memory of messages while they are decoded or encoded. They may use what views and open
 * requests leave of the node's memory for queries, but never take any from those. Any thread may
 * call it.
 */
public final class WorkMemory {
  /** Smaller growth is not reported, which leaves most messages out of the shared total. */
  public static final long STEP_BYTES = 256 << 10;

  /** A job that needs more than one part in this many of the limit runs beside no other such. */
  private static final int BULKY_SHARE = 64;

  private final long limitBytes;
  private final LongSupplier heldBytes;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Lock bulkyTurn = new ReentrantLock(true);

  /** {@code heldBytes} tells what views and open requests hold of the limit. */
  public WorkMemory(long limitBytes, LongSupplier heldBytes) {
    this.limitBytes = limitBytes;
    this.heldBytes = heldBytes;
  }

  public long bytes() {
    return totalBytes.get();
  }

  public long limitBytes() {
    return limitBytes;
  }

  /** Runs a job, and charges its memory until it returns. */
  public <T> T charged(Function<MemoryCharge, T> job) {
    Charge charge = newCharge();
    try {
      return job.apply(charge);
    } finally {
      charge.release();
    }
  }

  /**
   * The same for a job that must not be refused merely because many threads do such work at once. A
   * bulky one, or one that finds no room, waits for its turn and starts again. So it must have no
   * effect before its last use of the charge.
   *
   * @param expectedBytes a guess at its size, which spares a bulky job the first attempt
   */
  public <T> T inTurn(long expectedBytes, Function<MemoryCharge, T> job) {
    if (expectedBytes <= limitBytes / BULKY_SHARE) {
      Charge modest = new Charge(0, limitBytes / BULKY_SHARE);
      try {
        return job.apply(modest);
      } catch (AbreastException refused) {
        if (refused.code() != ErrorCode.OVERLOADED) {
          throw refused;
        }
      } finally {
        modest.release();
      }
    }
    // The largest result is a quarter of the limit, and its JSON is held twice.
    Charge alone = new Charge(limitBytes / 2, Long.MAX_VALUE);
    bulkyTurn.lock();
    try {
      return job.apply(alone);
    } finally {
      alone.release();
      bulkyTurn.unlock();
    }
  }

  public Charge newCharge() {
    return new Charge(0, Long.MAX_VALUE);
  }

  /** Views that fill the limit still leave some room, so that commits go on. */
  public long leastRoomBytes() {
    return limitBytes / 4;
  }

  private long roomBytes() {
    return Math.max(leastRoomBytes(), limitBytes - heldBytes.getAsLong());
  }

  /**
   * What one message holds. It throws {@code overloaded}, or {@code too_large} if it can't ever
   * fit.
   */
  public final class Charge implements MemoryCharge {
    /** So much it may have however little room there is. */
    private final long assuredBytes;

    private final long mostBytes;
    private long bytes;
    private long chargedBytes;

    private Charge(long assuredBytes, long mostBytes) {
      this.assuredBytes = assuredBytes;
      this.mostBytes = mostBytes;
    }

    @Override
    public void add(long more) {
      bytes += more;
      if (Math.abs(bytes - chargedBytes) < STEP_BYTES) {
        return;
      }
      long total = totalBytes.addAndGet(bytes - chargedBytes);
      chargedBytes = bytes;
      expect(0);
      if (more > 0 && bytes > assuredBytes && (bytes > mostBytes || total > roomBytes())) {
        throw new AbreastException(Refusals.outOfMemory());
      }
    }

    @Override
    public void expect(long more) {
      if (Math.max(bytes, chargedBytes) + more > limitBytes) {
        throw new AbreastException(
            ErrorCode.TOO_LARGE,
            "the message needs more than this node's %d MiB of memory for queries"
                .formatted(limitBytes >> 20));
      }
    }

    public long bytes() {
      return bytes;
    }

    public void release() {
      totalBytes.addAndGet(-chargedBytes);
    }
  }
}
