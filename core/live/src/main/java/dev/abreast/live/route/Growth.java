package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;

/** What a graph's growth may have added to a view's cost, though its sieves held all of it back. */
public final class Growth {
  private Growth() {}

  /** About how many vertices and edges it has. */
  public static long sizeOf(Snapshot graph) {
    return graph.estimates().vertices(null) + graph.estimates().edges(null);
  }

  /** Takes each new element to cost as much as the old ones did, and one step at the least. */
  public static long scale(long work, long sizeThen, long sizeNow) {
    double workAnElement = Math.max(1, (double) work / Math.max(1, sizeThen));
    return work
        + (long) Math.min(Integer.MAX_VALUE, workAnElement * Math.max(0, sizeNow - sizeThen));
  }
}
