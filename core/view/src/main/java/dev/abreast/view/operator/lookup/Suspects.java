package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Keys;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.row.Row;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far a lookup has come with the touches of one advance. Each candidate that they name is
 * visited once. Touches of edges are taken first, so that an edge found later, from a vertex whose
 * properties changed, is known to be there at both revisions.
 */
final class Suspects {
  /** Up to this many candidates are told apart without a table. */
  private static final int FEW = 8;

  /** The rows of the first candidate's source, and how many have been joined with it. */
  List<Row> rows = List.of();

  int nextRow;

  /** Whether any edge of a source came, went or changed. */
  boolean anyEdge;

  private final PendingChanges touches;
  private final List<Candidate> candidates = new ArrayList<>(1);
  private int visited;
  private @Nullable Set<Candidate> seen;
  private @Nullable IntOpenHashSet hubs;

  /** Goes over the touches twice: for those of edges, and then for the others. */
  private int position = -1;

  Suspects(PendingChanges touches) {
    this.touches = touches;
    advance();
  }

  boolean hasTouch() {
    return position < 2 * touches.size();
  }

  /** The index of the next touch. */
  int takeTouch() {
    int index = position % touches.size();
    advance();
    return index;
  }

  /** Queues a candidate, unless this advance has had it already. */
  void add(Candidate candidate) {
    if (seen == null && candidates.size() == FEW) {
      seen = new ObjectOpenHashSet<>(candidates);
    }
    if (seen == null ? !candidates.contains(candidate) : seen.add(candidate)) {
      candidates.add(candidate);
    }
  }

  /** The first candidate that is still to be visited. */
  @Nullable Candidate candidate() {
    return visited < candidates.size() ? candidates.get(visited) : null;
  }

  void nextCandidate() {
    visited++;
    nextRow = 0;
  }

  /** Whether this is the first time that the advance comes to this vertex with many edges. */
  boolean isNewHub(int vertex) {
    hubs = hubs == null ? new IntOpenHashSet(2) : hubs;
    return hubs.add(vertex);
  }

  private void advance() {
    do {
      position++;
    } while (hasTouch()
        && Keys.concernsEdges(touches.key(position % touches.size()))
            != (position < touches.size()));
  }
}
