package dev.abreast.view.operator.search;

import dev.abreast.graph.Cursor;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Edges;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The vertices near one end of a search, each with a lower bound on its distance from that end. All
 * others count as being at the radius. The invariant: <b>no step leads to a vertex by less than its
 * distance</b>. A step that gets dearer or goes leaves that true.
 */
final class Ball {
  /** What {@link #distances} gives for a vertex that is not inside. */
  static final double OUTSIDE = -1;

  /** For a vertex in a table that is about half full. */
  static final int VERTEX_BYTES = 24;

  /** A vertex that waits to be gone on from, and how many steps led to it. */
  record Visit(double distance, int vertex, int hops) implements Comparable<Visit> {
    @Override
    public int compareTo(Visit other) {
      return Double.compare(distance, other.distance);
    }
  }

  /** Those that lead outwards. Around the target, they are taken against their direction. */
  final Edges edges;

  final Int2DoubleOpenHashMap distances = new Int2DoubleOpenHashMap();
  double radius;

  final boolean isAroundSource;

  Ball(Edges searched, boolean isAroundSource) {
    this.edges = isAroundSource ? searched : searched.reversed();
    this.isAroundSource = isAroundSource;
    distances.defaultReturnValue(OUTSIDE);
  }

  /** The {@linkplain Weights weight} of a step that leads outwards. */
  double weigh(
      Run run, Explorer explorer, int inner, long edge, int outer, @Nullable Cursor cursor) {
    return isAroundSource
        ? explorer.weigh(run, inner, edge, outer, cursor)
        : explorer.weigh(run, outer, edge, inner, cursor);
  }
}
