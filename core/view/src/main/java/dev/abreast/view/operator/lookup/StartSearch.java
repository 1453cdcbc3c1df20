package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices that have all of some {@linkplain dev.abreast.graph.Terms#areStarts starts},
 * without reading any. It counts the starts' entries side by side, gathers those of the first to
 * end, and keeps of them what each further one has too. A start that is too common to pay for that
 * is left to the seek's tests. While it is under way, it holds the place of its walk's list.
 */
final class StartSearch implements Walk.Listed {
  /** Fetching and testing one vertex costs about as much as reading this many entries. */
  private static final int ENTRIES_A_VERTEX = Scale.of(32, 2);

  private static final class Range {
    final String start;
    final Cursor cursor = new Cursor();
    long counted;

    Range(String start) {
      this.start = start;
    }
  }

  private final SeekStep step;
  private final List<Range> waiting = new ArrayList<>();
  private @Nullable Range reading;

  /** Those with all the starts that have been read, and those of them with the next so far. */
  private @Nullable VertexSet found;

  private VertexSet kept = new VertexSet();
  private long heldBytes;

  private StartSearch(Run run, SeekStep step, List<String> starts) {
    this.step = step;
    starts.forEach(start -> waiting.add(rewound(run, new Range(start))));
    reading = waiting.size() == 1 ? waiting.removeFirst() : null;
  }

  /** As {@link Lookup#open}. */
  static boolean open(Run run, Walk walk, SeekStep step, String term, @Nullable Shortlist best) {
    StartSearch search =
        walk.listed instanceof StartSearch begun
            ? begun
            : new StartSearch(run, step, step.startsBeside(term, run));
    walk.listed = search;
    VertexSet all = search.proceed(run);
    if (all == null) {
      return false;
    }

    if (best == null || !new IndexSearch(run, walk, step, best.bound()).openAmong(all, best)) {
      walk.listed = all.listed(run.graph());
    }
    return true;
  }

  @Override
  public boolean advance(Walk walk) {
    throw new IllegalStateException("the walk is not open yet");
  }

  /** Does a slice of the work, and returns what it has found if that was the last. */
  private @Nullable VertexSet proceed(Run run) {
    for (long end = run.sliceEnd(); run.work() < end; ) {
      if (reading != null) {
        read(run, reading.cursor);
      } else if (!count(run)) {
        hold(run, 0);
        return found;
      }
    }
    hold(run, kept.bytes() + (found == null ? 0 : found.bytes()));
    return null;
  }

  /** Counts on in the range that is behind, or returns false if no other is worth reading. */
  private boolean count(Run run) {
    if (waiting.isEmpty()) {
      return false;
    }
    Range least = Collections.min(waiting, Comparator.comparingLong(range -> range.counted));
    if (found != null && least.counted >= (long) ENTRIES_A_VERTEX * found.size()) {
      return false;
    }
    if (least.cursor.next()) {
      int entries = 1 + least.cursor.skipSome();
      least.counted += entries;
      run.charge(1 + entries / IndexSearch.COUNTED_A_UNIT);
    } else {
      waiting.remove(least);
      reading = rewound(run, least);
    }
    return true;
  }

  private void read(Run run, Cursor cursor) {
    run.charge(1);
    for (int i = 0; i < IndexSearch.COUNTED_A_UNIT; i++) {
      if (!cursor.next()) {
        found = kept;
        kept = new VertexSet();
        reading = null;
        return;
      }
      if (found == null || found.remove(cursor.vertex())) {
        kept.add(cursor.vertex());
      }
    }
  }

  private Range rewound(Run run, Range range) {
    run.graph().indexes().verticesStarting(step.indexOfValues(), range.start, range.cursor);
    return range;
  }

  private void hold(Run run, long bytes) {
    run.hold(bytes - heldBytes);
    heldBytes = bytes;
  }
}
