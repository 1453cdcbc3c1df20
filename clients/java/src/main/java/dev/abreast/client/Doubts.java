package dev.abreast.client;

import dev.abreast.model.RetryKey;
import java.util.HashMap;
import java.util.Map;

/**
 * The doubts about commits that bring their own retry key, since a later call may repeat one. Owned
 * by the client's thread.
 */
final class Doubts {
  private static final int MOST_REMEMBERED = 100_000;

  private final Map<RetryKey, Doubt> byKey = new HashMap<>();
  private boolean hasForgotten;

  Doubt join(RetryKey key) {
    Doubt doubt = byKey.computeIfAbsent(unordered(key), absent -> new Doubt(hasForgotten));
    doubt.calls++;
    return doubt;
  }

  /** {@code isSettled} says that the caller is told the log's verdict. */
  void leave(RetryKey key, Doubt doubt, boolean isSettled) {
    boolean isLast = --doubt.calls == 0;
    if (isSettled || (isLast && !doubt.mayApply())) {
      byKey.remove(unordered(key), doubt);
    } else if (isLast && byKey.size() > MOST_REMEMBERED) {
      hasForgotten |= byKey.remove(unordered(key), doubt);
    }
  }

  private static RetryKey unordered(RetryKey key) {
    return new RetryKey(key.writer(), key.seq());
  }
}
