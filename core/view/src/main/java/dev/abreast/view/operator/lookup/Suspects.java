package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Keys;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.eval.ValueHash;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.FlatTable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The <b>candidates</b> that the touches of one advance name: first elements, each with a source
 * that may have led to it or may lead to it now. Each is visited once. Touches of edges are taken
 * first, so that an edge found later, from a vertex whose properties changed, is known to be there
 * at both revisions.
 */
final class Suspects {
  /** Up to this many candidates are told apart without a table. */
  private static final int FEW = Scale.of(8, 1);

  private static final int CANDIDATE_BYTES = 96;
  private static final int FETCHED_TOGETHER = 32;
  private static final long LASTS = 1L << 31;

  private final Lookup lookup;
  private final PendingChanges touches;

  /** Two longs for each: its edge, and its source above {@link #LASTS} and its vertex. */
  private long[] candidates = new long[4];

  private int count;
  private @Nullable Set<Candidate> seen;
  private @Nullable LongOpenHashSet hubs;

  /**
   * How many at the front of the queue have been visited. All leave together, once there is a
   * table.
   */
  private int visited;

  /** How many of the next have had their vertices fetched. */
  private int fetched;

  /** Goes over the touches twice: for those of edges, and then for the others. */
  private int position = -1;

  private record Candidate(long ends, long edge) {
    /** An edge's handle holds its ends, which a plain sum of the two would cancel out. */
    @Override
    public int hashCode() {
      return (int) ValueHash.fold(ValueHash.fold(0, ends), edge);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Candidate that && ends == that.ends && edge == that.edge;
    }
  }

  Suspects(Run run, Lookup lookup) {
    this.lookup = lookup;
    touches = run.touches;

    advance();
  }

  boolean isDone() {
    return !hasCandidate() && !hasTouch();
  }

  /** Stops counting its memory, once it is done. */
  void leave(Run run) {
    if (seen != null) {
      run.hold((long) -CANDIDATE_BYTES * (seen.size() - FEW));
    }
  }

  /** Adds the candidates that the next touch names. */
  void takeTouch(Run run) {
    int index = position < touches.size() ? position : position - touches.size();
    advance();
    long key = touches.key(index);
    long mask = touches.mask(index);
    long detail = touches.detail(index);
    if (lookup.mayName(key, mask)) {
      lookup.suspect(run, detail, false, this);
    }
    for (int link = lookup.findsEdges() ? 0 : 1; link < lookup.chain.links.length; link++) {
      if (lookup.hasFound(link, key, mask, detail)) {
        Origins.suspect(run, lookup, lookup.found(link), (int) detail, this);
      }
    }
  }

  /**
   * Queues a candidate of the frame's source, unless the lookup has no such source or this advance
   * has had it already.
   *
   * @param lasts whether the source is known to lead there at both revisions
   */
  void add(Run run, int vertex, long edge, boolean lasts) {
    int source = lookup.findSource(run);
    if (source != FlatTable.NONE) {
      add(run, source, vertex, edge, lasts);
    }
  }

  /** The same for a source that is known by its number. */
  void add(Run run, int source, int vertex, long edge, boolean lasts) {
    long ends = ((long) source << Integer.SIZE) | vertex;
    if (isNew(run, ends, edge)) {
      if (2 * count == candidates.length) {
        candidates = Arrays.copyOf(candidates, Math.multiplyExact(count, 4));
      }
      candidates[2 * count] = edge;
      candidates[2 * count++ + 1] = lasts ? ends | LASTS : ends;
    }
  }

  /** Whether one is still to be visited, of which the next few methods tell. */
  boolean hasCandidate() {
    return visited < count;
  }

  /** Begins the visit to one. Where there are many, their vertices are fetched a run at a time. */
  void beginVisit(Run run) {
    int left = count - visited;
    if (fetched-- <= 0 && left > 1) {
      int together = Math.min(left, FETCHED_TOGETHER);
      run.graph().prefetch(together, i -> (int) (endsOf(visited + i) & ~LASTS));
      fetched = together - 1;
    }
  }

  int source() {
    return (int) (endsOf(visited) >> Integer.SIZE);
  }

  int vertex() {
    return (int) (endsOf(visited) & ~LASTS);
  }

  long edge() {
    return candidates[2 * visited];
  }

  boolean lasts() {
    return (endsOf(visited) & LASTS) != 0;
  }

  void nextCandidate() {
    if (++visited == count && seen != null) {
      visited = 0;
      count = 0;
    }
  }

  private long endsOf(int candidate) {
    return candidates[2 * candidate + 1];
  }

  /** Whether this is the first time that a link comes to this vertex with many edges. */
  boolean isNewHub(int link, int vertex) {
    hubs = hubs == null ? new LongOpenHashSet(2) : hubs;
    return hubs.add(((long) link << Integer.SIZE) | vertex);
  }

  private boolean isNew(Run run, long ends, long edge) {
    if (seen == null && count < FEW) {
      for (int i = 0; i < count; i++) {
        if (candidates[2 * i] == edge && (endsOf(i) & ~LASTS) == ends) {
          return false;
        }
      }
      return true;
    }
    if (seen == null) {
      seen = new ObjectOpenHashSet<>(8 * FEW);
      for (int i = 0; i < count; i++) {
        seen.add(new Candidate(endsOf(i) & ~LASTS, candidates[2 * i]));
      }
    }
    boolean isNew = seen.add(new Candidate(ends, edge));
    run.hold(isNew ? CANDIDATE_BYTES : 0);
    return isNew;
  }

  private boolean hasTouch() {
    return position < 2 * touches.size();
  }

  private void advance() {
    int count = touches.size();
    do {
      position++;
    } while (hasTouch()
        && Keys.concernsEdges(touches.key(position < count ? position : position - count))
            != (position < count));
  }
}
