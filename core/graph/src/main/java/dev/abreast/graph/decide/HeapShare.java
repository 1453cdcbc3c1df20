package dev.abreast.graph.decide;

import dev.abreast.graph.Graph;
import dev.abreast.graph.memory.Scale;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the heap that some decoded commits take, which may be many times their length. Any thread
 * may call it.
 */
final class HeapShare {
  private static final int SHARES = 32;
  private static final long MOST_BYTES = Scale.ofHeap(SHARES, 16_000);

  private final Graph graph;
  private final AtomicLong bytes = new AtomicLong();

  HeapShare(Graph graph) {
    this.graph = graph;
  }

  /** It follows from the smallest voter's heap, as the memory of a query does. */
  long mostBytes() {
    return Math.min(MOST_BYTES, graph.standing().heapBytes() / SHARES);
  }

  boolean isFull() {
    return bytes.get() >= mostBytes();
  }

  void add(long change) {
    bytes.addAndGet(change);
  }
}
