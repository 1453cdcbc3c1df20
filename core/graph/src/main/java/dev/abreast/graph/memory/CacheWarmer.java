package dev.abreast.graph.memory;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Pulls many places in memory into the cache together. Java has no prefetch instruction, but in a
 * loop that does nothing except load, the misses overlap.
 */
public final class CacheWarmer {
  private static final int LINE_BYTES = 64;

  /** The processor streams the rest of a longer value by itself. */
  private static final int MAX_BYTES = 8 * LINE_BYTES;

  private long[] lines = new long[0];
  private int count;

  @SuppressWarnings("UnusedVariable") // Storing the sum keeps the compiler from skipping the loads.
  private long loaded;

  /** Notes bytes for the next {@link #load}, as far as they are in one page. */
  public void add(long address, int length) {
    long pageEnd = (address | (Memory.PAGE_BYTES - 1)) + 1;
    long end = Math.min(address + Math.min(length, MAX_BYTES), pageEnd);
    if (count + MAX_BYTES / LINE_BYTES >= lines.length) {
      lines = LongArrays.grow(lines, count + MAX_BYTES / LINE_BYTES + 1);
    }
    for (long line = address & -LINE_BYTES; line < end; line += LINE_BYTES) {
      lines[count++] = line;
    }
  }

  public void load(Memory memory) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memory.getLong(lines[i]);
    }
    loaded = sum;
    count = 0;
  }
}
