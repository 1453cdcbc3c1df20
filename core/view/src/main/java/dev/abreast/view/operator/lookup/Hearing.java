package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.ForeignKey;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Route;
import dev.abreast.view.watch.Watches;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The aspects that a lookup watches. They depend on the names that the graph had when the lookup
 * began, so they are nearly always the same for all views of a plan, which share this.
 */
final class Hearing {
  final Chain chain;

  /** Whether watches follow rows, each with its own sieve, and not sources. */
  final boolean isByRow;

  /** For the keys of its sources. */
  final long mask;

  /** All that may name a first element, and all that is watched of any vertex found. */
  final long heard;

  final long heardOfFound;

  private final long relayedMask;

  /** For each link: the aspects of its edges, and then those of its vertices. */
  private final long[] linkMasks;

  private Hearing(Lookup lookup, boolean isByRow, Snapshot graph) {
    this.isByRow = isByRow;
    chain = lookup.chain;
    mask = Keys.EXISTENCE | lookup.ownMask(graph);
    relayedMask = lookup.relayedMask(graph);
    linkMasks = new long[2 * chain.links.length];
    long all = mask;
    long ofFound = 0;
    for (int link = 0; link < chain.links.length; link++) {
      LookupStep step = chain.links[link].step();
      linkMasks[2 * link] = Keys.EXISTENCE | step.mask(Load.Kind.EDGE_PROPERTY, graph);
      linkMasks[2 * link + 1] = step.mask(Load.Kind.VERTEX_PROPERTY, graph);
      all |= chain.links[link].route() == null ? 0 : routeMask(link);
      ofFound |= chain.watchesFound(link) ? foundMask(link) : 0;
    }
    heard = all;
    heardOfFound = ofFound;
  }

  /** A race between two threads costs only sharing. */
  static Hearing of(Lookup lookup, boolean isByRow, Snapshot graph) {
    var fresh = new Hearing(lookup, isByRow, graph);
    @Nullable Hearing[] last = lookup.chain.lastHearings;
    Hearing known = last[isByRow ? 1 : 0];
    if (known != null
        && known.mask == fresh.mask
        && known.relayedMask == fresh.relayedMask
        && Arrays.equals(known.linkMasks, fresh.linkMasks)) {
      return known;
    }
    last[isByRow ? 1 : 0] = fresh;
    return fresh;
  }

  /** For the watch on each vertex that a link finds. */
  long foundMask(int link) {
    long aspects = chain.links[link].watchesProperties() ? linkMasks[2 * link + 1] : 0;
    for (Chain.Link later : chain.links) {
      aspects |= later.parent() == link && later.isFromHub() ? Keys.EXISTENCE : 0;
    }
    return aspects;
  }

  /** For the keys by which the changes of a link after the head come back. */
  long routeMask(int link) {
    return linkMasks[2 * link] | relayedOfVertices(link);
  }

  void setRelays(Watches watches, boolean on) {
    if (relayedMask != 0) {
      chain.head.relays().forEach(relay -> watches.relay(relay, relayedMask, on));
    }
    for (Load load : chain.head.loads) {
      ForeignKey key = load.foreignKey();
      if (key != null) {
        watches.relay(new Relay.OfForeignKey(key, chain.hop(0).leg()), Keys.EXISTENCE, on);
      }
    }
    for (int link = 1; link < chain.links.length; link++) {
      Route route =
          chain.links[link].isFromHub() ? Route.from(chain.hop(link).leg()) : chain.route(link);
      watches.relay(new Relay.Back(route, true), linkMasks[2 * link], on);
      if (relayedOfVertices(link) != 0) {
        watches.relay(new Relay.Back(route, false), relayedOfVertices(link), on);
      }
    }
  }

  private long relayedOfVertices(int link) {
    return chain.links[link].watchesProperties() ? 0 : linkMasks[2 * link + 1];
  }
}
