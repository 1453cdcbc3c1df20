package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * What routing has found in a run of revisions, each taken by itself.
 *
 * @param widenings those of the {@link dev.abreast.view.watch.Interest} before any event was made
 * @param learntMillis when the node learnt of the first of the revisions
 * @param slices in the order of their revisions
 */
record Sweep(long after, Snapshot upTo, long widenings, long learntMillis, List<Slice> slices) {
  /**
   * Some events, and the views that they concern.
   *
   * @param hits each view, followed by the index of its event
   * @param burdens whether dear sieves were passed over
   */
  record Slice(Events events, IntArrayList hits, boolean burdens) {}
}
