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
   * @param nest the subquery that it is in, unless the head is in that too
   */
  record Link(
      LookupStep step,
      int parent,
      boolean watchesFound,
      @Nullable Route route,
      double waysBack,
      @Nullable Nest nest) {}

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

  /** Without its last link or subquery, unless that is the head. */
  private final @Nullable Chain shorter;

  private Chain(@Nullable Chain shorter, List<Link> all) {
    this.shorter = shorter;
    links = all.toArray(Link[]::new);
    head = links[0].step;
    BitSet written = new BitSet();
    for (Link link : links) {
      written.or(Step.slotSet(link.nest == null ? link.step.output : link.nest.join.yielded));
      link.step.mayWatchFound |= link.watchesFound;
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
    if (tie == null || !head.canSiftRoutes() || next.needsOwnSieve()) {
      return null;
    }
    int parent = earlier.stream().map(Link::step).toList().indexOf(tie.parent());
    if (parent < 0 || earlier.get(parent).waysBack > tie.mostWaysBack()) {
      return null;
    }
    Link from = earlier.get(parent);
    Route toParent = parent == 0 ? head.route() : from.route;
    if (toParent == null || (from.step instanceof HopStep hop && hop.watchesFound())) {
      return null;
    }
    double waysBack = from.waysBack * next.waysBack;
    boolean watches =
        next.readsVertexProperty() && (next.watchesFound() || waysBack > tie.mostWaysBack());
    return new Link(next, parent, watches, toParent.then(next.leg()), waysBack, nest);
  }
}
