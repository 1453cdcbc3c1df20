package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.walk.Walk;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/** Handles of vertices, as a word of bits for each run of 64 that has any. */
final class VertexSet {
  private static final int WORD_BYTES = 32;

  private final Int2LongOpenHashMap words = new Int2LongOpenHashMap();
  private int size;

  void add(int vertex) {
    if (!has(vertex)) {
      words.addTo(vertex / Long.SIZE, 1L << vertex);
      size++;
    }
  }

  boolean has(int vertex) {
    return (words.get(vertex / Long.SIZE) & (1L << vertex)) != 0;
  }

  int size() {
    return size;
  }

  long bytes() {
    return (long) WORD_BYTES * words.size();
  }

  /** Lists them in rising order, and fetches them dozens at a time. */
  Walk.Listed listed(Snapshot graph) {
    int[] runs = words.keySet().toIntArray();
    Arrays.sort(runs);
    return new Walk.Listed() {
      private final int[] batch = new int[2 * Long.SIZE];
      private int count;
      private int taken;
      private int run;

      @Override
      public boolean advance(Walk walk) {
        if (taken == count) {
          for (taken = 0, count = 0; run < runs.length && count < Long.SIZE; run++) {
            for (long bits = words.get(runs[run]); bits != 0; bits &= bits - 1) {
              batch[count++] = runs[run] * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
          }
          if (count == 0) {
            return false;
          }
          graph.prefetch(count, i -> batch[i]);
        }
        walk.vertex = batch[taken++];
        return true;
      }
    };
  }
}
