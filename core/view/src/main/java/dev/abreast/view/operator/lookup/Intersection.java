package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices that are in all of some sets of index entries, without reading any. It counts
 * the sets side by side, gathers the first to end, and keeps of that what each further one has too.
 * A set that is too large to pay for that is left to the seek's tests. While it is under way, it
 * holds the place of its walk's list.
 */
final class Intersection implements Walk.Listed {
  /** Fetching and testing one vertex costs about as much as reading this many entries. */
  private static final int ENTRIES_A_VERTEX = Scale.of(32, 2);

  private static final int COUNTED_AT_ONCE = Scale.of(8 * IndexSearch.COUNTED_A_UNIT, 2);

  /** The entries in any of some stretches of an index, each of which opens a cursor. */
  static final class Entries {
    private final List<Consumer<Cursor>> stretches;
    private final Cursor cursor = new Cursor();
    private int opened;
    private long counted;

    Entries(List<Consumer<Cursor>> stretches) {
      this.stretches = stretches;
    }

    private boolean next(Run run) {
      while (opened == 0 || !cursor.next()) {
        if (opened == stretches.size()) {
          return false;
        }
        run.charge(opened == 0 ? 0 : 1);
        stretches.get(opened++).accept(cursor);
      }
      return true;
    }
  }

  private final List<Entries> waiting;
  private final long mostGathered;
  private final boolean countsPages;
  private @Nullable Entries reading;

  /** Those in all the sets that have been read, and those of them in the next so far. */
  private @Nullable VertexSet found;

  private VertexSet kept = new VertexSet();
  private long heldBytes;

  /**
   * @param mostGathered it gives up if every set has more entries
   * @param countsPages whether its work may depend on where pages end, which the entries before a
   *     stretch decide. Under a policy, those are hidden
   */
  Intersection(List<Entries> sets, long mostGathered, boolean countsPages) {
    this.mostGathered = mostGathered;
    this.countsPages = countsPages;
    waiting = new ArrayList<>(sets);
    reading = sets.size() == 1 && mostGathered == Long.MAX_VALUE ? waiting.removeFirst() : null;
  }

  @Override
  public boolean advance(Walk walk) {
    throw new IllegalStateException("the walk is not open yet");
  }

  /** Does a slice of the work, and returns whether that was the last. */
  boolean proceed(Run run) {
    for (long end = run.sliceEnd(); run.work() < end; ) {
      if (reading != null) {
        read(run, reading);
      } else if (!count(run)) {
        hold(run, 0);
        return true;
      }
    }
    hold(run, kept.bytes() + (found == null ? 0 : found.bytes()));
    return false;
  }

  /** Once it has ended: what it has found, or null if it gave up. */
  @Nullable VertexSet found() {
    return found;
  }

  /** Counts on in the set that is behind, or returns false if no other is worth reading. */
  private boolean count(Run run) {
    if (waiting.isEmpty()) {
      return false;
    }
    Entries least = Collections.min(waiting, Comparator.comparingLong(set -> set.counted));
    if (least.counted >= (found == null ? mostGathered : (long) ENTRIES_A_VERTEX * found.size())) {
      return false;
    }
    int entries = 0;
    boolean hasMore;
    do {
      hasMore = least.next(run);
      entries += !hasMore ? 0 : countsPages ? 1 + least.cursor.skipSome() : 1;
    } while (hasMore && !countsPages && entries < COUNTED_AT_ONCE);
    least.counted += entries;
    run.charge(Math.min(entries, 1) + entries / IndexSearch.COUNTED_A_UNIT);
    if (!hasMore) {
      waiting.remove(least);
      least.opened = 0;
      reading = least;
    }
    return true;
  }

  private void read(Run run, Entries set) {
    run.charge(1);
    for (int i = 0; i < IndexSearch.COUNTED_A_UNIT; i++) {
      if (!set.next(run)) {
        found = kept;
        kept = new VertexSet();
        reading = null;
        return;
      }
      if (found == null || found.remove(set.cursor.vertex())) {
        kept.add(set.cursor.vertex());
      }
    }
  }

  private void hold(Run run, long bytes) {
    run.hold(bytes - heldBytes);
    heldBytes = bytes;
  }
}
