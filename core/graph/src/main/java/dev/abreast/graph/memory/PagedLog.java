package dev.abreast.graph.memory;

import static dev.abreast.graph.memory.Memory.PAGE_BITS;
import static dev.abreast.graph.memory.Memory.PAGE_BYTES;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Off-heap bytes that the writer appends at the head and drops at the tail. Positions only grow,
 * and are multiples of 8. A reader that races with a drop reads garbage, but never faults.
 */
public final class PagedLog {
  /** How much a {@link Hold} may keep that would otherwise be dropped. */
  private static final long MAX_HELD_BYTES = 1L << 30;

  private final Memory memory;
  private final List<Hold> holds = new ArrayList<>();

  /** The address of each page, by its number modulo the array's length. */
  private volatile long[] ring = new long[2];

  private volatile long firstPage;
  private long endPage;
  private long head;

  public PagedLog(Memory memory) {
    this.memory = memory;
  }

  public static int padded(int length) {
    return (length + Long.BYTES - 1) & -Long.BYTES;
  }

  public long head() {
    return head;
  }

  public void append(long value) {
    memory.setLong(headAddress(), value);
    head += Long.BYTES;
  }

  /** Appends the bytes, {@linkplain #padded padded}. */
  public void append(byte[] source, int from, int to) {
    for (int at = from; at < to; ) {
      int count = Math.min(to - at, roomInPage(head));
      memory.write(headAddress(), source, at, count);
      head += padded(count);
      at += count;
    }
  }

  /** The same for bytes that are in this log's memory. */
  public void appendFrom(long address, int length) {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, roomInPage(head));
      memory.copy(address + done, headAddress(), count);
      head += padded(count);
      done += count;
    }
  }

  /**
   * Appends room for {@code length} bytes, {@linkplain #padded padded}, and returns its address. If
   * they would span pages, it appends nothing and returns 0.
   */
  public long appendInPage(int length) {
    if (length > roomInPage(head)) {
      return 0;
    }
    long address = headAddress();
    head += padded(length);
    return address;
  }

  /** Takes back what no reader has been told of. */
  public void truncate(long position) {
    head = position;
  }

  public long get(long position) {
    return memory.getLong(address(position));
  }

  public void set(long position, long value) {
    memory.setRelease(address(position), value);
  }

  /** Appends {@code length} bytes to {@code out}. */
  public void read(long position, int length, Bytes out) {
    for (long at = position, end = position + length; at < end; ) {
      int count = (int) Math.min(end - at, roomInPage(at));
      memory.read(address(at), count, out);
      at += count;
    }
  }

  /** Frees the pages before {@code position}, except those that are held. */
  public void dropBefore(long position) {
    long keepFrom = position;
    for (int i = 0; i < holds.size(); i++) {
      long held = holds.get(i).position;
      if (position - held <= MAX_HELD_BYTES) {
        keepFrom = Math.min(keepFrom, held);
      }
    }
    long page = firstPage;
    if (page < keepFrom >>> PAGE_BITS) {
      firstPage = keepFrom >>> PAGE_BITS;
      VarHandle.fullFence(); // A reader that sees a page reused must see that it was dropped.
      for (; page < keepFrom >>> PAGE_BITS; page++) {
        memory.freePages(address(page << PAGE_BITS), 1);
      }
    }
  }

  /** Frees the last page too. What is appended later begins a new one. */
  public void dropAll() {
    head = endPage << PAGE_BITS;
    dropBefore(head);
  }

  /** Needs the writer's lock, as does {@link Hold#release}. */
  public Hold hold(long position) {
    Hold hold = new Hold(position);
    holds.add(hold);
    return hold;
  }

  public long address(long position) {
    long[] pages = ring;
    return pages[(int) (position >>> PAGE_BITS) & (pages.length - 1)]
        + (position & (PAGE_BYTES - 1));
  }

  private static int roomInPage(long position) {
    return PAGE_BYTES - (int) (position & (PAGE_BYTES - 1));
  }

  private long headAddress() {
    if (head >>> PAGE_BITS == endPage) {
      addPage();
    }
    return address(head);
  }

  private void addPage() {
    long[] pages = ring;
    if (endPage - firstPage == pages.length) {
      pages = new long[pages.length * 2];
      for (long page = firstPage; page < endPage; page++) {
        pages[(int) page & (pages.length - 1)] = address(page << PAGE_BITS);
      }
    }
    // Zeroing brings the page into the cache far faster than appends that miss one line at a time.
    pages[(int) endPage++ & (pages.length - 1)] = memory.allocateZeroedPage();
    ring = pages;
  }

  /** Keeps the log from a position on for a slow reader, within a bound. */
  public final class Hold {
    private volatile long position;

    private Hold(long position) {
      this.position = position;
    }

    public void moveTo(long later) {
      position = later;
    }

    /** Whether what was just read, from the held position on, can be trusted. */
    public boolean isIntact() {
      VarHandle.acquireFence();
      return firstPage <= position >>> PAGE_BITS;
    }

    public void release() {
      holds.remove(this);
    }
  }
}
