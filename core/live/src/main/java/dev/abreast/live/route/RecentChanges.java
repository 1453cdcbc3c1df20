package dev.abreast.live.route;

import dev.abreast.graph.KeyVisitor;
import dev.abreast.live.LiveOptions;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The changes that were routed last, by key. It settles the race between a new watch and routing.
 * Coordinator only.
 *
 * <p>A view that reads revision T on another thread may watch a key after a later change to that
 * key was routed. So when the view comes back, each new watch is looked up here for changes after
 * T. Whatever is routed after that finds the watch in the index. A change may arrive both ways,
 * which is harmless.
 *
 * <p>It is a ring in which each entry links to the last one before it whose key has the same hash,
 * so a look-up costs the same however long the view was away.
 */
final class RecentChanges {
  private static final int STRIDE = 5;
  private static final int MASK = 1;
  private static final int DETAIL = 2;
  private static final int REVISION = 3;
  private static final int LINK = 4;
  private static final int ENTRIES_A_BUCKET = 16;

  private final int capacity;
  private final long[] ring;

  /** For each hash, the number of its newest entry. Entries are numbered from 1. */
  private final long[] buckets;

  private long newest;

  /** The ring holds every change after this revision. */
  private long completeAfter;

  RecentChanges(LiveOptions options) {
    long affordable = options.memoryBytes() / 64 / (STRIDE * Long.BYTES);
    long wanted = 4L * options.pacing().inboxChanges();
    capacity = (int) Long.highestOneBit(Math.max(ENTRIES_A_BUCKET, Math.min(affordable, wanted)));
    ring = new long[capacity * STRIDE];
    buckets = new long[capacity / ENTRIES_A_BUCKET];
  }

  /** Adds a change. Revisions must not go backwards, and keys must be well mixed. */
  void add(long key, long mask, long detail, long revision) {
    int at = offsetOf(++newest);
    int bucket = bucketOf(key);
    completeAfter = Math.max(completeAfter, ring[at + REVISION]);
    ring[at] = key;
    ring[at + MASK] = mask;
    ring[at + DETAIL] = detail;
    ring[at + REVISION] = revision;
    ring[at + LINK] = buckets[bucket];
    buckets[bucket] = newest;
  }

  /** Brings the bucket of a key into the processor's cache. The result means nothing. */
  long readAhead(long key) {
    return buckets[bucketOf(key)];
  }

  boolean reachBackTo(long revision) {
    return completeAfter <= revision;
  }

  /**
   * Reports the changes after a revision that some watches wait on.
   *
   * @param watches a key and a mask in turn
   */
  void match(LongArrayList watches, long after, KeyVisitor visitor) {
    long overwritten = Math.max(0, newest - capacity);
    for (int i = 0; i < watches.size(); i += 2) {
      long key = watches.getLong(i);
      long entry = buckets[bucketOf(key)];
      while (entry > overwritten && ring[offsetOf(entry) + REVISION] > after) {
        int at = offsetOf(entry);
        if (ring[at] == key && (ring[at + MASK] & watches.getLong(i + 1)) != 0) {
          visitor.touched(key, ring[at + MASK], ring[at + DETAIL], ring[at + REVISION]);
        }
        entry = ring[at + LINK];
      }
    }
  }

  private int offsetOf(long entry) {
    return (int) (entry & (capacity - 1)) * STRIDE;
  }

  private int bucketOf(long key) {
    return (int) (key >>> 20) & (buckets.length - 1);
  }
}
