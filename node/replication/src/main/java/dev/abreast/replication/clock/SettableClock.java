package dev.abreast.replication.clock;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.function.LongSupplier;

/**
 * A clock for users' own tests, in Unix milliseconds. It stands still until it is set, and its
 * jumps are meant, so a leader takes them at once. Any thread may use it.
 */
public final class SettableClock implements LongSupplier {
  private volatile long millis;

  public SettableClock(long millis) {
    this.millis = millis;
  }

  @Override
  public long getAsLong() {
    return millis;
  }

  /** Throws {@code bad_request} for an earlier time, which no revision could take. */
  public synchronized void set(long later) {
    if (later < millis) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST,
          "the clock is at %d, and can't go back to %d; start a sandbox with an earlier --time"
              .formatted(millis, later));
    }
    millis = later;
  }
}
