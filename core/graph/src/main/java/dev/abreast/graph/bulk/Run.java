package dev.abreast.graph.bulk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The index of some sorted records in a {@link Spill}, with an element in each list for each block.
 * A record is four varints and its payload: how far its key is above the one before it in the
 * block, the two halves of its subkey, and the payload's length.
 */
record Run(
    int rank,
    LongArrayList firstKeys,
    LongArrayList lastKeys,
    LongArrayList addresses,
    IntArrayList lengths) {
  Run(int rank) {
    this(rank, new LongArrayList(), new LongArrayList(), new LongArrayList(), new IntArrayList());
  }

  /** The first block that has this key or a higher one, or the number of blocks. */
  int blockOf(long key) {
    int low = 0;
    for (int high = lastKeys.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (lastKeys.getLong(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
