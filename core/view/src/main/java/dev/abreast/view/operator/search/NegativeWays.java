package dev.abreast.view.operator.search;

import dev.abreast.view.operator.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the vertices to which some walk from a search's start leads over a negative cost. It goes
 * through all that the start can reach, and the explorer notes those reads.
 */
final class NegativeWays {
  private static final int VERTEX_BYTES = 24;

  private final Explorer explorer;
  private final IntOpenHashSet reached = new IntOpenHashSet();
  private final IntOpenHashSet beyond = new IntOpenHashSet();
  private final IntArrayList open = new IntArrayList();

  /** The edges that are being followed, and whether they start beyond a negative cost. */
  private Explorer.@Nullable Onward edges;

  private boolean isBeyond;

  NegativeWays(Explorer explorer, int source) {
    this.explorer = explorer;
    reached.add(source);
    open.add(source);
  }

  /** Takes one step, and says whether it has finished. */
  boolean proceed(Run run) {
    Explorer.Onward current = edges;
    if (current == null) {
      if (open.isEmpty()) {
        return true;
      }
      int vertex = open.popInt();
      isBeyond = beyond.contains(vertex);
      edges = explorer.from(new Trail(vertex));
    } else if (!current.advance(run)) {
      edges = null;
    } else {
      Trail step = current.take(run);
      if (step != null) {
        arriveAt(step.vertex);
      }
    }
    return false;
  }

  private void arriveAt(int vertex) {
    boolean isNewlyBeyond = (isBeyond || explorer.wasNegative()) && beyond.add(vertex);
    if (reached.add(vertex) || isNewlyBeyond) {
      open.add(vertex);
    }
  }

  boolean leadTo(int vertex) {
    return beyond.contains(vertex);
  }

  long bytes() {
    return (long) VERTEX_BYTES * reached.size();
  }
}
