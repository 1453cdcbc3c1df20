package dev.abreast.view.operator.search;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Costs;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The few vertices that the best paths between two ends can pass, with the two {@link Ball}s which
 * show that no other path is as good.
 *
 * <p>A step that goes or gets dearer matters only if it is on a path found, and those have watches
 * of their own. So the balls' watches let through only steps that come or get cheaper. Such a step
 * lowers the distances beyond it. The search must run again only if that brings a way into the
 * corridor as short as its own, or a way between the balls within the limit.
 *
 * <p>The best path stays best if one of its own steps gets cheaper. The balls then go on as if that
 * step cost what it did.
 */
final class Corridor {
  /** A repair gives way to a search past this much work, and four more for each distance. */
  private static final int LEAST_WORK = 4096;

  private static final int WORK_A_VERTEX = 4;

  /** Since a repair is not sliced, it never takes more than this. */
  private static final int MOST_WORK = 65_536;

  /** Repairs only add to the balls, so a search trims them once they have doubled and this more. */
  private static final int SPARE_VERTICES = 64;

  private static final int BYTES = 500;

  private static final int STEP_BYTES = 120;

  /**
   * A step of a path, as the search found it.
   *
   * @param before the cost of the path up to it
   * @param after and with it
   */
  private record PathStep(int near, int far, Number before, Number after, boolean fails) {}

  final IntOpenHashSet vertices;

  private final Explorer explorer;

  /** The steps of the paths found, by their edges. */
  private final Long2ObjectOpenHashMap<PathStep> pathSteps = new Long2ObjectOpenHashMap<>(0);

  private final SearchStep step;
  private final Ball forward;
  private final Ball backward;
  private final double limit;
  private final double slack;
  private final int mostVertices;

  /** What its watches were made with. */
  private long mask;

  private int sieve = Watches.NO_SIEVE;

  Corridor(
      SearchStep step,
      Explorer explorer,
      Ball forward,
      Ball backward,
      IntOpenHashSet vertices,
      double limit,
      double slack) {
    this.step = step;
    this.explorer = explorer;
    this.forward = forward;
    this.backward = backward;
    this.vertices = vertices;
    this.limit = limit;
    this.slack = slack;
    this.mostVertices = 2 * size() + SPARE_VERTICES;
  }

  long bytes() {
    return BYTES
        + (long) Ball.VERTEX_BYTES * (size() + vertices.size())
        + (long) STEP_BYTES * pathSteps.size();
  }

  /** Whether every path that is better than one of this cost lies inside. */
  boolean holdsAllUpTo(Number cost) {
    return Weights.ofSum(cost) <= limit - slack * 3 / 4 || Double.isInfinite(limit);
  }

  void putOnPath(Trail last, Snapshot graph) {
    Trail from = requireNonNull(last.before);
    var taken = new PathStep(from.vertex, last.vertex, from.cost, last.cost, last.error != null);
    if (pathSteps.putIfAbsent(last.edge, taken) == null) {
      explorer.noteEdge(last.edge, graph);
    }
  }

  /** Begins its watches and ends those of the corridor before it, but leaves those in both. */
  void watch(Run run, @Nullable Corridor old) {
    Watches watches = requireNonNull(run.watches);
    mask = explorer.edgeMask;
    sieve = step.cheaperSteps.hold(run, watches);
    Corridor alike = old != null && old.mask == mask && old.sieve == sieve ? old : null;
    watchAll(watches, true, alike);
    if (old != null) {
      old.release(watches, alike == null ? null : this);
    }
  }

  void release(Watches watches) {
    release(watches, null);
  }

  /** Whether a touch is of an edge that leads from a vertex in either ball. */
  boolean isNear(long key, long detail, Snapshot graph) {
    return Keys.concernsEdges(key) && (isInside(graph.from(detail)) || isInside(graph.to(detail)));
  }

  /** Takes in some of the run's touches. If it returns false, the search must run again. */
  boolean repair(Run run, IntList touches) {
    long lastWork = run.work() + Math.min(MOST_WORK, LEAST_WORK + (long) WORK_A_VERTEX * size());
    for (int i = 0; i < touches.size(); i++) {
      long detail = run.touches.detail(touches.getInt(i));
      if (Keys.concernsEdges(run.touches.key(touches.getInt(i)))
          ? pathSteps.containsKey(detail) && !isNoDearer(run, detail)
          : vertices.contains((int) detail)) {
        return false;
      }
    }
    return new Lowering(run, forward, backward, lastWork).leavesPaths(touches)
        && new Lowering(run, backward, forward, lastWork).leavesPaths(touches)
        && size() <= mostVertices;
  }

  private boolean isNoDearer(Run run, long edge) {
    PathStep old = pathSteps.get(edge);
    Trail from = new Trail(null, Walk.NO_EDGE, old.near, 0, old.before, null);
    Trail now =
        old.fails || !run.graph().hasEdge(edge)
            ? null
            : explorer.extend(run, from, edge, old.far, null);
    return now != null && now.error == null && Costs.compare(now.cost, old.after) <= 0;
  }

  private int size() {
    return forward.distances.size() + backward.distances.size();
  }

  private boolean isInside(int vertex) {
    return forward.distances.containsKey(vertex) || backward.distances.containsKey(vertex);
  }

  private void release(Watches watches, @Nullable Corridor heir) {
    watchAll(watches, false, heir);
    if (sieve != Watches.NO_SIEVE) {
      watches.release(sieve);
    }
  }

  private void watchAll(Watches watches, boolean on, @Nullable Corridor except) {
    watchAll(watches, on, forward, except == null ? null : except.forward);
    watchAll(watches, on, backward, except == null ? null : except.backward);
  }

  private void watchAll(Watches watches, boolean on, Ball ball, @Nullable Ball except) {
    ball.distances
        .keySet()
        .forEach(vertex -> {
          if (except == null || !except.distances.containsKey(vertex)) {
            watch(watches, on, ball, vertex);
          }
        });
  }

  private void watch(Watches watches, boolean on, Ball ball, int vertex) {
    ball.edges.keys(
        vertex,
        Snapshot.NONE,
        on ? key -> watches.watch(key, mask, sieve) : key -> watches.unwatch(key, mask, sieve));
  }

  /** Lowers the distances of one ball beyond some steps, until it meets a path that is as good. */
  private final class Lowering implements Edges.Crossing {
    private final Run run;
    private final Ball ball;
    private final Ball opposite;
    private final long lastWork;
    private final PriorityQueue<Ball.Visit> lowered = new PriorityQueue<>(1);
    private boolean metPath;

    Lowering(Run run, Ball ball, Ball opposite, long lastWork) {
      this.run = run;
      this.ball = ball;
      this.opposite = opposite;
      this.lastWork = lastWork;
    }

    boolean leavesPaths(IntList touches) {
      for (int i = 0; i < touches.size() && goesOn(); i++) {
        ball.edges.forEachTouched(touches.getInt(i), run, lastWork, this);
      }
      for (Ball.Visit next; goesOn() && (next = lowered.poll()) != null; ) {
        if (next.distance() == ball.distances.get(next.vertex())) {
          ball.edges.forEach(next.vertex(), run, lastWork, this);
        }
      }
      return goesOn();
    }

    private boolean isOnPath(int inner, long edge) {
      PathStep taken = pathSteps.get(edge);
      return taken != null && inner == (ball.isAroundSource ? taken.near : taken.far);
    }

    private boolean goesOn() {
      return !metPath && run.work() <= lastWork;
    }

    @Override
    public void visit(int inner, long edge, int outer) {
      double before = isOnPath(inner, edge) ? Ball.OUTSIDE : ball.distances.get(inner);
      double weight =
          before == Ball.OUTSIDE
              ? Weights.REJECTED
              : ball.weigh(run, explorer, inner, edge, outer, null);
      if (weight == Weights.REJECTED) {
        return;
      }
      double reached = before + weight;
      double old = ball.distances.get(outer);
      double rest = opposite.distances.get(outer);
      metPath |=
          (rest != Ball.OUTSIDE && reached + rest <= limit)
              || (old != Ball.OUTSIDE && reached <= old + slack && vertices.contains(outer));
      if (!metPath && reached < (old == Ball.OUTSIDE ? ball.radius : old)) {
        ball.distances.put(outer, reached);
        lowered.add(new Ball.Visit(reached, outer, 0));
        if (old == Ball.OUTSIDE) {
          watch(requireNonNull(run.watches), true, ball, outer);
        }
      }
    }
  }
}
