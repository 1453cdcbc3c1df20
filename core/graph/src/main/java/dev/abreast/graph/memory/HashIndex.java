package dev.abreast.graph.memory;

import dev.abreast.model.BrokenInvariant;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * Maps 32-bit hashes to positive ints, off-heap. The caller tells apart values whose hashes
 * collide.
 *
 * <p>This is extendible hashing: a hash's high bits pick a page, and its low bits a slot to probe
 * from. Growing rebuilds one page at a time, so it never stalls the writer. Entries don't move
 * within a page, so a reader misses one only if a page was rebuilt meanwhile, and then looks again.
 */
public final class HashIndex {
  private static final int SLOT_BITS = Memory.PAGE_BITS - 3;
  private static final int SLOTS = 1 << SLOT_BITS;
  private static final int MAX_USED = SLOTS * 13 / 16;
  private static final int MAX_LIVE_AFTER_REBUILD = SLOTS * 5 / 8;

  private static final int USUAL_PROBES = 8;

  private static final long EMPTY = 0;
  private static final long REMOVED = 1L << Integer.SIZE;

  /** A page is its address, plus how many high bits all its hashes share. */
  private static final long DEPTH_MASK = Memory.PAGE_BYTES - 1;

  private final Memory memory;
  private volatile AtomicLongArray directory;
  private final AtomicLong rebuilds = new AtomicLong();

  /** For the writer: each page's slots that aren't empty, at its first place in the directory. */
  private int[] used;

  public HashIndex(Memory memory, long expectedSize) {
    this.memory = memory;
    int depth = Long.SIZE - Long.numberOfLeadingZeros(expectedSize / MAX_USED);
    directory = new AtomicLongArray(1 << depth);
    used = new int[1 << depth];
    for (int i = 0; i < 1 << depth; i++) {
      directory.set(i, memory.allocateZeroedPage() + depth);
    }
  }

  /**
   * The value with this hash that {@code matches} accepts, or 0. Any thread may call it, but one
   * that races with the writer may be shown any int.
   */
  public int find(int hash, IntPredicate matches) {
    while (true) {
      long rebuildsBefore = rebuilds.get();
      long page = pageOf(hash);
      for (int probe = 0; probe < SLOTS; probe++) {
        long entry = memory.getAcquire(slot(page, hash + probe));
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
  public int first(int hash) {
    long page = pageOf(hash);
    for (int index = hash; ; index++) {
      long entry = memory.getLong(slot(page, index));
      if (entry == EMPTY || (hashOf(entry) == hash && entry != REMOVED)) {
        return (int) entry;
      }
    }
  }

  /** Notes the slots that a search for this hash usually reads. */
  public void warm(int hash, CacheWarmer warmer) {
    warmer.add(slot(pageOf(hash), hash), USUAL_PROBES * Long.BYTES);
  }

  public void add(int hash, int value) {
    while (used[firstPlaceOf(hash)] >= MAX_USED) {
      rebuild(hash);
    }
    if (place(pageOf(hash), entry(hash, value))) {
      used[firstPlaceOf(hash)]++;
    }
  }

  public void remove(int hash, int value) {
    long page = pageOf(hash);
    for (int index = hash; ; index++) {
      long entry = memory.getLong(slot(page, index));
      BrokenInvariant.check(entry != EMPTY, "an entry is missing from a hash index");
      if (entry == entry(hash, value)) {
        memory.setRelease(slot(page, index), REMOVED);
        return;
      }
    }
  }

  /** For an index to which nothing has been added yet. */
  public Filling startFilling() {
    return new Filling();
  }

  /**
   * Fills a new index in three phases: any threads {@link #add} the entries, any threads {@link
   * #count} the pages, and one calls {@link #finish}. Nothing else may use the index meanwhile.
   */
  public final class Filling {
    private static final int MOST_PROBES = Scale.of(256, 2);

    /** The entries that found no slot nearby. There are few, if the expected size was right. */
    private final LongArrayList leftOver = new LongArrayList();

    private Filling() {}

    public void add(int hash, int value) {
      long page = pageOf(hash);
      int first = hash & (SLOTS - 1);
      // The last slot stays empty, so that every search ends.
      for (int index = first; index < Math.min(first + MOST_PROBES, SLOTS - 1); index++) {
        long slot = slot(page, index);
        if (memory.getLong(slot) == EMPTY
            && memory.compareAndSet(slot, EMPTY, entry(hash, value))) {
          return;
        }
      }
      synchronized (leftOver) {
        leftOver.add(entry(hash, value));
      }
    }

    public int pages() {
      return used.length;
    }

    public void count(int fromPage, int toPage) {
      for (int page = fromPage; page < toPage; page++) {
        used[page] = liveEntries(directory.get(page));
      }
    }

    public void finish() {
      leftOver.forEach((long entry) -> HashIndex.this.add(hashOf(entry), (int) entry));
    }
  }

  private int liveEntries(long page) {
    int live = 0;
    for (int index = 0; index < SLOTS; index++) {
      live += isLive(memory.getLong(slot(page, index))) ? 1 : 0;
    }
    return live;
  }

  /** Returns whether the entry took a slot that was empty. */
  private boolean place(long page, long entry) {
    for (int index = hashOf(entry); ; index++) {
      long found = memory.getLong(slot(page, index));
      if (!isLive(found)) {
        memory.setRelease(slot(page, index), entry);
        return found == EMPTY;
      }
    }
  }

  /** Copies the page that holds {@code hash} without its removed entries, into two if need be. */
  private void rebuild(int hash) {
    long old = pageOf(hash);
    int live = liveEntries(old);
    boolean splits = live > MAX_LIVE_AFTER_REBUILD;
    int depth = splits ? depth(old) + 1 : depth(old);
    BrokenInvariant.check(depth + SLOT_BITS <= Integer.SIZE, "thousands of ids have one hash");
    long low = memory.allocateZeroedPage() + depth;
    long high = splits ? memory.allocateZeroedPage() + depth : low;
    int inHighHalf = 0;
    for (int index = 0; index < SLOTS; index++) {
      long entry = memory.getLong(slot(old, index));
      if (isLive(entry)) {
        int half = (hashOf(entry) << depth(old)) >>> (Integer.SIZE - 1);
        place(low + half * (high - low), entry);
        inHighHalf += half;
      }
    }
    if (directory.length() < 1 << depth) {
      doubleDirectory();
    }
    int span = directory.length() >> depth(old);
    int first = firstPlaceOf(hash);
    for (int i = 0; i < span; i++) {
      directory.set(first + i, i < span / 2 ? low : high);
    }
    used[first + span / 2] = inHighHalf;
    used[first] = splits ? live - inHighHalf : live;
    rebuilds.incrementAndGet();
    VarHandle.fullFence();
    memory.freePages(slot(old, 0), 1);
  }

  private void doubleDirectory() {
    AtomicLongArray doubled = new AtomicLongArray(directory.length() * 2);
    int[] doubledUsed = new int[doubled.length()];
    for (int i = 0; i < doubled.length(); i++) {
      doubled.setPlain(i, directory.getPlain(i / 2));
      doubledUsed[i] = used[i / 2];
    }
    directory = doubled;
    used = doubledUsed;
  }

  private long pageOf(int hash) {
    AtomicLongArray pages = directory;
    return pages.get(indexOf(hash, pages.length()));
  }

  private int firstPlaceOf(int hash) {
    return indexOf(hash, used.length) & -(used.length >> depth(pageOf(hash)));
  }

  private static int depth(long page) {
    return (int) (page & DEPTH_MASK);
  }

  private static long slot(long page, int index) {
    return (page & ~DEPTH_MASK) + (index & (SLOTS - 1L)) * Long.BYTES;
  }

  /** Neither {@link #EMPTY} nor {@link #REMOVED} has a value. */
  private static boolean isLive(long entry) {
    return (int) entry != 0;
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
