package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.view.watch.Router;

/**
 * The work of one pass over a batch, beyond what each of its changes is allowed. The rest grows
 * only with the commits themselves. This part is a product, of writes and the watches or the edges
 * that each reaches, so it needs limits.
 */
final class Excess {
  /** Routing has views start over only past this many times the excess at which it merges. */
  private static final int MERGES_A_FLOOD = 64;

  /** Even then, it must have cost at least one part in this many of what they would. */
  private static final int DEARER = 2;

  /** Each way, for one label and for any. */
  private static final int RELAYS_AN_EDGE = 4;

  private final long enoughToMerge;
  private long probed;
  private long walked;

  Excess(LiveOptions.Pacing pacing) {
    enoughToMerge = pacing.inboxChanges();
  }

  /** Counts a router's last slice. */
  void add(Router router) {
    probed += router.excessProbes;
    walked += router.excessEdges;
  }

  boolean callsForMerging() {
    return probed + walked > enoughToMerge;
  }

  /** Whether it has held others up for so long that some views may have to start over. */
  boolean isFlood() {
    return probed + walked > MERGES_A_FLOOD * enoughToMerge;
  }

  /** Whether views should start over, if routing has spent so much on them and that would. */
  boolean callsForStartingOver(long spent, long workToStartOver) {
    return isFlood() && DEARER * spent >= workToStartOver;
  }

  /** The same for views on which it has all been spent. */
  boolean callsForStartingOver(long workToStartOver) {
    return callsForStartingOver(probed + walked, workToStartOver);
  }

  /** Whether relays have walked more than if each vertex of the graph had changed once. */
  boolean hasWalkedTooFar(Snapshot graph) {
    long free = MERGES_A_FLOOD * enoughToMerge;
    return walked > free && walked > free + RELAYS_AN_EDGE * graph.estimates().edges(null);
  }
}
