package dev.abreast.graph.decide;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The number of the last commit that may have written each {@linkplain Footprint key}. */
final class RecentWrites {
  /** Keys are forgotten about this many at a time, so that the tables stay in the cache. */
  private static final int KEYS_IN_TABLE = Scale.of(16_000, 50);

  /** Past this, they are forgotten even if a snapshot still needs them. */
  private static final int MOST_KEYS_IN_TABLE = Scale.of(250_000, 400);

  private Long2LongOpenHashMap newer = newTable();
  private Long2LongOpenHashMap older = newTable();

  /** The commits below each of these numbers are in that table, or in an older one. */
  private long newerEnd;

  private long olderEnd;

  /** Any commit below this number may have written anything. */
  private long unknownEnd;

  private static Long2LongOpenHashMap newTable() {
    var table = new Long2LongOpenHashMap();
    table.defaultReturnValue(-1);
    return table;
  }

  /** {@code oldestNeeded} is about the lowest number that will still be asked for. */
  void add(long number, LongArrayList keys, long oldestNeeded) {
    if (newer.size() >= (olderEnd <= oldestNeeded ? KEYS_IN_TABLE : MOST_KEYS_IN_TABLE)) {
      forgetBelow(olderEnd);
      Long2LongOpenHashMap emptied = older;
      emptied.clear();
      emptied.trim(2 * KEYS_IN_TABLE);
      older = newer;
      olderEnd = newerEnd;
      newer = emptied;
    }
    for (int i = 0; i < keys.size(); i++) {
      newer.put(keys.getLong(i), number);
    }
    newerEnd = number + 1;
  }

  void forgetBelow(long number) {
    unknownEnd = Math.max(unknownEnd, number);
  }

  /** Whether a commit with this number, or a higher one, may have written any of the keys. */
  boolean touch(LongArrayList keys, long from) {
    return from < unknownEnd
        || (from < newerEnd && touch(newer, keys, from))
        || (from < olderEnd && touch(older, keys, from));
  }

  private static boolean touch(Long2LongOpenHashMap table, LongArrayList keys, long from) {
    for (int i = 0; i < keys.size(); i++) {
      if (table.get(keys.getLong(i)) >= from) {
        return true;
      }
    }
    return false;
  }
}
