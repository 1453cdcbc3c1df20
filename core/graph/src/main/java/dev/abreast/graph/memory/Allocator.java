package dev.abreast.graph.memory;

import static dev.abreast.graph.memory.Memory.PAGE_BITS;
import static dev.abreast.graph.memory.Memory.PAGE_BYTES;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;

/**
 * Hands out blocks of any size, to the writer. A <b>slab</b> is one page or a few that serve one
 * size. It goes back to {@link Memory} when its last block is freed: as records grow, one size's
 * pages become the next one's. A block that is a whole number of pages needs no slab.
 *
 * <p>The graph's limit counts the bytes of the data, so no length may waste much of its memory.
 */
public final class Allocator {
  static final int STEP_BYTES = 8;
  private static final int MAX_FINE_BYTES = 96;

  /** A longer record is mostly edges, and would move with every second one that comes or goes. */
  private static final int COARSE_STEP_BYTES = 32;

  private static final int MAX_STEPPED_BYTES = 512;

  /** Up to here there are four sizes to each doubling, and from here on eight. */
  static final int MAX_SMALL_BYTES = 4096;

  /** From here on, every size is a whole number of pages. */
  private static final int MAX_SHARED_BYTES = 8 * PAGE_BYTES;

  // What is known of each slab, at its first page. Only the last is known of its other pages.
  private static final int BLOCKS_IN_USE = 0;
  private static final int BLOCKS = 1;
  private static final int FIRST_FREE = 2;
  private static final int NEXT = 3;
  private static final int PREVIOUS = 4;
  private static final int FIRST_PAGE = 5;
  private static final int FIELDS = 6;

  private final Memory memory;

  /** For each size, the first of a list of slabs that have room, or 0. */
  private final int[] slabsWithRoom = new int[placeOf(MAX_SHARED_BYTES) + 1];

  private final BitSet sizesInUse = new BitSet();
  private int[] slabs = new int[0];

  // Of the blocks in slabs: the bytes of all, and of those in use.
  private long capacityBytes;
  private long usedBytes;

  /** More than the room that one unfilled slab of each size has. */
  private long usualRoomBytes = Scale.of(4 << 20, 0);

  public Allocator(Memory memory) {
    this.memory = memory;
  }

  /** The size of the block that holds {@code length} bytes. */
  public static int sizeFor(int length) {
    int step =
        length <= MAX_STEPPED_BYTES
            ? (length <= MAX_FINE_BYTES ? STEP_BYTES : COARSE_STEP_BYTES)
            : Math.min(
                Integer.highestOneBit(length) / (length <= MAX_SMALL_BYTES ? 4 : 8), PAGE_BYTES);
    return (length + step - 1) & -step;
  }

  /** Takes a size from {@link #sizeFor}, other than 0. */
  public long allocate(int size) {
    return isWholePages(size) ? memory.allocatePages(size / PAGE_BYTES) : allocateRun(size, 1);
  }

  /** How many adjacent blocks {@link #allocateRun} could give now, which is at least one. */
  int longestRun(int size) {
    int fields = slabWithRoom(size) * FIELDS;
    return slabs[fields + FIRST_FREE] < 0
        ? slabs[fields + BLOCKS] - slabs[fields + BLOCKS_IN_USE]
        : 1;
  }

  /** The first of so many adjacent blocks, of a size that has slabs. */
  long allocateRun(int size, int count) {
    int slab = slabWithRoom(size);
    usedBytes += (long) count * size;
    int fields = slab * FIELDS;
    // Each freed block holds the next free offset. The list ends in the complement of the offset at
    // which the slab's never-used blocks start, so that a new slab needs no preparing.
    int free = slabs[fields + FIRST_FREE];
    long address = addressOf(slab) + (free < 0 ? ~free : free);
    slabs[fields + FIRST_FREE] = free < 0 ? free - count * size : (int) memory.getLong(address);
    slabs[fields + BLOCKS_IN_USE] += count;
    if (slabs[fields + BLOCKS_IN_USE] == slabs[fields + BLOCKS]) {
      unlink(slab, size);
    }
    return address;
  }

  public void free(long address, int size) {
    if (isWholePages(size)) {
      memory.freePages(address, size / PAGE_BYTES);
      return;
    }
    int slab = slabAt(address);
    int fields = slab * FIELDS;
    usedBytes -= size;
    if (slabs[fields + BLOCKS_IN_USE]-- == slabs[fields + BLOCKS]) {
      link(slab, size);
    }
    // A size keeps its last slab with room, or a growing record would take and free one each time.
    if (slabs[fields + BLOCKS_IN_USE] == 0
        && (slabs[fields + NEXT] | slabs[fields + PREVIOUS]) != 0) {
      unlink(slab, size);
      memory.freePages(addressOf(slab), pagesInSlab(size));
      capacityBytes -= (long) slabs[fields + BLOCKS] * size;
    } else {
      memory.setLong(address, slabs[fields + FIRST_FREE]);
      slabs[fields + FIRST_FREE] = (int) (address - addressOf(slab));
    }
  }

  /** Whether a third of the slabs' room is unused. Any thread may ask. */
  public boolean isFragmented() {
    return capacityBytes - usedBytes > usedBytes / 2 + usualRoomBytes;
  }

  /**
   * Whether the block's slab is less than three quarters full, and not the one being filled. Moving
   * each such block to a new one ends {@link #isFragmented}.
   */
  public boolean isWorthMoving(long address, int size) {
    if (isWholePages(size)) {
      return false;
    }
    int slab = slabAt(address);
    return slab != slabsWithRoom[placeOf(size)]
        && 4 * slabs[slab * FIELDS + BLOCKS_IN_USE] < 3 * slabs[slab * FIELDS + BLOCKS];
  }

  private static boolean isWholePages(int size) {
    return size % PAGE_BYTES == 0;
  }

  /** Each size has its own. */
  private static int placeOf(int size) {
    return size <= MAX_SMALL_BYTES
        ? size / STEP_BYTES
        : MAX_SMALL_BYTES / STEP_BYTES + size / (MAX_SMALL_BYTES / 8);
  }

  /** The fewest pages of which the blocks leave at most a sixteenth over. */
  private static int pagesInSlab(int size) {
    int pages = 1;
    while (pages * PAGE_BYTES % size > pages * PAGE_BYTES / 16) {
      pages++;
    }
    return pages;
  }

  private static long addressOf(int slab) {
    return (long) slab << PAGE_BITS;
  }

  private int slabAt(long address) {
    return slabs[(int) (address >>> PAGE_BITS) * FIELDS + FIRST_PAGE];
  }

  private int slabWithRoom(int size) {
    int slab = slabsWithRoom[placeOf(size)];
    return slab != 0 ? slab : addSlab(size);
  }

  private int addSlab(int size) {
    int pages = pagesInSlab(size);
    int slab = (int) (memory.allocatePages(pages) >>> PAGE_BITS);
    slabs = IntArrays.grow(slabs, (slab + pages) * FIELDS);
    for (int page = slab; page < slab + pages; page++) {
      slabs[page * FIELDS + FIRST_PAGE] = slab;
    }
    int blocks = pages * PAGE_BYTES / size;
    slabs[slab * FIELDS + BLOCKS] = blocks;
    slabs[slab * FIELDS + FIRST_FREE] = ~0;
    capacityBytes += (long) blocks * size;
    if (size > MAX_SMALL_BYTES && !sizesInUse.get(placeOf(size))) {
      sizesInUse.set(placeOf(size));
      usualRoomBytes += (long) blocks * size;
    }
    link(slab, size);
    return slab;
  }

  private void link(int slab, int size) {
    int next = slabsWithRoom[placeOf(size)];
    slabs[slab * FIELDS + NEXT] = next;
    slabs[slab * FIELDS + PREVIOUS] = 0;
    slabs[next * FIELDS + PREVIOUS] = slab;
    slabsWithRoom[placeOf(size)] = slab;
  }

  private void unlink(int slab, int size) {
    int next = slabs[slab * FIELDS + NEXT];
    int previous = slabs[slab * FIELDS + PREVIOUS];
    slabs[next * FIELDS + PREVIOUS] = previous;
    if (previous == 0) {
      slabsWithRoom[placeOf(size)] = next;
    } else {
      slabs[previous * FIELDS + NEXT] = next;
    }
  }
}
