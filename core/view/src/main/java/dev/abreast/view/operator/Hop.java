package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.Watches;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lookup of a {@link HopStep}. One watch on a vertex's edges covers their properties too. */
final class Hop extends Lookup {
  /** About how many edges can be walked for the cost of finding those between two vertices. */
  private static final int EDGES_PER_PROBE = 8;

  private record EdgesWatch(int vertex, long mask) {}

  private final HopStep step;

  /** How many pairs of {@link #ends} share each watch. */
  private final @Nullable Object2IntOpenHashMap<EdgesWatch> sharers;

  Hop(HopStep step, Run run) {
    super(step);
    this.step = step;
    this.sharers = step.closes ? new Object2IntOpenHashMap<>(0) : null;
    updateMasks(run);
  }

  /** The source of a hop whose ends are both given. */
  static long ends(int near, int far) {
    return ((long) near << Integer.SIZE) | far;
  }

  private static int near(long ends) {
    return (int) (ends >>> Integer.SIZE);
  }

  @Override
  long sourceMask(Snapshot graph) {
    return Keys.EXISTENCE | step.mask(Load.Kind.EDGE_PROPERTY, graph);
  }

  @Override
  void watch(Object source, long mask, boolean on, Watches watches) {
    if (sharers == null) {
      step.edges.watch((Integer) source, mask, on, watches);
      return;
    }
    EdgesWatch watch = new EdgesWatch(near((Long) source), mask);
    if (sharers.addTo(watch, on ? 1 : -1) == (on ? 0 : 1)) {
      step.edges.watch(watch.vertex, mask, on, watches);
      sharers.remove(watch, 0);
    }
  }

  @Override
  @Nullable List<RecentHub.Found> readAlready(Object source, Run run) {
    return source instanceof Integer vertex && !run.fromScratch
        ? step.recentHub.from(vertex, step, run)
        : null;
  }

  @Override
  boolean watchesFound(Object source) {
    return true;
  }

  @Override
  boolean advance(Walk walk, Object source, Snapshot graph) {

    return source instanceof Long ends
        ? step.edges.advance(walk, near(ends), ends.intValue(), graph)
        : step.edges.advance(walk, (Integer) source, Snapshot.NONE, graph);
  }

  @Override
  boolean admits(Object source, int vertex, Snapshot graph) {
    return step.admits(graph, vertex);
  }

  @Override
  boolean admitsAll(Snapshot graph) {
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
      suspects.add(new Candidate(soleSource, vertex, NO_EDGE, true));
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
