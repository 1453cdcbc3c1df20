package dev.abreast.view.operator.lookup;

import static dev.abreast.view.row.FlatTable.NONE;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.hub.Backlinks;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.operator.walk.Walk;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first elements from which a link of a chain comes to a vertex whose properties changed,
 * from whichever side has fewer edges to look at. It looks at the new revision alone, since a way
 * that came or went meanwhile has had a touch of its own.
 */
final class Origins {
  /** About how many edges can be walked for the cost of finding those between two vertices. */
  private static final int EDGES_PER_PROBE = 8;

  /** About how many can be listed for that cost. */
  private static final int EDGES_LISTED_PER_PROBE = 16;

  private final Run run;
  private final Snapshot graph;
  private final Lookup lookup;
  private final Chain chain;
  private final int link;
  private final int vertex;
  private final Suspects suspects;

  /** Whether each first edge that it comes to is known to lead to the head's label. */
  private final boolean admitsAll;

  /** If they are known: those of the view's hubs from which the link leads to the vertex. */
  private @Nullable IntSet hubs;

  /** How many more edges it may look at. */
  private long budget;

  private Origins(Run run, Lookup lookup, int link, int vertex, Suspects suspects) {
    this.run = run;
    this.graph = run.graph();
    this.lookup = lookup;
    this.chain = lookup.chain;
    this.link = link;
    this.vertex = vertex;
    this.suspects = suspects;
    admitsAll = link == 0 || (chain.head instanceof HopStep hop && hop.admitsAll(graph));
  }

  /** Adds them to the suspects, or breaks the chain if that takes more than its rows would. */
  static void suspect(Run run, Lookup lookup, FoundVertices found, int vertex, Suspects suspects) {
    if (!found.suspectWaysTo(run, vertex, lookup, suspects)
        && lookup.chain.links[found.link].step().admits(run.graph(), vertex)) {
      new Origins(run, lookup, found.link, vertex, suspects).search(found);
    }
  }

  /** Most vertices have few such edges. Only one that has more is worth asking the degree of. */
  private void search(FoundVertices found) {
    if (walkBack(EDGES_PER_PROBE) || !suspects.isNewHub(link, vertex)) {
      return;
    }
    long degree = chain.hop(link).backwards.estimateDegree(vertex, graph);
    if (link == 0) {
      int sources = lookup.rows().size();
      if (degree <= (long) EDGES_PER_PROBE * sources) {
        walkBack(Long.MAX_VALUE);
      } else if (!takeShared(degree, degree / EDGES_LISTED_PER_PROBE, sources)) {
        walkOn(Long.MAX_VALUE);
      }
      return;
    }
    long ways = found.ways();
    long most = EDGES_PER_PROBE * (ways + run.state.setting.tuning().chainEdges());
    boolean isFound;
    if (!lookup.findsEdges()) {
      isFound = walkBackWhileItPays(found, most);
    } else if (chain.links[link].isFromHub()) {
      isFound = goThroughHubs(degree) || walkOn(most + EDGES_PER_PROBE * parents().ways());
    } else {
      isFound =
          takeShared(degree, degree, Math.min(ways, degree))
              || (degree <= most / 4 && walkBack(most))
              || walkOn(most);
    }
    if (!isFound) {
      lookup.breakAt(link, run);
    }
  }

  private FoundVertices parents() {
    return lookup.found(chain.links[link].parent());
  }

  /**
   * Finds the view's {@link #hubs} that lead here, and then the ways to each. Returns false if too
   * many of those would take a search of their own.
   */
  private boolean goThroughHubs(long degree) {
    FoundVertices parents = parents();
    HopStep hop = chain.hop(link);
    IntSet near = new IntLinkedOpenHashSet(4);
    Walk walk = Walk.take();
    if (!parents.knowsAll() || degree <= (long) EDGES_PER_PROBE * parents.size()) {
      for (budget = EDGES_PER_PROBE * (parents.ways() + 1);
          budget >= 0 && hop.backwards.advance(walk, vertex, Snapshot.NONE, graph);
          budget--) {
        run.charge(1);
        if (parents.mayHave(walk.vertex)) {
          near.add(walk.vertex);
        }
      }
    } else {
      budget = 0;
      run.charge(parents.size());
      for (int row = parents.after(NONE); row != NONE; row = parents.after(row)) {
        if (hop.edges.advance(walk.reset(), (int) parents.key(row), vertex, graph)) {
          near.add((int) parents.key(row));
        }
      }
    }
    walk.giveBack();
    if (budget < 0) {
      return false;
    }
    hubs = near;
    if (near.intStream().filter(hub -> parents.soleElement(hub) == FoundVertices.UNKNOWN).count()
            * lookup.rows().size()
        > 2 * parents.ways() + lookup.rows().size()) {
      return false;
    }
    near.forEach(hub -> suspect(run, lookup, parents, hub, suspects));
    return true;
  }

  /**
   * Where the first element is a vertex, each that leads here has to be read, though few may be the
   * view's. It gives up once all its walks have wasted so many edges.
   */
  private boolean walkBackWhileItPays(FoundVertices found, long most) {
    long allowed = most - found.wastedEdges();
    if (!walkBack(allowed)) {
      return false;
    }
    long walked = allowed - budget;
    long ways = found.waysTo(vertex, walked, graph.estimates().vertices(chain.head.label));
    found.setWastedEdges(Math.max(0, found.wastedEdges() + walked - EDGES_PER_PROBE * (ways + 1)));
    return true;
  }

  /** Returns false if it gave up after so many edges. */
  private boolean walkBack(long most) {
    budget = most;
    back(link, vertex, this::suspect);
    run.charge(most - budget);
    return budget >= 0;
  }

  private void suspect(int source, long edge, int first) {
    if (lookup.findsEdges()) {
      run.setHandle(chain.head.sourceSlot(), source);
      add(lookup.findSource(run), edge, first);
    } else {
      lookup.suspect(run, first, false, suspects);
    }
  }

  /** Takes a first edge, whose source is known by its number if the lookup has it. */
  private void add(int source, long edge, int first) {
    if (source != NONE && (admitsAll || chain.head.admits(graph, first))) {
      suspects.add(run, source, first, edge, chain.lasts(link));
    }
  }

  private void back(int from, int reached, Edges.Crossing visitor) {
    if (!(chain.links[from].step() instanceof HopStep hop)) {
      visitor.visit(Snapshot.NONE, Walk.NO_EDGE, reached);
      return;
    }
    Walk walk = Walk.take();
    while (hop.backwards.advance(walk, reached, Snapshot.NONE, graph) && --budget >= 0) {
      if (from == 0) {
        visitor.visit(walk.vertex, walk.edge, reached);
      } else {
        back(chain.links[from].parent(), walk.vertex, visitor);
      }
    }
    walk.giveBack();
  }

  /**
   * Uses a list that the node's views share, if they have spent on searches what it costs.
   *
   * @param price that of the list, in probes
   */
  private boolean takeShared(long degree, long price, long probes) {
    if (degree > Backlinks.MOST_EDGES) {
      return false;
    }
    Backlinks backlinks = run.state.setting.hubs().backlinks;
    LookupStep last = chain.links[link].step();
    if (last.backlinksNumber == 0) {
      last.backlinksNumber = backlinks.nextStepNumber();
    }
    Backlinks.Listed listed =
        backlinks.of(
            graph, last, last.backlinksNumber, chain.head, vertex, price, probes, this::list);
    if (listed == null) {
      return false;
    }
    SourceRows rows = lookup.rows();
    run.charge(rows.size());
    for (int source = rows.after(NONE); source != NONE; source = rows.after(source)) {
      int near = (int) rows.bitsOf(source);
      for (int at = listed.first(near); listed.isOf(at, near); at++) {
        add(source, listed.edge(at), listed.vertex(at));
      }
    }
    return true;
  }

  private boolean list(Backlinks.Lister lister) {
    budget = Backlinks.MOST_EDGES;
    back(link, vertex, lister::add);
    return budget >= 0;
  }

  /** Goes forwards from each source. Returns false if it gave up after so many edges. */
  private boolean walkOn(long most) {
    budget = most;
    SourceRows rows = lookup.rows();
    Edges edges = chain.hop(0).edges;
    int far = link == 0 ? vertex : Snapshot.NONE;
    Walk walk = Walk.take();
    for (int source = rows.after(NONE);
        source != NONE && --budget >= 0;
        source = rows.after(source)) {
      walk.reset().prefetches = hubs == null || chain.links[link].parent() > 0;
      while (edges.advance(walk, (int) rows.bitsOf(source), far, graph) && --budget >= 0) {
        if (link == 0 || leadsThere(0, walk.vertex)) {
          add(source, walk.edge, walk.vertex);
        }
      }
    }
    walk.giveBack();
    run.charge(most - budget);
    return budget >= 0;
  }

  /** Whether a way goes on to the vertex from one that a link on that way has found. */
  private boolean leadsThere(int from, int reached) {
    if (hubs != null && from == chain.links[link].parent()) {
      return hubs.contains(reached);
    }
    int next = link;
    while (chain.links[next].parent() != from) {
      next = chain.links[next].parent();
    }
    Edges edges = chain.hop(next).edges;
    Walk walk = Walk.take();
    boolean leads = false;
    while (!leads
        && --budget >= 0
        && edges.advance(walk, reached, next == link ? vertex : Snapshot.NONE, graph)) {
      leads = next == link || leadsThere(next, walk.vertex);
    }
    walk.giveBack();
    return leads;
  }
}
