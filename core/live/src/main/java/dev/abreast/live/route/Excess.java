package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.LiveOptions;
import dev.abreast.view.watch.Router;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The work of one pass over a batch, beyond what each of its changes is allowed. The rest grows
 * only with the commits themselves. This part is a product, of writes and the watches or the edges
 * that each reaches, so it needs limits.
 */
final class Excess {
  /** Views start over only past this many times the excess at which a batch is merged. */
  private static final int MERGES_A_FLOOD = 16;

  /** A key is flooded only if it has had this many costly events. */
  private static final int FLOODING_EVENTS = 8;

  /** Each way, for one label and for any. */
  private static final int RELAYS_AN_EDGE = 4;

  private final long enoughToMerge;
  private final Long2IntOpenHashMap costlyEvents = new Long2IntOpenHashMap(0);
  private long probed;
  private long walked;

  Excess(LiveOptions.Pacing pacing) {
    enoughToMerge = pacing.inboxChanges();
  }

  /** Counts a router's last slice. */
  void add(Router router) {
    probed += router.excessProbes;
    walked += router.excessEdges;
    for (int i = 0; i < router.costlyEvents.size(); i++) {
      costlyEvents.addTo(router.events.key(router.costlyEvents.getInt(i)), 1);
    }
  }

  boolean callsForMerging() {
    return probed + walked > enoughToMerge;
  }

  /** Whether it is time to have some views start over. */
  boolean isFlood() {
    return probed + walked > MERGES_A_FLOOD * enoughToMerge;
  }

  /** Whether those of a key should. */
  boolean floods(long key) {
    return isFlood() && costlyEvents.get(key) >= FLOODING_EVENTS;
  }

  /** Whether relays have walked more than if each vertex of the graph had changed once. */
  boolean hasWalkedTooFar(Snapshot graph) {
    long free = MERGES_A_FLOOD * enoughToMerge;
    return walked > free && walked > free + RELAYS_AN_EDGE * graph.estimates().edges(null);
  }
}
