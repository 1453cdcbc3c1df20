package dev.abreast.graph;

import dev.abreast.model.BrokenInvariant;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;

/**
 * Maps 32-bit hashes to positive ints, off-heap. The caller tells apart values whose hashes
 * collide.
 *
 * <p>This is extendible hashing: a hash's high bits pick a page, and its low bits a slot to probe
 * from. Growing rebuilds one page at a time, so it never stalls the writer. Entries don't move
 * within a page, so a reader misses one only if a page was rebuilt meanwhile, and then looks again.
 */
final class HashIndex {
  private static final int SLOT_BITS = Memory.PAGE_BITS - 3;
  private static final int SLOTS = 1 << SLOT_BITS;
  private static final int MAX_USED = SLOTS * 13 / 16;
  private static final int MAX_LIVE_AFTER_REBUILD = SLOTS * 5 / 8;

  private static final int USUAL_PROBES = 8;

  private static final long EMPTY = 0;
  private static final long REMOVED = 1L << Integer.SIZE;

  private static final class Page {
    final long address;

    /** How many high bits all its hashes share. */
    final int depth;

    int live;
    int used;

    Page(long address, int depth) {
      this.address = address;
      this.depth = depth;
    }

    long slot(int index) {
      return address + (index & (SLOTS - 1L)) * Long.BYTES;
    }
  }

  private final Memory memory;
  private volatile AtomicReferenceArray<Page> directory;
  private final AtomicLong rebuilds = new AtomicLong();

  HashIndex(Memory memory, long expectedSize) {
    this.memory = memory;
    int depth = Long.SIZE - Long.numberOfLeadingZeros(expectedSize / MAX_USED);
    directory = new AtomicReferenceArray<>(1 << depth);
    for (int i = 0; i < 1 << depth; i++) {
      directory.set(i, new Page(memory.allocateZeroedPage(), depth));
    }
  }

  /**
   * The value with this hash that {@code matches} accepts, or 0. Any thread may call it, but one
   * that races with the writer may be shown any int.
   */
  int find(int hash, IntPredicate matches) {
    while (true) {
      long rebuildsBefore = rebuilds.get();
      Page page = pageOf(hash);
      for (int probe = 0; probe < SLOTS; probe++) {
        long entry = memory.getAcquire(page.slot(hash + probe));
        if (entry == EMPTY) {
          break;
        }
        if (hashOf(entry) == hash && entry != REMOVED && matches.test((int) entry)) {
          return (int) entry;
        }
      }
      if (rebuilds.get() == rebuildsBefore) {
        return 0;
      }
    }
  }

  /** For the writer: the first value with this hash, or 0. */
  int first(int hash) {
    Page page = pageOf(hash);
    for (int index = hash; ; index++) {
      long entry = memory.getLong(page.slot(index));
      if (entry == EMPTY || (hashOf(entry) == hash && entry != REMOVED)) {
        return (int) entry;
      }
    }
  }

  /** Notes the slots that a search for this hash usually reads. */
  void warm(int hash, CacheWarmer warmer) {
    warmer.add(pageOf(hash).slot(hash), USUAL_PROBES * Long.BYTES);
  }

  void add(int hash, int value) {
    Page page = pageOf(hash);
    while (page.used >= MAX_USED) {
      rebuild(page, hash);
      page = pageOf(hash);
    }
    place(page, entry(hash, value));
  }

  void remove(int hash, int value) {
    Page page = pageOf(hash);
    for (int index = hash; ; index++) {
      long entry = memory.getLong(page.slot(index));
      BrokenInvariant.check(entry != EMPTY, "an entry is missing from a hash index");
      if (entry == entry(hash, value)) {
        memory.setRelease(page.slot(index), REMOVED);
        page.live--;
        return;
      }
    }
  }

  private void place(Page page, long entry) {
    for (int index = hashOf(entry); ; index++) {
      long found = memory.getLong(page.slot(index));
      if (found == EMPTY || found == REMOVED) {
        memory.setRelease(page.slot(index), entry);
        page.live++;
        page.used += found == EMPTY ? 1 : 0;
        return;
      }
    }
  }

  /** Copies the page that holds {@code hash} without its removed entries, into two if need be. */
  private void rebuild(Page old, int hash) {
    boolean splits = old.live > MAX_LIVE_AFTER_REBUILD;
    int depth = splits ? old.depth + 1 : old.depth;
    BrokenInvariant.check(depth + SLOT_BITS <= Integer.SIZE, "thousands of ids have one hash");
    Page low = new Page(memory.allocateZeroedPage(), depth);
    Page high = splits ? new Page(memory.allocateZeroedPage(), depth) : low;
    for (int index = 0; index < SLOTS; index++) {
      long entry = memory.getLong(old.slot(index));
      if (entry != EMPTY && entry != REMOVED) {
        place(hashOf(entry) << old.depth < 0 ? high : low, entry);
      }
    }
    if (directory.length() < 1 << depth) {
      doubleDirectory();
    }
    int span = directory.length() >> old.depth;
    int first = indexOf(hash, directory.length()) & -span;
    for (int i = 0; i < span; i++) {
      directory.set(first + i, i < span / 2 ? low : high);
    }
    rebuilds.incrementAndGet();
    VarHandle.fullFence();
    memory.freePages(old.address, 1);
  }

  private void doubleDirectory() {
    AtomicReferenceArray<Page> doubled = new AtomicReferenceArray<>(directory.length() * 2);
    for (int i = 0; i < doubled.length(); i++) {
      doubled.setPlain(i, directory.getPlain(i / 2));
    }
    directory = doubled;
  }

  private Page pageOf(int hash) {
    AtomicReferenceArray<Page> pages = directory;
    return pages.get(indexOf(hash, pages.length()));
  }

  private static int indexOf(int hash, int pageCount) {
    return (int) ((Integer.toUnsignedLong(hash) * pageCount) >>> Integer.SIZE);
  }

  private static long entry(int hash, int value) {
    return (long) hash << Integer.SIZE | value;
  }

  private static int hashOf(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
