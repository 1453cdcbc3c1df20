package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.operator.Step;
import dev.abreast.view.watch.Route;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive steps that one {@link Lookup} runs as a whole: a <b>head</b>, and hops that go on
 * from a vertex of the chain and mostly find one edge. Only the head's input is kept. A change
 * further on is {@linkplain Relay.Back walked back} to the <b>first element</b>, which is what the
 * head found, and the lookup binds all of that element's matches at both revisions. A plain step is
 * a chain of one. It is immutable.
 */
public final class Chain {
  private static final int MOST_LINKS = 6;

  /**
   * One step of a chain.
   *
   * @param parent the link that finds the vertex from which this one goes on
   * @param watchesFound whether each vertex that it finds needs a watch of its own
   * @param route how its changes come back to the head's keys, unless it is the head
   * @param waysBack about how many first elements lead to a vertex that it finds
   */
  record Link(
      LookupStep step, int parent, boolean watchesFound, @Nullable Route route, double waysBack) {}

  final Link[] links;
  final LookupStep head;
  final LookupStep last;

  /** The slots that it writes and that later steps read. */
  final int[] output;

  /** Whether a write to a vertex can concern it by a watch on that vertex. */
  final boolean watchesVertices;

  /** Without its last link, unless that is the head. */
  private final @Nullable Chain shorter;

  private Chain(@Nullable Chain shorter, Link link) {
    this.shorter = shorter;
    links = shorter == null ? new Link[1] : Arrays.copyOf(shorter.links, shorter.links.length + 1);
    links[links.length - 1] = link;
    head = links[0].step;
    last = link.step;
    BitSet written = new BitSet();
    Arrays.stream(links).forEach(each -> written.or(Step.slotSet(each.step.output)));
    written.and(last.liveOut);
    output = written.stream().toArray();
    watchesVertices = Arrays.stream(links).anyMatch(Link::watchesFound);
  }

  /** Gives each lookup of a finished plan the longest chain that it may be the head of. */
  public static void linkAll(List<Step> steps) {
    Map<Step, Integer> feeders = new HashMap<>();
    steps.forEach(step -> step.successors().forEach(next -> feeders.merge(next, 1, Integer::sum)));
    for (Step step : steps) {
      if (step instanceof LookupStep head) {
        double waysBack = head instanceof HopStep hop ? hop.waysBack : 1;
        boolean watches = head.watchesFound() && head.readsVertexProperty();
        head.longest = new Chain(null, new Link(head, -1, watches, null, waysBack));
        for (Chain next; (next = head.longest.longer(feeders)) != null; ) {
          ((HopStep) next.last).previous = head.longest.last;
          head.longest = next;
        }
      }
    }
  }

  /**
   * The chain that a view runs a step in, as its head or further on.
   *
   * @param loose the steps that the view has found to fan out, which follow no other
   */
  static Chain around(LookupStep step, @Nullable BitSet loose) {
    if (step instanceof HopStep hop && hop.previous != null) {
      Chain earlier = around(hop.previous, loose);
      if (earlier.last.stateIndex >= step.stateIndex) {
        return earlier;
      }
    }
    Chain chain = step.longest();
    for (Chain each = chain; loose != null && each.shorter != null; each = each.shorter) {
      chain = loose.get(each.last.stateIndex) ? each.shorter : chain;
    }
    return chain;
  }

  /** The head alone. */
  Chain shortest() {
    return shorter == null ? this : shorter.shortest();
  }

  /** Only for a link that is a hop, as all but the head are. */
  HopStep hop(int link) {
    return (HopStep) links[link].step;
  }

  Route route(int link) {
    return requireNonNull(links[link].route);
  }

  /** With the step that comes next, or null if that has to keep its own input. */
  private @Nullable Chain longer(Map<Step, Integer> feeders) {
    if (links.length == MOST_LINKS
        || !(last.successors().size() == 1 && last.successors().getFirst() instanceof HopStep next)
        || feeders.getOrDefault(next, 0) != 1
        || next.tie == null
        || !head.canSiftRoutes()
        || next.needsOwnSieve()) {
      return null;
    }
    int parent = links.length - 1;
    while (parent >= 0 && !links[parent].step.equals(next.tie.parent())) {
      parent--;
    }
    if (parent < 0 || links[parent].waysBack > next.tie.mostWaysBack()) {
      return null;
    }
    Route toParent = parent == 0 ? head.route() : route(parent);
    if (toParent == null || (links[parent].step instanceof HopStep hop && hop.watchesFound())) {
      return null;
    }
    double waysBack = links[parent].waysBack * next.waysBack;
    boolean watches =
        next.readsVertexProperty() && (next.watchesFound() || waysBack > next.tie.mostWaysBack());
    return new Chain(this, new Link(next, parent, watches, toParent.then(next.leg()), waysBack));
  }
}
