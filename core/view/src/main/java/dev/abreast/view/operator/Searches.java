package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.operator.PathSearch.Found;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBags;
import dev.abreast.view.row.RowTable;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the paths of a {@link SearchStep} with what they were read from. Rows that ask for the same
 * search share one entry. When a read is touched, the entry's {@link Distances} mostly bring its
 * paths up to date; otherwise it searches again, and emits the difference.
 */
final class Searches extends Operator {
  /** With the watch that it needs. */
  static final int READ_BYTES = 140;

  private static final int ENTRY_BYTES = 120;
  private static final long[] NO_READS = {};

  private final SearchStep step;

  /** Numbers the entries, by the values in {@link SearchStep#given}. */
  private final RowTable keys = new RowTable(0);

  private final RowBags rows = new RowBags();
  private final Int2ObjectOpenHashMap<Entry> entries = new Int2ObjectOpenHashMap<>(1);
  private final Readers<Entry> readers = new Readers<>();

  /** No entry expires before this. */
  private long expiryMillis = Long.MAX_VALUE;

  private static final class Entry {
    final int number;

    /** Those of its search, and then those of each repair. */
    final List<long[]> reads = new ArrayList<>(1);

    Collection<Found> found = List.of();
    @Nullable Distances distances;
    long expiryMillis = Long.MAX_VALUE;
    long readCount;

    Entry(int number) {
      this.number = number;
    }

    /** Without its paths, which are counted one by one. */
    long bytes() {
      return ENTRY_BYTES + READ_BYTES * readCount + (distances == null ? 0 : distances.bytes());
    }
  }

  /** Paths that came or went, to be joined with some rows. */
  private static final class Change {
    final @Nullable Object[] key;
    final List<Row> rows;
    final Iterator<Found> paths;
    final int sign;

    /** The path that is being joined, and the rows that it has yet to be joined with. */
    @Nullable Found path;

    Iterator<Row> untold = Collections.emptyIterator();

    Change(@Nullable Object[] key, List<Row> rows, Collection<Found> paths, int sign) {
      this.key = key;
      this.rows = rows;
      this.paths = paths.iterator();
      this.sign = sign;
    }

    /** Whether there is another row for {@link #path}, which it moves on if need be. */
    boolean hasNext() {
      while (!untold.hasNext() && paths.hasNext()) {
        path = paths.next();
        untold = rows.iterator();
      }
      return untold.hasNext();
    }
  }

  Searches(SearchStep step) {
    this.step = step;
  }

  @Override
  void begin(Run run) {
    for (int i = 0; i < run.touches.size(); i++) {
      int touch = i;
      readers.forEach(
          run.touches.key(i), run.touches.detail(i), entry -> touchesOf(run, entry).add(touch));
    }
    if (expiryMillis <= run.clockMillis()) {
      expiryMillis = Long.MAX_VALUE;
      for (Entry entry : entries.values()) {
        if (entry.expiryMillis <= run.clockMillis()) {
          touchesOf(run, entry);
        } else {
          expiryMillis = Math.min(expiryMillis, entry.expiryMillis);
        }
      }
    }
  }

  @Override
  Task newTask() {
    return new Work();
  }

  @Override
  long nextThresholdMillis() {
    return expiryMillis;
  }

  @Override
  void release(Watches watches) {
    readers.release(watches);
  }

  /** Marks an entry as stale. */
  private IntList touchesOf(Run run, Entry entry) {
    Work work = (Work) run.task(step);
    work.busy = true;
    return work.stale.computeIfAbsent(entry, _ -> new IntArrayList(2));
  }

  private final class Work extends Task {
    final Object2ObjectLinkedOpenHashMap<Entry, IntList> stale =
        new Object2ObjectLinkedOpenHashMap<>(1);

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
    private final ArrayDeque<Change> changes = new ArrayDeque<>(0);

    /** The entries that lost their last row. One may yet get another in this advance. */
    private final IntArrayList emptied = new IntArrayList(0);

    /** The search in progress, its entry, and that one's key. */
    private @Nullable PathSearch search;

    private @Nullable Entry searched;
    private @Nullable Object[] key = {};

    @Override
    void accept(Run run, long weight) {
      if (step.source.scalar().eval(run) != null
          && (step.target == null || step.target.scalar().eval(run) != null)) {
        waiting.add(new Waiting(run, step.input, weight));
        busy = true;
      }
    }

    @Override
    void work(Run run) {
      PathSearch current = search;
      if (!changes.isEmpty()) {
        tell(run, changes.getFirst());
      } else if (current != null) {
        run.restore(step.given, key);
        if (current.proceed()) {
          search = null;
          conclude(run, requireNonNull(searched), current);
        }
      } else if (!stale.isEmpty()) {
        Entry entry = stale.firstKey();
        refresh(run, entry, stale.removeFirst());
      } else {
        admit(run, waiting.getFirst());
      }
      busy = !changes.isEmpty() || search != null || !stale.isEmpty() || !waiting.isEmpty();
    }

    @Override
    void end(Run run) {
      emptied.forEach(number -> dropIfEmpty(run, number));
    }

    /** Joins a row with its entry's paths, or begins the search for them. */
    private void admit(Run run, Waiting row) {
      run.restore(step.input, row.values);
      key = run.capture(step.given);
      int number = keys.findOrAdd(key);
      Entry entry = entries.get(number);
      if (entry == null) {
        if (run.watches == null && searched != null) {
          dropIfEmpty(run, searched.number);
        }
        entry = new Entry(number);
        entries.put(number, entry);
        run.hold(entry.bytes());
        run.holdGrowth(keys);
        search(run, entry);
        return;
      }
      waiting.removeFirst().leave(run);
      @Nullable Object[] rest = run.capture(step.carried);
      changes.add(new Change(key, List.of(new Row(rest, row.weight)), entry.found, 1));
      if (run.watches != null) {
        rows.add(number, rest, row.weight);
        run.holdGrowth(rows);
        if (rows.isEmpty(number)) {
          emptied.add(number);
        }
      }
    }

    private void refresh(Run run, Entry entry, IntList touches) {
      key = keys.key(entry.number);
      run.restore(step.given, key);
      long oldBytes = entry.bytes();
      Distances distances = entry.distances;
      Distances.Repaired repaired = distances == null ? null : distances.repair(run, touches);
      if (distances == null || repaired == null) {
        entry.distances = null;
        run.hold(entry.bytes() - oldBytes);
        search(run, entry);
        return;
      }
      addReads(run, entry, distances.explorer.takeReads());
      entry.found.addAll(repaired.came());
      repaired.went().forEach(entry.found::remove);
      run.hold(entry.bytes() - oldBytes + bytesOf(repaired.came()) - bytesOf(repaired.went()));
      announce(entry, repaired.came(), repaired.went());
    }

    private void search(Run run, Entry entry) {
      int source = (Integer) requireNonNull(step.source.scalar().eval(run));
      int target =
          step.target != null
              ? (Integer) requireNonNull(step.target.scalar().eval(run))
              : Snapshot.NONE;
      searched = entry;
      search = new PathSearch(run, step, source, target);
    }

    private void conclude(Run run, Entry entry, PathSearch done) {
      long oldBytes = entry.bytes();
      entry.distances = done.distances();
      replaceReads(run, entry, done.explorer.takeReads());
      run.hold(entry.bytes() - oldBytes - bytesOf(entry.found));
      if (!rows.isEmpty(entry.number)) {
        announce(entry, without(done.found, entry.found), without(entry.found, done.found));
      }
      entry.found = done.found;
    }

    private void announce(Entry entry, List<Found> came, List<Found> went) {
      if (!came.isEmpty() || !went.isEmpty()) {
        List<Row> all = rows.rows(entry.number);
        changes.add(new Change(key, all, came, 1));
        changes.add(new Change(key, all, went, -1));
      }
    }

    private void tell(Run run, Change change) {
      for (long end = run.sliceEnd(); run.work() < end && change.hasNext(); ) {
        Row row = change.untold.next();
        Found path = requireNonNull(change.path);
        run.charge(1);
        run.restore(step.given, change.key);
        run.restore(step.carried, row.values());
        run.set(step.slots.end(), path.end());
        run.set(step.slots.path(), path.edges());
        run.set(step.slots.error(), path.error());
        step.emit(run, change.sign * row.weight());
      }
      if (!change.hasNext()) {
        changes.removeFirst();
      }
    }
  }

  private void dropIfEmpty(Run run, int number) {
    Entry entry = rows.isEmpty(number) ? entries.remove(number) : null;
    if (entry != null) {
      run.hold(-entry.bytes() - bytesOf(entry.found));
      replaceReads(run, entry, new Reads());
      keys.remove(number);
      run.holdGrowth(keys);
    }
  }

  private void addReads(Run run, Entry entry, Reads reads) {
    if (reads.size() > 0) {
      entry.reads.add(reads.triples());
      entry.readCount += reads.size();
      readers.replace(entry, NO_READS, entry.reads.getLast(), requireNonNull(run.watches));
    }
  }

  /** The new come first, so that a key in both stays watched. */
  private void replaceReads(Run run, Entry entry, Reads reads) {
    List<long[]> old = List.copyOf(entry.reads);
    entry.reads.clear();
    entry.readCount = 0;
    addReads(run, entry, reads);
    old.forEach(each -> readers.replace(entry, each, NO_READS, requireNonNull(run.watches)));
    entry.expiryMillis = reads.expiryMillis();
    expiryMillis = Math.min(expiryMillis, entry.expiryMillis);
  }

  private static long bytesOf(Collection<Found> paths) {
    return paths.stream().mapToLong(Found::bytes).sum();
  }

  /** Paths whose edges nobody reads can be equal, so each of {@code others} cancels only one. */
  private static List<Found> without(Collection<Found> paths, Collection<Found> others) {
    var counts = new Object2IntOpenHashMap<Found>(others.size());
    others.forEach(path -> counts.addTo(path, 1));
    List<Found> rest = new ArrayList<>();
    for (Found path : paths) {
      if (counts.addTo(path, -1) <= 0) {
        rest.add(path);
      }
    }
    return rest;
  }
}
