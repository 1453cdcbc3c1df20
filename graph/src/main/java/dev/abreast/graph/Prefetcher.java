package dev.abreast.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Pulls the vertices that the next commits name into the cache. Finding a vertex is three misses in
 * a row: index, slot, record. Taken a stage at a time for many vertices, in loops that do nothing
 * else, those misses overlap.
 */
final class Prefetcher {
  /** About what the second-level cache holds. */
  private static final int MAX_VERTICES = 2048;

  private static final int CACHE_LINE_BYTES = 64;

  private final Store store;
  private final Bytes identity = new Bytes();
  private int[] items = new int[0];
  private long[] addresses = new long[0];

  @SuppressWarnings(
      "UnusedVariable") // Storing what was loaded keeps the compiler from skipping it.
  private long loaded;

  Prefetcher(Store store) {
    this.store = store;
  }

  void prefetch(EncodedCommit[] commits, int commitCount) {
    int count = collectHashes(commits, commitCount);
    HashIndex index = store.entities.index;
    prefetch(index, items, count);
    for (int i = 0; i < count; i++) {
      items[i] = index.find(items[i], _ -> true);
    }
    for (int i = 0; i < count; i++) {
      addresses[i] = store.entities.cells.addressOf(items[i]);
    }
    load(count, 0);
    load(count, CACHE_LINE_BYTES);
  }

  /** Pulls in the slots where searches for these hashes start. */
  void prefetch(HashIndex index, int[] hashes, int count) {
    addresses = LongArrays.grow(addresses, count, 0);
    for (int i = 0; i < count; i++) {
      addresses[i] = index.addressOf(hashes[i]);
    }
    load(count, 0);
  }

  private int collectHashes(EncodedCommit[] commits, int commitCount) {
    int count = 0;
    for (int i = 0; i < commitCount; i++) {
      EncodedCommit commit = commits[i];
      for (int place = 0; place < commit.vertexCount && count < MAX_VERTICES; place++) {
        Names.Entry label = commit.find(commit.label(place), store.labels);
        if (label != null) {
          items = IntArrays.grow(items, count + 1);
          items[count++] = (int) commit.identity(place, label, identity).hash();
        }
      }
    }
    return count;
  }

  /** Loads the word at {@code offset} from each address, staying inside its page. */
  private void load(int count, int offset) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long lastInPage = addresses[i] | (Memory.PAGE_BYTES - Long.BYTES);
      sum += store.memory.getLong(Math.min(addresses[i] + offset, lastInPage));
    }
    loaded = sum;
  }
}
