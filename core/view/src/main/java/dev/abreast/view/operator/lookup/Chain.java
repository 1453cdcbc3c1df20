package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.nested.ForkStep;
import dev.abreast.view.operator.nested.JoinStep;
import dev.abreast.view.operator.nested.Yields;
import dev.abreast.view.watch.Route;
import java.util.ArrayList;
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
 * a chain of one. A subquery of nothing but such hops is part of the chain too, and so keeps
 * nothing. It is immutable.
 *
 * <p>A walk back from a <b>hub</b> would be long. So each hub that a chain goes on from has a
 * watch, which also hears when the next edge comes or goes.
 */
public final class Chain {
  private static final int MOST_LINKS = 6;

  /**
   * One step of a chain.
   *
   * @param parent the link that finds the vertex from which this one goes on
   * @param watchesProperties whether each vertex that it finds needs a watch for its properties
   * @param route how its changes come back to the head's keys, unless it is the head or goes on
   *     from a hub
   * @param waysBack about how many first elements lead to a vertex that it finds
   * @param nest the subquery that it is in, unless the head is in that too
   */
  record Link(
      LookupStep step,
      int parent,
      boolean watchesProperties,
      @Nullable Route route,
      double waysBack,
      @Nullable Nest nest) {
    boolean isFromHub() {
      return parent >= 0 && route == null;
    }
  }

  /** A subquery, whose links are those from one up to but not including another. */
  record Nest(JoinStep join, int first, int end) {}

  final Link[] links;
  final LookupStep head;

  /** The step whose rows it gives. */
  final Step last;

  /** The slots that it writes and that later steps read. */
  final int[] output;

  /** What the last lookups to begin have had, with watches by source and by row. */
  final @Nullable Hearing[] lastHearings = new Hearing[2];

  /** A bit for each link whose vertices have watches of their own. */
  private final int watching;

  /** Without its last link or subquery, unless that is the head. */
  private final @Nullable Chain shorter;

  private Chain(@Nullable Chain shorter, List<Link> all) {
    this.shorter = shorter;
    links = all.toArray(Link[]::new);
    head = links[0].step;
    BitSet written = new BitSet();
    for (Link link : links) {
      written.or(Step.slotSet(link.nest == null ? link.step.output : link.nest.join.yielded));
    }
    int bits = 0;
    for (int link = 0; link < links.length; link++) {
      bits |= links[link].watchesProperties ? 1 << link : 0;
      bits |= links[link].isFromHub() ? 1 << links[link].parent : 0;
    }
    watching = bits;
    for (int link = 0; link < links.length; link++) {
      links[link].step.mayWatchFound |= watchesFound(link);
    }
    Nest nest = all.getLast().nest;
    last = nest == null ? all.getLast().step : nest.join;
    BitSet liveOut = new BitSet();
    last.successors().forEach(next -> liveOut.or(Step.slotSet(next.input)));
    written.and(liveOut);
    output = written.stream().toArray();
  }

  /** Gives each lookup of a finished plan the longest chain that it may be the head of. */
  public static void linkAll(List<Step> steps) {
    Map<Step, Integer> feeders = new HashMap<>();
    steps.forEach(step -> step.successors().forEach(next -> feeders.merge(next, 1, Integer::sum)));
    for (Step step : steps) {
      if (step instanceof LookupStep head) {
        double waysBack = head instanceof HopStep hop ? hop.waysBack : 1;
        boolean watches = head.watchesFound() && head.readsVertexProperty();
        head.longest = new Chain(null, List.of(new Link(head, -1, watches, null, waysBack, null)));
        for (Chain next; (next = head.longest.longer(feeders)) != null; ) {
          head.longest = next;
        }
        for (int link = 1; link < head.longest.links.length; link++) {
          head.longest.hop(link).previous = head.longest.links[link - 1].step;
        }
      }
    }
  }

  /** The chain that a view runs a step in, as its head or further on, until it breaks one. */
  static Chain around(LookupStep step) {
    if (step instanceof HopStep hop && hop.previous != null) {
      Chain earlier = around(hop.previous);
      if (earlier.last.stateIndex >= step.stateIndex) {
        return earlier;
      }
    }
    return step.longest();
  }

  /**
   * As much of it as a view runs.
   *
   * @param loose the steps that the view has found to fan out, which follow no other
   */
  Chain without(@Nullable BitSet loose) {
    Chain chain = this;
    for (int link = links.length - 1; loose != null && link > 0; link--) {
      while (loose.get(links[link].step.stateIndex) && chain.links.length > link) {
        chain = requireNonNull(chain.shorter);
      }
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

  /** Whether each vertex that a link finds has a watch of its own. */
  boolean watchesFound(int link) {
    return (watching & (1 << link)) != 0;
  }

  /** Whether every first edge to a link's vertices that came or went has a touch of its own. */
  boolean lasts(int link) {
    return link == 0 && links[0].watchesProperties;
  }

  /** Only for a link that has one. */
  Route route(int link) {
    return requireNonNull(links[link].route);
  }

  /** With the hop or the subquery that comes next, or null if that has to keep its own input. */
  private @Nullable Chain longer(Map<Step, Integer> feeders) {
    List<HopStep> hops = new ArrayList<>();
    Nest nest = null;
    Step next = onlyStepAfter(last, feeders);
    if (next instanceof HopStep hop) {
      hops.add(hop);
    } else if (next instanceof ForkStep fork && !(fork.join.yields instanceof Yields.Collected)) {
      for (next = onlyStepAfter(fork, feeders);
          next instanceof HopStep hop;
          next = onlyStepAfter(hop, feeders)) {
        hops.add(hop);
      }
      if (!fork.join.equals(next)) {
        return null;
      }
      nest = new Nest(fork.join, links.length, links.length + hops.size());
    }
    if (hops.isEmpty() || links.length + hops.size() > MOST_LINKS) {
      return null;
    }
    List<Link> all = new ArrayList<>(List.of(links));
    for (HopStep hop : hops) {
      Link link = linkOf(hop, all, nest);
      if (link == null) {
        return null;
      }
      all.add(link);
    }
    return new Chain(this, all);
  }

  /** The one step that another feeds, unless a third feeds it too. */
  private static @Nullable Step onlyStepAfter(Step step, Map<Step, Integer> feeders) {
    List<Step> next = step.successors();
    return next.size() == 1 && feeders.getOrDefault(next.getFirst(), 0) == 1
        ? next.getFirst()
        : null;
  }

  /** Null if the hop can't follow those links. */
  private @Nullable Link linkOf(HopStep next, List<Link> earlier, @Nullable Nest nest) {
    HopStep.Tie tie = next.tie;
    int parent = tie == null ? -1 : earlier.stream().map(Link::step).toList().indexOf(tie.parent());
    if (tie == null || parent < 0) {
      return null;
    }
    Link from = earlier.get(parent);
    if (from.step.findsHubs()
        || (from.step instanceof HopStep && from.waysBack > tie.mostWaysBack())) {
      return next.screen != null || next.readsEdgeProperty()
          ? null
          : new Link(
              next, parent, next.readsVertexProperty(), null, Double.POSITIVE_INFINITY, nest);
    }
    Route toParent = parent == 0 ? head.route() : from.route;
    if (toParent == null
        || from.waysBack > tie.mostWaysBack()
        || !head.canSiftRoutes()
        || next.needsOwnSieve()) {
      return null;
    }
    double waysBack = from.waysBack * next.waysBack;
    boolean watches =
        next.readsVertexProperty() && (next.watchesFound() || waysBack > tie.mostWaysBack());
    return new Link(next, parent, watches, toParent.then(next.leg()), waysBack, nest);
  }
}
