package dev.abreast.graph.index;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Terms;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Entries that are gathered on the heap and sorted, so that an index takes them leaf by leaf. */
final class IndexRun {
  private static final int POSITION_BITS = 20;
  private static final int RUN_ENTRIES = Scale.of((1 << POSITION_BITS) - Terms.MOST, 7);

  /** What an entry takes besides its key, with the room that growing lists leave. */
  private static final int ENTRY_BYTES = 20;

  private static final int GATHERED = 4;

  /** The bytes of a key that fit in a long beside a position. */
  private static final int SORTED_BYTES = 5;

  private final IndexEntry entry = new IndexEntry();
  private final Bytes keys = new Bytes();
  private final IntArrayList starts = IntArrayList.of(0);
  private final IntArrayList vertices = new IntArrayList();

  /** Once the run is sorted: its positions, each under some bytes of its key. */
  private long @Nullable [] order;

  private int added;

  /**
   * For each entry about to be added: its vertex, where its key starts and ends, and a byte of
   * that.
   */
  private int[] gathered = {};

  void take(IndexEntry next) {
    starts.add(keys.write(next.key).length);
    vertices.add(next.vertex);
  }

  /** Whether it may take the entries of one more vertex, with so much of the heap. */
  boolean hasRoom(long heapBytes) {
    return vertices.size() < RUN_ENTRIES
        && 2L * keys.length + (long) ENTRY_BYTES * vertices.size() < heapBytes;
  }

  boolean isSorted() {
    return order != null;
  }

  /** Hands over some entries of a sorted run, and returns whether that has emptied it. */
  boolean drain(int most, Consumer<IndexEntry> taker) {
    long[] run = requireNonNull(order);
    int count = Math.min(run.length - added, most);
    gather(run, count);
    for (int i = 0; i < count; i++) {
      int vertex = gathered[GATHERED * i];
      entry.set(keys.data, gathered[GATHERED * i + 1], gathered[GATHERED * i + 2], vertex);
      taker.accept(entry);
    }
    added += count;
    if (added < run.length) {
      return false;
    }
    order = null;
    added = 0;
    keys.clear();
    starts.size(1);
    vertices.clear();
    return true;
  }

  /** Fetches the next entries of a run in loops so tight that their cache misses overlap. */
  private void gather(long[] run, int count) {
    gathered = IntArrays.grow(gathered, GATHERED * count);
    for (int i = 0; i < count; i++) {
      int at = position(run[added + i]);
      gathered[GATHERED * i] = vertices.getInt(at);
      gathered[GATHERED * i + 1] = starts.getInt(at);
      gathered[GATHERED * i + 2] = starts.getInt(at + 1);
    }
    for (int i = 0; i < count; i++) {
      gathered[GATHERED * i + 3] = keys.data[Math.max(0, gathered[GATHERED * i + 2] - 1)];
    }
  }

  void sort() {
    long[] sorted = new long[vertices.size()];
    Arrays.setAll(sorted, position -> position);
    sort(sorted, 0, sorted.length, 0);
    order = sorted;
  }

  /** Sorts entries whose keys agree before an offset. Positions ascend as vertices do. */
  private void sort(long[] run, int from, int to, int offset) {
    boolean hasMoreBytes = false;
    for (int i = from; i < to; i++) {
      int at = position(run[i]);
      int start = starts.getInt(at) + offset;
      int end = starts.getInt(at + 1);
      run[i] = (IndexEntry.number(keys.data, start, end, SORTED_BYTES) << POSITION_BITS) | at;
      hasMoreBytes |= start + SORTED_BYTES < end;
    }
    Arrays.sort(run, from, to);
    for (int start = from, end = from; hasMoreBytes && start < to; start = end) {
      while (end < to && run[end] >> POSITION_BITS == run[start] >> POSITION_BITS) {
        end++;
      }
      if (end - start > 1) {
        sort(run, start, end, offset + SORTED_BYTES);
      }
    }
  }

  private static int position(long sorted) {
    return (int) sorted & ((1 << POSITION_BITS) - 1);
  }
}
