package dev.abreast.graph.decide;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The number of the last commit that may have written each {@linkplain Footprint key}. */
final class RecentWrites {
  /** Keys are forgotten about this many at a time, so that the tables stay in the cache. */
  private static final int KEYS_IN_TABLE = Scale.of(16_000, 50);

  /** Past this, they are forgotten even if a snapshot still needs them. */
  private static final int MOST_KEYS_IN_TABLE = Scale.of(250_000, 400);

  /** Most keys that are asked for are absent, which this many bits tell at little cost. */
  private static final int FILTER_BITS = Scale.of(1 << 18, 1 << 6);

  private static final class Table {
    final Long2LongOpenHashMap numbers = new Long2LongOpenHashMap();
    final long[] filter = new long[FILTER_BITS / Long.SIZE];

    /** The commits below this number are in it, or in an older one. */
    long end;

    void put(long key, long number) {
      filter[wordOf(key)] |= 1L << key;
      numbers.put(key, number);
    }

    boolean touches(LongArrayList keys, long from) {
      for (int i = 0; from < end && i < keys.size(); i++) {
        long key = keys.getLong(i);
        if ((filter[wordOf(key)] & (1L << key)) != 0 && numbers.getOrDefault(key, -1L) >= from) {
          return true;
        }
      }
      return false;
    }

    void clear() {
      Arrays.fill(filter, 0);
      numbers.clear();
      numbers.trim(2 * KEYS_IN_TABLE);
    }

    private static int wordOf(long key) {
      return (int) (key >>> Integer.SIZE) & (FILTER_BITS / Long.SIZE - 1);
    }
  }

  private Table newer = new Table();
  private Table older = new Table();

  /** Any commit below this number may have written anything. */
  private long unknownEnd;

  /** {@code oldestNeeded} is about the lowest number that will still be asked for. */
  void add(long number, LongArrayList keys, long oldestNeeded) {
    if (newer.numbers.size() >= (older.end <= oldestNeeded ? KEYS_IN_TABLE : MOST_KEYS_IN_TABLE)) {
      forgetBelow(older.end);
      Table emptied = older;
      emptied.clear();
      older = newer;
      newer = emptied;
    }
    for (int i = 0; i < keys.size(); i++) {
      newer.put(keys.getLong(i), number);
    }
    newer.end = number + 1;
  }

  void forgetBelow(long number) {
    unknownEnd = Math.max(unknownEnd, number);
  }

  /** Whether a commit with this number, or a higher one, may have written any of the keys. */
  boolean touch(LongArrayList keys, long from) {
    return from < unknownEnd || newer.touches(keys, from) || older.touches(keys, from);
  }
}
