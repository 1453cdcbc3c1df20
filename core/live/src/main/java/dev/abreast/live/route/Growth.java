package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.lookup.Extent;

/**
 * What a graph's growth may have added to a view's cost, though its sieves held all of it back. It
 * holds the sizes at the view's last evaluation from nothing.
 */
public record Growth(long graphSize, Extent extent, long extentSize) {
  public static Growth from(Snapshot graph, Extent extent) {
    return new Growth(sizeOf(graph), extent, extent.sizeIn(graph.estimates()));
  }

  /** About how many vertices and edges it has. */
  static long sizeOf(Snapshot graph) {
    return graph.estimates().vertices(null) + graph.estimates().edges(null);
  }

  /**
   * Takes each new element to cost as much as the old ones did, and one step at the least. The
   * view's own labels and types may have grown more than the graph, if others have shrunk.
   *
   * @param sizeNow what the graph has gained beyond this is left out
   */
  public long scale(long work, Snapshot graph, long sizeNow) {
    long leftOut = Math.max(0, sizeOf(graph) - sizeNow);
    long added =
        Math.max(sizeNow - graphSize, extent.sizeIn(graph.estimates()) - leftOut - extentSize);
    double workAnElement = Math.max(1, (double) work / Math.max(1, graphSize));
    return work + (long) Math.min(Integer.MAX_VALUE, workAnElement * Math.max(0, added));
  }
}
