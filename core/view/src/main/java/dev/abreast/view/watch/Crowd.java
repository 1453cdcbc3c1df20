package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The many watches of one key. Those with one mask and sieve are one entry. Most crowds have only a
 * few entries, with no regions, and need no {@link Filing}. Its shard's lock guards it.
 */
final class Crowd {
  /** How many cache misses follow each other on the way to a view's place in an entry. */
  static final int DEPTH = 5;

  private static final int FEW = Scale.of(8, 1);
  private static final Entry[] NO_ENTRIES = {};

  /** Some of the entries that have no region. */
  private Entry[] few = NO_ENTRIES;

  /** All the others. */
  private @Nullable Filing filing;

  private final FilingRoom filingRoom;

  /** Some views that wait for the same thing. */
  static final class Entry {
    final long mask;
    long neededNames;
    private final int number;
    @Nullable Sieve sieve;
    int[] views = ViewBag.empty();
    boolean hasOneBox = true;

    /** Whether it is filed under one box that holds everything, for lack of room. */
    boolean isFiledAnywhere;

    /** The sieve's region, unless the boxes that it is filed under say all of that. */
    @Nullable FlatRegion region;

    private Entry(long mask, int number) {
      this.mask = mask;
      this.number = number;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry that && mask == that.mask && number == that.number;
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(mask) + number;
    }
  }

  Crowd(FilingRoom filingRoom) {
    this.filingRoom = filingRoom;
  }

  void add(long mask, int number, @Nullable Sieve sieve, int view) {
    Entry entry = find(mask, number);
    if (entry == null) {
      entry = new Entry(mask, number);
      entry.sieve = sieve;
      if (few.length < FEW && (sieve == null || sieve.region.equals(Region.All.EVERYWHERE))) {
        few = Arrays.copyOf(few, few.length + 1);
        few[few.length - 1] = entry;
      } else {
        filing = filing == null ? new Filing(filingRoom) : filing;
        filing.add(entry);
      }
    }
    entry.views = ViewBag.add(entry.views, view);
  }

  /** Returns whether that was the last watch. */
  boolean remove(long mask, int number, int view) {
    Entry entry = find(mask, number);
    ViewBag.checkWatched(entry != null);
    requireNonNull(entry).views = ViewBag.remove(entry.views, view);
    if (ViewBag.size(entry.views) == 0) {
      int at = Arrays.asList(few).indexOf(entry);
      if (at >= 0) {
        few[at] = few[few.length - 1];
        few = Arrays.copyOf(few, few.length - 1);
      } else if (requireNonNull(filing).remove(entry)) {
        filing = null;
      }
    }
    return few.length == 0 && filing == null;
  }

  /** For {@link ReadAhead}: reads so far toward a watch. It needs no lock. */
  long readAhead(int depth, long mask, int number, int view) {
    // Without the lock, even a field that is never null may seem to be.
    @Nullable Entry @Nullable [] entries = few;
    if (entries == null || depth < 2) {
      return entries == null ? 0 : depth == 0 ? 1 : entries.length;
    }
    long read = 0;
    for (Entry entry : entries) {
      if (entry != null && depth == 2) {
        read += entry.mask;
      } else if (entry != null && entry.mask == mask && entry.number == number) {
        int[] bag = entry.views;
        return bag == null ? 0 : depth == 3 ? bag.length : ViewBag.readAhead(bag, view);
      }
    }
    return read;
  }

  void collect(Probe probe) {
    probe.candidates += few.length;
    for (Entry entry : few) {
      if ((entry.mask & probe.mask) != 0) {
        probe.reach(entry);
      }
    }
    if (filing != null) {
      filing.collect(probe);
    }
  }

  void forEach(long mask, WatchIndex.Visitor visitor) {
    forEach(Arrays.asList(few), mask, visitor);
    if (filing != null) {
      forEach(filing.entries(), mask, visitor);
    }
  }

  private static void forEach(Iterable<Entry> entries, long mask, WatchIndex.Visitor visitor) {
    for (Entry entry : entries) {
      if ((entry.mask & mask) != 0) {
        ViewBag.forEach(entry.views, view -> visitor.visit(entry.mask, entry.number, view));
      }
    }
  }

  private @Nullable Entry find(long mask, int number) {
    for (Entry entry : few) {
      if (entry.mask == mask && entry.number == number) {
        return entry;
      }
    }
    return filing == null ? null : filing.find(new Entry(mask, number));
  }
}
