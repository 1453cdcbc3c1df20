package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.walk.Walk;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Handles of vertices as bits, in pages of which only those with any exist. */
final class VertexSet {
  private static final int PAGE_BITS = Scale.of(4096, 8);

  private @Nullable BitSet[] pages = {};
  private int size;
  private long bytes;

  void add(int vertex) {
    int number = vertex / PAGE_BITS;
    if (number >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * number + 1);
    }
    BitSet page = pages[number];
    if (page == null) {
      page = new BitSet(PAGE_BITS);
      pages[number] = page;
      bytes += PAGE_BITS / Byte.SIZE;
    }
    size += page.get(vertex % PAGE_BITS) ? 0 : 1;
    page.set(vertex % PAGE_BITS);
  }

  /** Returns whether it was there. */
  boolean remove(int vertex) {
    BitSet page = vertex / PAGE_BITS < pages.length ? pages[vertex / PAGE_BITS] : null;
    if (page == null || !page.get(vertex % PAGE_BITS)) {
      return false;
    }
    page.clear(vertex % PAGE_BITS);
    size--;
    return true;
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Takes them out one by one, and fetches them dozens at a time. Others may take some meanwhile.
   */
  Walk.Listed listed(Snapshot graph) {
    return new Walk.Listed() {
      private final int[] ahead = new int[Long.SIZE];
      private int count;
      private int taken;
      private int next = next(0);

      @Override
      public boolean advance(Walk walk) {
        while (size > 0) {
          if (taken == count) {
            for (taken = 0, count = 0; next >= 0 && count < ahead.length; next = next(next + 1)) {
              ahead[count++] = next;
            }
            graph.prefetch(count, i -> ahead[i]);
          }
          walk.vertex = ahead[taken++];
          if (remove(walk.vertex)) {
            return true;
          }
        }
        return false;
      }
    };
  }

  /** The least that is no less than a handle, or -1. */
  private int next(int least) {
    for (int number = least / PAGE_BITS; number < pages.length; number++) {
      BitSet page = pages[number];
      int bit = page == null ? -1 : page.nextSetBit(Math.max(0, least - number * PAGE_BITS));
      if (bit >= 0) {
        return number * PAGE_BITS + bit;
      }
    }
    return -1;
  }
}
