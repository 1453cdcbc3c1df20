package dev.abreast.view.operator;

import dev.abreast.graph.Keys;
import dev.abreast.view.row.Row;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far a lookup has come with the touches of one advance. Each candidate that they name is
 * visited once. Touches of edges are taken first, so that an edge found later, from a vertex whose
 * properties changed, is known to be there at both revisions.
 */
final class Suspects {
  final ArrayDeque<Candidate> candidates = new ArrayDeque<>(1);

  /** The rows of the first candidate's source, and how many have been joined with it. */
  List<Row> rows = List.of();

  int nextRow;

  /** Whether any edge of a source came, went or changed. */
  boolean anyEdge;

  private final Touches touches;
  private @Nullable Set<Object> seen;

  /** Goes over the touches twice: for those of edges, and then for the others. */
  private int position = -1;

  Suspects(Touches touches) {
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

  /** Whether this is the first time that the advance asks about this thing. */
  boolean isNew(Object thing) {
    // No single touch names anything twice.
    if (touches.size() == 1) {
      return true;
    }
    seen = seen == null ? new ObjectOpenHashSet<>(4) : seen;
    return seen.add(thing);
  }

  private void advance() {
    do {
      position++;
    } while (hasTouch()
        && Keys.concernsEdges(touches.key(position % touches.size()))
            != (position < touches.size()));
  }
}
