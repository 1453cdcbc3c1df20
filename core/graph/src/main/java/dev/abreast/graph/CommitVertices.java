package dev.abreast.graph;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.KeyedHash;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The vertices of one encoded commit, each listed once. It keeps only their bytes, and hashes them
 * with a key, so a client can't choose ones that collide.
 */
final class CommitVertices {
  /** Up to this many are compared one by one, which is quicker than hashing. */
  private static final int FEW = 16;

  private static final long[] NO_SLOTS = {};

  /** The entries. Write a candidate at the end, and then call {@link #place}. */
  final Bytes bytes = new Bytes();

  /** Where each entry starts, and then where the last ends. */
  private int[] starts = new int[FEW + 2];

  /** An open hash table, of a hash above a place plus one, once there are more than a few. */
  private long[] slots = NO_SLOTS;

  private int count;

  int count() {
    return count;
  }

  void clear() {
    bytes.clear();
    slots = NO_SLOTS;
    count = 0;
  }

  /** The place of the candidate, which is dropped again if it was already listed. */
  int place() {
    if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[count + 1] = bytes.length;
    int place = count <= FEW ? firstEqualTo(count) : hashed();
    if (place == count) {
      count++;
    } else {
      bytes.length = starts[count];
    }
    return place;
  }

  private int firstEqualTo(int candidate) {
    int place = 0;
    while (place < candidate && !areEqual(place, candidate)) {
      place++;
    }
    return place;
  }

  private int hashed() {
    if (2 * count >= slots.length) {
      grow();
    }
    long entry = entryOf(count);
    int mask = slots.length - 1;
    int slot = (int) (entry >>> 32) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int place = (int) slots[slot] - 1;
      if ((slots[slot] ^ entry) >>> 32 == 0 && areEqual(place, count)) {
        return place;
      }
    }
    slots[slot] = entry;
    return count;
  }

  private void grow() {
    long[] entries =
        slots.length > 0 ? slots : IntStream.range(0, count).mapToLong(this::entryOf).toArray();
    slots = new long[4 * Integer.highestOneBit(count)];
    int mask = slots.length - 1;
    for (long entry : entries) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  private long entryOf(int place) {
    return (long) KeyedHash.of(bytes.data, starts[place], starts[place + 1]) << 32 | (place + 1);
  }

  private boolean areEqual(int one, int other) {
    return Arrays.equals(
        bytes.data, starts[one], starts[one + 1], bytes.data, starts[other], starts[other + 1]);
  }
}
