package dev.abreast.graph.memory;

import static dev.abreast.graph.memory.Allocator.MAX_SMALL_BYTES;
import static dev.abreast.graph.memory.Allocator.STEP_BYTES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Gets many blocks from the {@link Allocator} in a few steps, as runs of adjacent ones. One thread
 * calls {@link #request} for each length, then {@link #allocate}, and then {@link #take} for the
 * same lengths in the same order. Only the second needs the allocator to itself.
 */
public final class Reservation {
  private static final int PLACES = MAX_SMALL_BYTES / STEP_BYTES + 1;

  private final Allocator allocator;

  /** The small sizes that have been requested, and at its place how often each. */
  private final IntArrayList smallSizes = new IntArrayList();

  private final int[] counts = new int[PLACES];

  /** For each run: the address of its next block, and where it ends. */
  private final LongArrayList runs = new LongArrayList();

  /** At each small size's place: where its next run is in that list. */
  private final int[] nextRuns = new int[PLACES];

  private final IntArrayList largeSizes = new IntArrayList();
  private final LongArrayList largeBlocks = new LongArrayList();
  private int largeTaken;

  public Reservation(Allocator allocator) {
    this.allocator = allocator;
  }

  /** Takes a length above 0. */
  public void request(int length) {
    int size = Allocator.sizeFor(length);
    if (size > MAX_SMALL_BYTES) {
      largeSizes.add(size);
    } else if (counts[size / STEP_BYTES]++ == 0) {
      smallSizes.add(size);
    }
  }

  public void allocate() {
    runs.clear();
    for (int i = 0; i < smallSizes.size(); i++) {
      allocateRuns(smallSizes.getInt(i));
    }
    smallSizes.clear();
    largeBlocks.clear();
    largeTaken = 0;
    for (int i = 0; i < largeSizes.size(); i++) {
      largeBlocks.add(allocator.allocate(largeSizes.getInt(i)));
    }
    largeSizes.clear();
  }

  public long take(int length) {
    int size = Allocator.sizeFor(length);
    if (size > MAX_SMALL_BYTES) {
      return largeBlocks.getLong(largeTaken++);
    }
    int run = nextRuns[size / STEP_BYTES];
    long address = runs.getLong(run);
    runs.set(run, address + size);
    if (address + size == runs.getLong(run + 1)) {
      nextRuns[size / STEP_BYTES] = run + 2;
    }
    return address;
  }

  private void allocateRuns(int size) {
    int place = size / STEP_BYTES;
    nextRuns[place] = runs.size();
    while (counts[place] > 0) {
      int count = Math.min(counts[place], allocator.longestRun(size));
      long address = allocator.allocateRun(size, count);
      runs.add(address);
      runs.add(address + (long) count * size);
      counts[place] -= count;
    }
  }
}
