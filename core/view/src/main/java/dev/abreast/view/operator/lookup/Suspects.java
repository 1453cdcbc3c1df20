package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Keys;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.FlatTable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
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

  /**
   * A candidate's edge is its weight. Its note has its source above {@link #LASTS} and its vertex.
   */
  private final RowQueue candidates;

  private @Nullable FlatTable seen;
  private @Nullable LongOpenHashSet hubs;

  /** How many at the front of the queue have been visited. They leave once there is a table. */
  private int visited;

  /** How many of the next have had their vertices fetched. */
  private int fetched;

  /** Goes over the touches twice: for those of edges, and then for the others. */
  private int position = -1;

  Suspects(Run run, Lookup lookup) {
    this.lookup = lookup;
    touches = run.touches;
    candidates = run.newQueue(0);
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
    for (FoundVertices each = lookup.found; each != null; each = each.next) {
      if ((each.link > 0 || lookup.findsEdges()) && each.mayConcern(key, mask, detail)) {
        Origins.suspect(run, lookup, each, (int) detail, this);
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
      candidates.addNulls(edge);
      candidates.setNote(candidates.size() - 1, lasts ? ends | LASTS : ends);
    }
  }

  /** Whether one is still to be visited, of which the next few methods tell. */
  boolean hasCandidate() {
    return visited < candidates.size();
  }

  /** Begins the visit to one. Where there are many, their vertices are fetched a run at a time. */
  void beginVisit(Run run) {
    int left = candidates.size() - visited;
    if (fetched-- <= 0 && left > 1) {
      int count = Math.min(left, FETCHED_TOGETHER);
      run.graph().prefetch(count, i -> (int) (candidates.note(visited + i) & ~LASTS));
      fetched = count - 1;
    }
  }

  int source() {
    return (int) (candidates.note(visited) >> Integer.SIZE);
  }

  int vertex() {
    return (int) (candidates.note(visited) & ~LASTS);
  }

  long edge() {
    return candidates.weight(visited);
  }

  boolean lasts() {
    return (candidates.note(visited) & LASTS) != 0;
  }

  void nextCandidate(Run run) {
    for (visited++; seen != null && visited > 0; visited--) {
      candidates.removeFirst(run);
    }
  }

  /** Whether this is the first time that a link comes to this vertex with many edges. */
  boolean isNewHub(int link, int vertex) {
    hubs = hubs == null ? new LongOpenHashSet(2) : hubs;
    return hubs.add(((long) link << Integer.SIZE) | vertex);
  }

  private boolean isNew(Run run, long ends, long edge) {
    if (seen == null && candidates.size() < FEW) {
      for (int i = 0; i < candidates.size(); i++) {
        if (candidates.weight(i) == edge && (candidates.note(i) & ~LASTS) == ends) {
          return false;
        }
      }
      return true;
    }
    if (seen == null) {
      seen = new FlatTable(1, 0);
      for (int i = 0; i < candidates.size(); i++) {
        note(run, seen, candidates.note(i) & ~LASTS, candidates.weight(i));
      }
    }
    int size = seen.size();
    note(run, seen, ends, edge);
    run.hold((long) CANDIDATE_BYTES * (seen.size() - size));
    return seen.size() > size;
  }

  private void note(Run run, FlatTable table, long ends, long edge) {
    LookupStep step = lookup.chain.head;
    run.setInteger(step.sourceSlot(), ends);
    var _ = table.findOrAdd(edge, run, step.sourceOnly);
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
