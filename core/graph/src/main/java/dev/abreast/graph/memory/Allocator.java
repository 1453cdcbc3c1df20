package dev.abreast.graph.memory;

import static dev.abreast.graph.memory.Memory.PAGE_BITS;
import static dev.abreast.graph.memory.Memory.PAGE_BYTES;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Hands out blocks of any size, to the writer. Each page serves one size, and goes back to {@link
 * Memory} when its last block is freed: as records grow, one size's pages become the next one's.
 */
public final class Allocator {
  private static final int STEP_BYTES = 8;
  private static final int MAX_FINE_BYTES = 96;

  /** A longer record is mostly edges, and would move with every second one that comes or goes. */
  private static final int COARSE_STEP_BYTES = 32;

  private static final int MAX_STEPPED_BYTES = 512;
  private static final int MAX_SHARED_BYTES = PAGE_BYTES / 2;

  /** More than the room that one unfilled page of each size has. */
  private static final int USUAL_ROOM_BYTES = Scale.of(4 << 20, 0);

  // What is known of each page.
  private static final int BLOCKS_IN_USE = 0;
  private static final int FIRST_FREE = 1;
  private static final int NEXT = 2;
  private static final int PREVIOUS = 3;
  private static final int FIELDS = 4;

  private final Memory memory;

  /** For each size, the first of a list of pages that have room, or 0. */
  private final int[] pagesWithRoom = new int[MAX_SHARED_BYTES / STEP_BYTES + 1];

  private int[] pages = new int[0];

  // Of the blocks in shared pages: the bytes of all, and of those in use.
  private long capacityBytes;
  private long usedBytes;

  public Allocator(Memory memory) {
    this.memory = memory;
  }

  /** The size of the block that holds {@code length} bytes. */
  public static int sizeFor(int length) {
    int step =
        length <= MAX_STEPPED_BYTES
            ? (length <= MAX_FINE_BYTES ? STEP_BYTES : COARSE_STEP_BYTES)
            : length <= MAX_SHARED_BYTES ? Integer.highestOneBit(length) / 4 : PAGE_BYTES;
    return (length + step - 1) & -step;
  }

  /** Takes a size from {@link #sizeFor}, other than 0. */
  public long allocate(int size) {
    if (size > MAX_SHARED_BYTES) {
      return memory.allocatePages(size / PAGE_BYTES);
    }
    int page = pagesWithRoom[size / STEP_BYTES];
    if (page == 0) {
      page = addPage(size);
    }
    usedBytes += size;
    int fields = page * FIELDS;
    // Each freed block holds the next free offset. The list ends in the complement of the offset at
    // which the page's never-used blocks start, so that a new page needs no preparing.
    int free = pages[fields + FIRST_FREE];
    long address = ((long) page << PAGE_BITS) + (free < 0 ? ~free : free);
    pages[fields + FIRST_FREE] = free < 0 ? free - size : (int) memory.getLong(address);
    if (isFull(++pages[fields + BLOCKS_IN_USE], size)) {
      unlink(page, size);
    }
    return address;
  }

  public void free(long address, int size) {
    if (size > MAX_SHARED_BYTES) {
      memory.freePages(address, size / PAGE_BYTES);
      return;
    }
    int page = (int) (address >>> PAGE_BITS);
    int fields = page * FIELDS;
    usedBytes -= size;
    if (isFull(pages[fields + BLOCKS_IN_USE]--, size)) {
      link(page, size);
    }
    // A size keeps its last page with room, or a growing record would take and free one each time.
    if (pages[fields + BLOCKS_IN_USE] == 0
        && (pages[fields + NEXT] | pages[fields + PREVIOUS]) != 0) {
      unlink(page, size);
      memory.freePages(address, 1);
      capacityBytes -= capacity(size);
    } else {
      memory.setLong(address, pages[fields + FIRST_FREE]);
      pages[fields + FIRST_FREE] = (int) address & (PAGE_BYTES - 1);
    }
  }

  /** Whether a third of the shared pages' room is unused. Any thread may ask. */
  public boolean isFragmented() {
    return capacityBytes - usedBytes > usedBytes / 2 + USUAL_ROOM_BYTES;
  }

  /**
   * Whether the block's page is less than three quarters full, and not the one being filled. Moving
   * each such block to a new one ends {@link #isFragmented}.
   */
  public boolean isWorthMoving(long address, int size) {
    int page = (int) (address >>> PAGE_BITS);
    return size > 0
        && size <= MAX_SHARED_BYTES
        && page != pagesWithRoom[size / STEP_BYTES]
        && pages[page * FIELDS + BLOCKS_IN_USE] * size < capacity(size) / 4 * 3;
  }

  private static int capacity(int size) {
    return PAGE_BYTES - PAGE_BYTES % size;
  }

  private static boolean isFull(int blocksInUse, int size) {
    return (blocksInUse + 1) * size > PAGE_BYTES;
  }

  private int addPage(int size) {
    int page = (int) (memory.allocatePages(1) >>> PAGE_BITS);
    pages = IntArrays.grow(pages, (page + 1) * FIELDS);
    pages[page * FIELDS + FIRST_FREE] = ~0;
    capacityBytes += capacity(size);
    link(page, size);
    return page;
  }

  private void link(int page, int size) {
    int next = pagesWithRoom[size / STEP_BYTES];
    pages[page * FIELDS + NEXT] = next;
    pages[page * FIELDS + PREVIOUS] = 0;
    pages[next * FIELDS + PREVIOUS] = page;
    pagesWithRoom[size / STEP_BYTES] = page;
  }

  private void unlink(int page, int size) {
    int next = pages[page * FIELDS + NEXT];
    int previous = pages[page * FIELDS + PREVIOUS];
    pages[next * FIELDS + PREVIOUS] = previous;
    if (previous == 0) {
      pagesWithRoom[size / STEP_BYTES] = next;
    } else {
      pages[previous * FIELDS + NEXT] = next;
    }
  }
}
