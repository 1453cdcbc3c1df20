package dev.abreast.graph.bulk;

import dev.abreast.graph.memory.Scale;
import java.util.Arrays;

/** A reusable stable sort by two keys, which passes over the bits that all keys share. */
final class RadixSort {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
  private static final int MOST_BY_INSERTION = Scale.of(96, 2);

  private final int[] places = new int[1 << DIGIT_BITS];
  private int[] order = {};
  private int[] spareOrder = {};
  private long[] spareKeys = {};

  /** Sorts {@code keys} in place, and returns the index that each had, until the next call. */
  int[] sort(long[] keys, long[] subkeys, int count) {
    if (order.length < count) {
      order = new int[keys.length];
      spareOrder = new int[keys.length];
      spareKeys = new long[keys.length];
    }
    for (int i = 0; i < count; i++) {
      order[i] = i;
    }
    sortRange(keys, 0, count);
    for (int from = 0, to = 1; from < count; from = to++) {
      long key = keys[from];
      boolean isSorted = true;
      for (; to < count && keys[to] == key; to++) {
        isSorted &= subkeys[order[to - 1]] <= subkeys[order[to]];
      }
      if (!isSorted) {
        for (int i = from; i < to; i++) {
          keys[i] = subkeys[order[i]];
        }
        sortRange(keys, from, to);
        Arrays.fill(keys, from, to, key);
      }
    }
    return order;
  }

  private void sortRange(long[] keys, int from, int to) {
    if (to - from <= MOST_BY_INSERTION) {
      sortByInsertion(keys, from, to);
      return;
    }
    long varying = 0;
    for (int i = from; i < to; i++) {
      varying |= keys[i] ^ keys[from];
    }
    boolean isInSpare = false;
    for (; varying != 0; isInSpare = !isInSpare) {
      int shift = Long.numberOfTrailingZeros(varying);
      varying &= ~((long) DIGIT_MASK << shift);
      if (isInSpare) {
        distribute(spareKeys, spareOrder, keys, order, from, to, shift);
      } else {
        distribute(keys, order, spareKeys, spareOrder, from, to, shift);
      }
    }
    if (isInSpare) {
      System.arraycopy(spareKeys, from, keys, from, to - from);
      System.arraycopy(spareOrder, from, order, from, to - from);
    }
  }

  private void distribute(
      long[] keys, int[] indexes, long[] toKeys, int[] toIndexes, int from, int to, int shift) {
    Arrays.fill(places, 0);
    for (int i = from; i < to; i++) {
      places[(int) (keys[i] >>> shift) & DIGIT_MASK]++;
    }
    for (int digit = 0, next = from; digit < places.length; digit++) {
      int size = places[digit];
      places[digit] = next;
      next += size;
    }
    for (int i = from; i < to; i++) {
      int place = places[(int) (keys[i] >>> shift) & DIGIT_MASK]++;
      toKeys[place] = keys[i];
      toIndexes[place] = indexes[i];
    }
  }

  private void sortByInsertion(long[] keys, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int index = order[i];
      int place = i;
      for (; place > from && keys[place - 1] > key; place--) {
        keys[place] = keys[place - 1];
        order[place] = order[place - 1];
      }
      keys[place] = key;
      order[place] = index;
    }
  }
}
