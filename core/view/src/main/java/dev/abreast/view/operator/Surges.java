package dev.abreast.view.operator;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that views have taken in the slices that are now running. A node counts a view only
 * between slices, so without this every thread could fill a view's whole limit at once. Any thread
 * may call it.
 */
public final class Surges {
  /** Less growth than this in one slice is not reported. */
  static final long LEAST_BYTES = 4 << 20;

  private final long limitBytes;
  private final AtomicLong total = new AtomicLong();

  /** The limit should be one view's, so that a view which grows alone is never stopped here. */
  public Surges(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Counts growth, or refuses it and counts nothing. */
  void add(long bytes) {
    if (total.addAndGet(bytes) > limitBytes) {
      release(bytes);
      throw new AbreastException(
          ErrorCode.OVERLOADED,
          "too many large queries are growing at once; try later, or another node");
    }
  }

  void release(long bytes) {
    total.addAndGet(-bytes);
  }
}
