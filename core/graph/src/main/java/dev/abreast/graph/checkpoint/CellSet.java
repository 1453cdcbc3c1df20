package dev.abreast.graph.checkpoint;

import java.util.concurrent.atomic.AtomicLongArray;

/** A bit for each cell below a limit. Several threads may set them at once. */
final class CellSet {
  private final AtomicLongArray words;

  CellSet(int limit) {
    words = new AtomicLongArray(limit / Long.SIZE + 1);
  }

  /** Returns true to the first caller for each cell. */
  boolean add(int cell) {
    while (true) {
      long word = words.get(cell / Long.SIZE);
      if ((word & 1L << cell) != 0) {
        return false;
      }
      if (words.compareAndSet(cell / Long.SIZE, word, word | 1L << cell)) {
        return true;
      }
    }
  }

  /** The first cell of the set in {@code [from, to)}, or else {@code to}. */
  int next(int from, int to) {
    for (long cell = from; cell < to; cell = (cell | (Long.SIZE - 1)) + 1) {
      long rest = words.get((int) (cell / Long.SIZE)) >>> cell;
      if (rest != 0) {
        return (int) Math.min(to, cell + Long.numberOfTrailingZeros(rest));
      }
    }
    return to;
  }
}
