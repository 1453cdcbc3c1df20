package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Load;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The lookup of a {@link HopStep}. One watch on a vertex's edges covers their properties too. */
final class Hop extends Lookup {
  /** About how many edges can be walked for the cost of finding those between two vertices. */
  private static final int EDGES_PER_PROBE = 8;

  private final HopStep step;

  Hop(HopStep step, Run run) {
    super(step, run, ownMask(step, run));
    this.step = step;
  }

  private static long ownMask(HopStep step, Run run) {
    long ofVertices = step.watchesFound() ? 0 : step.mask(Load.Kind.VERTEX_PROPERTY, run.graph());
    return ofVertices | step.mask(Load.Kind.EDGE_PROPERTY, run.graph());
  }

  /** The source of a hop whose ends are both given. */
  static long ends(int near, int far) {
    return ((long) near << Integer.SIZE) | far;
  }

  private static int near(long ends) {
    return (int) (ends >>> Integer.SIZE);
  }

  @Override
  void keys(Object source, LongConsumer visitor) {
    if (source instanceof Long ends) {
      step.edges.keys(near(ends), ends.intValue(), visitor);
    } else {
      step.edges.keys((Integer) source, Snapshot.NONE, visitor);
    }
  }

  @Override
  boolean sharesKeys(Object source) {
    return false;
  }

  @Override
  boolean watchesFound(Object source) {
    return step.watchesFound();
  }

  @Override
  long relayedMask() {
    return step.watchesFound() ? 0 : vertexMask;
  }

  @Override
  boolean open(Run run, Walk walk, Object source, @Nullable Shortlist best) {
    if (!(source instanceof Integer vertex)) {
      return true;
    }
    if ((vertexMask == 0 || !step.watchesFound())
        && !HubWalk.open(run, walk, this, step, vertex, best)) {
      return false;
    }
    if (walk.listed == null && !run.fromScratch) {
      walk.listed = step.recentHub.from(vertex, step, run);
    }
    return true;
  }

  @Override
  boolean advance(Walk walk, Object source, Snapshot graph) {

    return source instanceof Long ends
        ? step.edges.advance(walk, near(ends), ends.intValue(), graph)
        : step.edges.advance(walk, (Integer) source, Snapshot.NONE, graph);
  }

  @Override
  boolean admits(Object source, Walk walk, Snapshot graph) {
    return step.admits(graph, walk.vertex);
  }

  @Override
  boolean admitsAll(Walk walk, Snapshot graph) {
    return step.label == null || step.edges.leadOnlyTo(step.label, graph);
  }

  @Override
  boolean canCount() {
    return step.edges.takesAllOfCursor();
  }

  @Override
  boolean exists(Candidate candidate, Snapshot graph) {
    return graph.hasEdge(candidate.edge());
  }

  @Override
  boolean mayConcern(long key, long mask, long detail) {
    return Keys.concernsEdges(key)
        ? (mask & sourceMask) != 0
        : (mask & vertexMask) != 0
            && found != null
            && found.soleSource((int) detail) != FoundVertices.NONE;
  }

  @Override
  void follow(Run run, long key, long detail, Suspects suspects) {
    if (Keys.concernsEdges(key)) {
      followEdge(run.graph(), detail, suspects);
    } else {
      followVertex(run, (int) detail, suspects);
    }
  }

  private void followEdge(Snapshot graph, long edge, Suspects suspects) {
    if (step.edges.hasTypeOf(edge, graph)) {
      int from = graph.from(edge);
      int to = graph.to(edge);
      if (step.edges.has(Direction.OUT)) {
        suspectEdge(graph, from, to, edge, suspects);
      }
      if (step.edges.has(Direction.IN)) {
        suspectEdge(graph, to, from, edge, suspects);
      }
    }
  }

  private void suspectEdge(Snapshot graph, int near, int far, long edge, Suspects suspects) {
    Object source = step.closes ? (Object) ends(near, far) : (Object) near;
    if (hasSource(source) && step.admits(graph, far)) {
      suspects.anyEdge = true;
      suspects.add(new Candidate(source, far, edge, false));
    }
  }

  /**
   * Finds the edges from the sources to a vertex whose properties changed, from whichever side has
   * fewer to look at. Edges that came or went meanwhile have had touches of their own.
   */
  private void followVertex(Run run, int vertex, Suspects suspects) {
    Snapshot graph = run.graph();
    int soleSource = requireNonNull(found).soleSource(vertex);
    if (soleSource != FoundVertices.UNKNOWN && !suspects.anyEdge && !step.readsEdge()) {
      suspects.add(new Candidate(soleSource, vertex, Walk.NO_EDGE, true));
      return;
    }
    Walk walk = Walk.take();
    if (soleSource != FoundVertices.UNKNOWN) {
      suspectEdgesBetween(run, walk, soleSource, vertex, suspects);
    } else if (step.admits(graph, vertex)) {
      walkBack(run, walk, vertex, suspects);
    }
    walk.giveBack();
  }

  /** Most vertices have few such edges. Only one that has more is worth asking the degree of. */
  private void walkBack(Run run, Walk walk, int vertex, Suspects suspects) {
    Snapshot graph = run.graph();
    for (int walked = 0; step.backwards.advance(walk, vertex, Snapshot.NONE, graph); walked++) {
      run.charge(1);
      if (walked == EDGES_PER_PROBE) {
        if (!suspects.isNewHub(vertex)) {
          return;
        }
        long degree = step.backwards.estimateDegree(vertex, graph);
        if (degree > (long) EDGES_PER_PROBE * sourceCount()) {
          searchFromSources(run, walk, vertex, degree, suspects);
          return;
        }
      }
      if (hasSource(walk.vertex)) {
        suspects.add(new Candidate(walk.vertex, vertex, walk.edge, true));
      }
    }
  }

  private void searchFromSources(Run run, Walk walk, int hub, long degree, Suspects suspects) {
    RecentNeighbours.Listed listed =
        step.recentNeighbours.of(hub, degree, sourceCount(), step.backwards, run.graph());
    if (listed == null) {
      forEachSource(source -> suspectEdgesBetween(run, walk, (Integer) source, hub, suspects));
      return;
    }
    run.charge(sourceCount());
    forEachSource(source ->
        listed.forEachEdge(
            (Integer) source, edge -> suspects.add(new Candidate(source, hub, edge, true))));
  }

  private void suspectEdgesBetween(Run run, Walk walk, int source, int vertex, Suspects suspects) {
    run.charge(1);
    walk.reset();
    while (step.edges.advance(walk, source, vertex, run.graph())) {
      suspects.add(new Candidate(source, vertex, walk.edge, true));
    }
  }
}
