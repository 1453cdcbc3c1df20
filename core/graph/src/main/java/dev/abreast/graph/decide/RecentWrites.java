package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The number of the last commit that may have written each {@linkplain Footprint key}. */
final class RecentWrites {
  /** Keys are forgotten about this many at a time, so that the tables stay in the cache. */
  private static final int KEYS_IN_TABLE = Scale.of(16_000, 50);

  /** Past this, they are forgotten even if a snapshot still needs them. */
  private static final int MOST_KEYS_IN_TABLE = Scale.of(250_000, 400);

  /** Most keys that are asked for are absent, which this many bits tell at little cost. */
  private static final int FILTER_BITS = Scale.of(1 << 18, 1 << 6);

  private static final long NONE = -1;

  private static final class Table {
    final Long2LongOpenHashMap numbers = new Long2LongOpenHashMap();
    final long[] filter = new long[FILTER_BITS / Long.SIZE];

    /** The commits below this number are in it, or in an older one. */
    long end;

    Table() {
      numbers.defaultReturnValue(NONE);
    }

    /** Returns the number that the key had. */
    long put(long key, long number) {
      filter[wordOf(key)] |= 1L << key;
      return numbers.put(key, number);
    }

    long get(long key) {
      return (filter[wordOf(key)] & (1L << key)) == 0 ? NONE : numbers.get(key);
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

  /**
   * Notes the next commit.
   *
   * @param premise that commit, if others may take it for granted
   * @param oldestNeeded about the lowest number that will still be asked for
   */
  void add(long number, LongArrayList keys, @Nullable Premise premise, long oldestNeeded) {
    if (newer.numbers.size() >= (older.end <= oldestNeeded ? KEYS_IN_TABLE : MOST_KEYS_IN_TABLE)) {
      forgetBelow(older.end);
      Table emptied = older;
      emptied.clear();
      older = newer;
      newer = emptied;
    }
    long[] earlier = premise == null ? null : new long[keys.size()];
    for (int i = 0; i < keys.size(); i++) {
      long last = newer.put(keys.getLong(i), number);
      if (earlier != null) {
        earlier[i] = last != NONE ? last : older.get(keys.getLong(i));
      }
    }
    if (premise != null) {
      premise.earlierWriters = requireNonNull(earlier);
    }
    newer.end = number + 1;
  }

  void forgetBelow(long number) {
    unknownEnd = Math.max(unknownEnd, number);
  }

  /**
   * Whether a commit with this number, or a higher one, may have written any of the keys in a
   * range.
   *
   * @param known commits that have been added, and don't count
   */
  boolean touch(LongArrayList keys, int start, int stop, long from, List<Premise> known) {
    if (from < unknownEnd) {
      return true;
    }
    for (int i = start; i < stop; i++) {
      long key = keys.getLong(i);
      long writer = newer.get(key);
      writer = writer == NONE && from < older.end ? older.get(key) : writer;
      for (int last = known.size() - 1; last >= 0 && writer >= from; last--) {
        Premise premise = known.get(last);
        if (premise.number == writer) {
          writer = premise.earlierWriters[premise.content.writes().indexOf(key)];
        }
      }
      if (writer >= from) {
        return true;
      }
    }
    return false;
  }
}
