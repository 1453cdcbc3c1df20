package dev.abreast.graph.decide;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.model.RetryKey;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses commits in overload, and then for a while those that follow a refused one. The log would
 * only find them out of order, after their queries had taken the time that is short.
 */
final class Shedding {
  private static final long REMEMBERED_MILLIS = 2000;
  private static final int MOST_WRITERS = 10_000;

  /** For each writer, the lowest seq that was refused and has not come again. */
  private final Map<String, Long> gaps = new HashMap<>();

  private final CommitParts parts = new CommitParts();
  private long sinceMillis;

  boolean refuses(byte[] commit, boolean isOverloaded, long nowMillis) {
    if (!gaps.isEmpty() && nowMillis - sinceMillis > REMEMBERED_MILLIS) {
      gaps.clear();
    }
    if (gaps.isEmpty()) {
      sinceMillis = nowMillis;
    }
    // A large commit would be slow to open.
    RetryKey key =
        (isOverloaded || !gaps.isEmpty()) && !Content.isTooLong(commit)
            ? parts.open(commit).retryKey()
            : null;
    if (key == null || key.follows() == RetryKey.UNORDERED) {
      return isOverloaded;
    }
    if (isOverloaded) {
      if (gaps.size() < MOST_WRITERS) {
        gaps.merge(key.writer(), key.seq(), Math::min);
      }
      return true;
    }
    Long gap = gaps.get(key.writer());
    if (gap != null && key.follows() < gap) {
      gaps.remove(key.writer());
      return false;
    }
    return gap != null;
  }
}
