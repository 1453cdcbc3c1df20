package dev.abreast.view.operator.search;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.search.PathSearch.Found;
import dev.abreast.view.operator.walk.Readers;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The paths of one search, what they were read from, and what can repair them. */
final class KeptSearch {
  /** With the watch that it needs. */
  static final int READ_BYTES = 140;

  private static final int BYTES = 120;
  private static final long[] NO_READS = {};

  /** The reads of a tracked step may repeat those that it has, so a search clears them out. */
  private static final int MOST_TRACKED_REPAIRS = 64;

  final int number;

  Collection<Found> found = List.of();
  long expiryMillis = Long.MAX_VALUE;
  @Nullable CostCheck costs;

  /** Those of its search, and then those of each repair. */
  private final List<long[]> reads = new ArrayList<>(1);

  private long readCount;

  /** The explorer of its search, and what that left. It has distances, a corridor or neither. */
  private @Nullable Explorer explorer;

  private @Nullable Distances distances;
  private @Nullable Corridor corridor;

  KeptSearch(int number) {
    this.number = number;
  }

  /** Without its paths, which are counted one by one. */
  long bytes() {
    return BYTES
        + READ_BYTES * readCount
        + (distances == null ? 0 : distances.bytes())
        + (corridor == null ? 0 : corridor.bytes());
  }

  /** Must hear of every touch, and says whether it concerns a watch that is not among its reads. */
  boolean hear(long key, long detail, Snapshot graph) {
    return (costs != null && costs.hear(key))
        || (corridor != null && corridor.isNear(key, detail, graph));
  }

  boolean hasOwnWatches() {
    return corridor != null || costs != null;
  }

  /** Makes it search again when it is next refreshed. */
  void spoil() {
    explorer = null;
  }

  /** Takes in some of the run's touches. If it returns null, the search must run again. */
  Distances.@Nullable Repaired repair(
      Run run, SearchStep step, IntList touches, Readers<KeptSearch> readers) {
    Explorer own = explorer;
    Distances.Repaired repaired = null;
    if (own != null
        && !(step.isTracked && reads.size() > MOST_TRACKED_REPAIRS)
        && (costs == null || costs.repair(run, touches))) {
      if (corridor != null) {
        repaired = corridor.repair(run, touches) ? Distances.Repaired.NOTHING : null;
      } else if (distances != null) {
        repaired = distances.repair(run, touches);
      }
    }
    if (own == null || repaired == null) {
      distances = null;
    } else {
      addReads(run, own.takeReads(), readers);
    }
    return repaired;
  }

  /** Takes over all but the paths from a search. New watches come first, so none lapses. */
  void adopt(Run run, PathSearch done, Readers<KeptSearch> readers) {
    Watches watches = run.watches;
    if (watches == null) {
      return;
    }
    explorer = done.explorer;
    distances = done.distances();
    Corridor next = done.corridor();
    if (next != null) {
      next.watch(run, corridor);
      corridor = null;
    }
    if (done.costs != null) {
      done.costs.watch(watches, costs);
      costs = null;
    }
    releaseOwn(watches);
    corridor = next;
    costs = done.costs;
    replaceReads(run, done.explorer.takeReads(), readers);
  }

  /** Ends all its watches. */
  void drop(Run run, Readers<KeptSearch> readers) {
    if (run.watches != null) {
      releaseOwn(run.watches);
      replaceReads(run, new Reads(), readers);
    }
  }

  /** Ends the watches that it holds apart from its reads. */
  void releaseOwn(Watches watches) {
    if (corridor != null) {
      corridor.release(watches);
    }
    if (costs != null) {
      costs.release(watches);
    }
    corridor = null;
    costs = null;
  }

  private void addReads(Run run, Reads more, Readers<KeptSearch> readers) {
    expiryMillis = Math.min(expiryMillis, more.expiryMillis());
    if (more.size() > 0) {
      reads.add(more.triples());
      readCount += more.size();
      readers.replace(this, NO_READS, reads.getLast(), requireNonNull(run.watches));
    }
  }

  private void replaceReads(Run run, Reads fresh, Readers<KeptSearch> readers) {
    List<long[]> old = List.copyOf(reads);
    reads.clear();
    readCount = 0;
    expiryMillis = Long.MAX_VALUE;
    addReads(run, fresh, readers);
    old.forEach(each -> readers.replace(this, each, NO_READS, requireNonNull(run.watches)));
  }
}
