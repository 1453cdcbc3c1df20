package dev.abreast.graph.apply;

import dev.abreast.graph.memory.Bytes;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Keeps in order the commits that entered the cluster by one lane of one process, their
 * <b>origin</b>, which numbers them. A commit that was given up on its way to the leader may still
 * arrive. It is refused if a later one has got here first.
 */
final class Origins {
  /** An origin is forgotten once this many others have been heard from since. */
  private static final int MAX_ORIGINS = 1 << 14;

  /** The highest number of each origin, starting with the one that has been silent longest. */
  private final Long2LongLinkedOpenHashMap highest = new Long2LongLinkedOpenHashMap();

  /** Reads what {@link #encode} wrote. */
  Origins(byte[] encoded) {
    for (Bytes in = new Bytes(0).wrap(encoded); in.hasMore(); ) {
      highest.put(in.readLong(), in.readLong());
    }
  }

  boolean isOvertaken(long origin, long number) {
    return number <= highest.get(origin);
  }

  /** Notes a commit, and returns whether it is its origin's newest so far. */
  boolean admit(long origin, long number) {
    if (isOvertaken(origin, number)) {
      return false;
    }
    highest.putAndMoveToLast(origin, number);
    if (highest.size() > MAX_ORIGINS) {
      highest.removeFirstLong();
    }
    return true;
  }

  byte[] encode() {
    Bytes out = new Bytes();
    highest.forEach((origin, number) -> out.writeLong(origin).writeLong(number));
    return out.toArray();
  }
}
