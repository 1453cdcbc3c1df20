package dev.abreast.live.route;

import dev.abreast.model.BrokenInvariant;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;

/**
 * Which views wait on which keys. Any thread may call it.
 *
 * <p>A watch is a key, a mask of the aspects that matter, and a view's id. Watches are counted: one
 * made twice must be removed twice. The index is split into many small tables, each with its own
 * lock, so that growing one takes microseconds however many millions of watches there are.
 */
public final class WatchIndex {
  private static final int SHARD_BITS = 10;
  private static final int RUN = 32;

  private final Shard[] shards = new Shard[1 << SHARD_BITS];

  public WatchIndex() {
    Arrays.setAll(shards, _ -> new Shard());
  }

  /** Adds a watch. The view's id is positive, and the mask is not 0. */
  public void add(long key, long mask, int view) {
    Shard shard = shardOf(key);
    long stamp = shard.writeLock();
    try {
      shard.add(key, mask, view);
    } finally {
      shard.unlockWrite(stamp);
    }
  }

  /** Adds the watches of a list of keys and masks in turn, from a position on. */
  public void addAll(LongArrayList watches, int from, int view) {
    for (int start = from; start < watches.size(); start += 2 * RUN) {
      int end = Math.min(start + 2 * RUN, watches.size());
      long read = 0;
      for (int i = start; i < end; i += 2) {
        read += readAhead(watches.getLong(i));
      }
      // Using what was read keeps the compiler from skipping it. No sum of ids is this.
      BrokenInvariant.check(read != Long.MIN_VALUE, "the watch index holds an impossible id");
      for (int i = start; i < end; i += 2) {
        add(watches.getLong(i), watches.getLong(i + 1), view);
      }
    }
  }

  public void remove(long key, long mask, int view) {
    Shard shard = shardOf(key);
    long stamp = shard.writeLock();
    try {
      shard.remove(key, mask, view);
    } finally {
      shard.unlockWrite(stamp);
    }
  }

  /** Appends the view of every watch on {@code key} whose mask meets {@code mask}. */
  void collect(long key, long mask, IntArrayList views) {
    Shard shard = shardOf(key);
    long stamp = shard.writeLock();
    try {
      shard.collect(key, mask, views);
    } finally {
      shard.unlockWrite(stamp);
    }
  }

  /**
   * Brings the slot of a key into the processor's cache, with no lock. The result means nothing.
   */
  long readAhead(long key) {
    long[] table = shardOf(key).table;
    return table[((int) hash(key) & (table.length / Shard.STRIDE - 1)) * Shard.STRIDE + 2];
  }

  private Shard shardOf(long key) {
    return shards[(int) (hash(key) >>> (Long.SIZE - SHARD_BITS))];
  }

  private static long hash(long key) {
    return HashCommon.murmurHash3(key);
  }

  /**
   * Linear probing over (key, mask, watchers) triples, placed by key alone, so that one run of
   * slots holds all masks of a key. {@code watchers} is a view's id, or the complement of an index
   * into {@link #crowds}, or 0 in a free slot.
   *
   * <p>It is its own lock. A monitor that was once contended is looked up in a table ever after.
   */
  @SuppressWarnings("serial") // It is never serialized.
  private static final class Shard extends StampedLock {
    private static final int STRIDE = 3;
    private static final int MIN_SLOTS = 8;
    private static final int[] NO_CROWD = {};

    private long[] table = new long[MIN_SLOTS * STRIDE];
    private int lastSlot = MIN_SLOTS - 1;
    private int used;
    private int[][] crowds = {};
    private int crowdCount;
    private final IntArrayList freeCrowds = new IntArrayList();

    void add(long key, long mask, int view) {
      int at = find(key, mask) * STRIDE;
      int watchers = (int) table[at + 2];
      if (watchers < 0) {
        crowds[~watchers] = Crowd.add(crowds[~watchers], view);
      } else if (watchers > 0) {
        table[at + 2] = ~store(Crowd.of(watchers, view));
      } else {
        table[at] = key;
        table[at + 1] = mask;
        table[at + 2] = view;
        if (++used * 4 > lastSlot * 3) {
          resize((lastSlot + 1) * 2);
        }
      }
    }

    void remove(long key, long mask, int view) {
      int slot = find(key, mask);
      int watchers = (int) table[slot * STRIDE + 2];
      if (watchers >= 0) {
        Crowd.checkWatched(watchers == view);
        free(slot);
        return;
      }
      int[] crowd = Crowd.remove(crowds[~watchers], view);
      if (Crowd.size(crowd) > 0) {
        crowds[~watchers] = crowd;
      } else {
        crowds[~watchers] = NO_CROWD;
        freeCrowds.add(~watchers);
        free(slot);
      }
    }

    void collect(long key, long mask, IntArrayList views) {
      for (int slot = home(key); table[slot * STRIDE + 2] != 0; slot = (slot + 1) & lastSlot) {
        int at = slot * STRIDE;
        if (table[at] == key && (table[at + 1] & mask) != 0) {
          int watchers = (int) table[at + 2];
          if (watchers > 0) {
            views.add(watchers);
          } else {
            Crowd.collect(crowds[~watchers], views);
          }
        }
      }
    }

    private int home(long key) {
      return (int) hash(key) & lastSlot;
    }

    /** The slot that holds this pair, or the free one where it belongs. */
    private int find(long key, long mask) {
      int slot = home(key);
      while (table[slot * STRIDE + 2] != 0
          && (table[slot * STRIDE] != key || table[slot * STRIDE + 1] != mask)) {
        slot = (slot + 1) & lastSlot;
      }
      return slot;
    }

    /** Empties a slot, and moves back the entries that probed past it. */
    private void free(int slot) {
      int hole = slot;
      for (int next = (hole + 1) & lastSlot;
          table[next * STRIDE + 2] != 0;
          next = (next + 1) & lastSlot) {
        if (((next - home(table[next * STRIDE])) & lastSlot) >= ((next - hole) & lastSlot)) {
          System.arraycopy(table, next * STRIDE, table, hole * STRIDE, STRIDE);
          hole = next;
        }
      }
      table[hole * STRIDE + 2] = 0;
      if (--used * 8 < lastSlot && lastSlot >= MIN_SLOTS) {
        resize((lastSlot + 1) / 2);
      }
    }

    private void resize(int slots) {
      long[] old = table;
      table = new long[slots * STRIDE];
      lastSlot = slots - 1;
      for (int at = 0; at < old.length; at += STRIDE) {
        if (old[at + 2] != 0) {
          System.arraycopy(old, at, table, find(old[at], old[at + 1]) * STRIDE, STRIDE);
        }
      }
    }

    private int store(int[] crowd) {
      int index = freeCrowds.isEmpty() ? crowdCount++ : freeCrowds.popInt();
      if (index == crowds.length) {
        crowds = Arrays.copyOf(crowds, Math.max(4, index * 2));
      }
      crowds[index] = crowd;
      return index;
    }
  }
}
