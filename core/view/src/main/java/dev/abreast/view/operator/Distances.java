package dev.abreast.view.operator;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * What a search leaves behind, to show that a change doesn't alter its paths.
 *
 * <p>It has a distance for each vertex that the search passed. The invariant: <b>no edge leads to a
 * vertex by less than its distance</b>, and along the paths found the distances are exact. An edge
 * off those paths that goes or gets dearer leaves that true. One that comes or gets cheaper lowers
 * the distances beyond it, and only if that reaches a path is the search run again.
 */
final class Distances {
  /** A repair is not sliced, so past this much work it gives way to a search. */
  private static final int MOST_WORK = 4096;

  private static final int BYTES = 600;
  private static final int ELEMENT_BYTES = 16;

  final Explorer explorer;

  private final SearchStep step;
  private final Trail root;
  private final int target;
  private final boolean needsOnlyEnds;
  private final LongOpenHashSet pathEdges = new LongOpenHashSet(0);

  /** Those that a step of a path leads to. */
  private final IntOpenHashSet pathVertices = new IntOpenHashSet(0);

  /** Null if only the path itself matters. */
  private @Nullable Long2ObjectOpenHashMap<Trail> best;

  private long trails;

  Distances(SearchStep step, Explorer explorer, Trail root, int target, boolean needsOnlyEnds) {
    this.step = step;
    this.explorer = explorer;
    this.root = root;
    this.target = target;
    this.needsOnlyEnds = needsOnlyEnds;
  }

  void putOnPath(Trail last) {
    pathEdges.add(last.edge);
    pathVertices.add(last.vertex);
  }

  boolean isOnPath(int vertex) {
    return pathVertices.contains(vertex);
  }

  /** Takes the distances of the sweep that found the paths. */
  void adopt(Sweep sweep) {
    best = sweep.best;
    trails = sweep.trails;
  }

  long bytes() {
    return BYTES
        + Trail.BYTES * trails
        + (long) ELEMENT_BYTES * (pathEdges.size() + pathVertices.size());
  }

  /**
   * Whether the paths are the same after some of the run's touches. If not, this is of no more use.
   */
  boolean outlast(Run run, IntList touches) {
    Repair repair = new Repair(run);
    for (int i = 0; i < touches.size(); i++) {
      long detail = run.touches.detail(touches.getInt(i));
      if (!(Keys.concernsEdges(run.touches.key(touches.getInt(i)))
          ? repair.ofEdge(detail)
          : repair.ofVertex((int) detail))) {
        return false;
      }
    }
    return repair.spread();
  }

  private @Nullable Trail bestTo(int vertex) {
    return best == null ? null : best.get(vertex);
  }

  /** Each method returns false if the paths may have changed. */
  private final class Repair {
    private final Run run;
    private final Snapshot graph;
    private final Edges edges = step.rules.edges();
    private final long lastWork;

    /** The vertices to go on from, and all that have been among them. */
    private final PriorityQueue<Trail> lowered = new PriorityQueue<>(1, Trail::compareLength);

    private final IntOpenHashSet seen = new IntOpenHashSet(0);

    Repair(Run run) {
      this.run = run;
      this.graph = run.graph();
      this.lastWork = run.work() + MOST_WORK;
    }

    boolean ofEdge(long edge) {
      run.charge(1);
      if (run.work() > lastWork || pathEdges.contains(edge)) {
        return false;
      }
      if (best == null || !edges.hasTypeOf(edge, graph)) {
        return true;
      }
      int from = graph.from(edge);
      int to = graph.to(edge);
      return (!edges.has(Direction.OUT) || ofStep(from, edge, to))
          && (!edges.has(Direction.IN) || ofStep(to, edge, from));
    }

    /** A vertex's properties are read by the steps to it and from it. */
    boolean ofVertex(int vertex) {
      return vertex != root.vertex
          && !isOnPath(vertex)
          && ofEdges(vertex, edges)
          && ofEdges(vertex, edges.reversed());
    }

    boolean spread() {
      for (Trail from = lowered.poll(); from != null; from = lowered.poll()) {
        if (from.equals(bestTo(from.vertex)) && from.hops < step.wanted.length().max()) {
          for (Explorer.Onward onward = explorer.from(from); onward.advance(run); ) {
            if (run.work() > lastWork || !relax(onward.take(run))) {
              return false;
            }
          }
        }
      }
      return true;
    }

    private boolean ofEdges(int vertex, Edges around) {
      Walk walk = Walk.take();
      boolean lasts = true;
      while (lasts && around.advance(walk, vertex, Snapshot.NONE, graph)) {
        lasts = ofEdge(walk.edge);
      }
      walk.giveBack();
      return lasts;
    }

    private boolean ofStep(int near, long edge, int far) {
      // With no target every vertex is an end, so the last step to each is on a path.
      Trail last = target == Snapshot.NONE ? bestTo(far) : null;
      if (last != null && last.edge == edge) {
        return false;
      }
      Trail from = near == root.vertex ? root : bestTo(near);
      return from == null
          || from.hops >= step.wanted.length().max()
          || !graph.hasEdge(edge)
          || relax(explorer.extend(run, from, edge, far, null));
    }

    private boolean relax(@Nullable Trail trail) {
      if (trail == null || best == null) {
        return true;
      }
      Trail old = bestTo(trail.vertex);
      int order = old == null ? -1 : trail.compareLength(old);
      Trail limit = bestTo(target);
      if (order > 0 || (limit != null && trail.compareLength(limit) > 0)) {
        return true;
      }
      if (target == Snapshot.NONE) {
        return old != null && needsOnlyEnds && (order == 0 || step.wanted.length().isUnbounded());
      }
      if (trail.vertex == target || isOnPath(trail.vertex)) {
        return false;
      }
      // A tie is followed too, since it may lead to a path that comes first by its edges.
      if (seen.add(trail.vertex) || order < 0) {
        trails += old == null ? 1 : 0;
        Trail distance = trail.alone();
        best.put(trail.vertex, distance);
        lowered.add(distance);
      }
      return true;
    }
  }
}
