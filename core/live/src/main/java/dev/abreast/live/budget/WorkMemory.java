package dev.abreast.live.budget;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.MemoryCharge;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The memory of messages while they are decoded or encoded. They may use what views and open
 * requests leave of the node's memory for queries, but never take any from those. Any thread may
 * call it.
 */
public final class WorkMemory {
  /** Smaller growth is not reported, which leaves most messages out of the shared total. */
  private static final long STEP_BYTES = 256 << 10;

  private final long limitBytes;
  private final LongSupplier heldBytes;
  private final AtomicLong totalBytes = new AtomicLong();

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

  public Charge newCharge() {
    return new Charge();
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
    private long bytes;
    private long chargedBytes;

    private Charge() {}

    @Override
    public void add(long more) {
      bytes += more;
      if (Math.abs(bytes - chargedBytes) < STEP_BYTES) {
        return;
      }
      long total = totalBytes.addAndGet(bytes - chargedBytes);
      chargedBytes = bytes;
      expect(0);
      if (more > 0 && total > roomBytes()) {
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
