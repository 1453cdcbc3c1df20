package dev.abreast.view.operator.search;

import dev.abreast.cypher.ast.Hop.Length;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.operator.walk.Walk;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Corridor} between two vertices. Dijkstra's search grows a {@link Ball} around
 * each, until their radii add up to more than the best paths can weigh. Every such path then has a
 * step from one ball to the other, and is traced from there back to both ends. It can stop between
 * any two edges.
 *
 * <p>With costs, it knows nothing of a bound on the number of edges, except that it gives up once a
 * ball has passed that.
 */
final class TwoWaySearch {
  /** What a vertex takes that has been reached, with its places in a table and a queue. */
  private static final int REACHED_BYTES = 80;

  /** A step between the balls, and the least weight of a path that takes it. */
  private record Bridge(int from, int to, double weight) {}

  private static final class Side {
    final Ball ball;
    final Edges inwards;
    final PriorityQueue<Ball.Visit> queue = new PriorityQueue<>();

    /** The least distance so far of each vertex in the queue. */
    final Int2DoubleOpenHashMap queued = new Int2DoubleOpenHashMap();

    /** Its share of the corridor, and the part of that whose edges have yet to be traced. */
    final IntOpenHashSet traced = new IntOpenHashSet();

    final IntArrayList untraced = new IntArrayList();
    long edgesSeen;

    Side(Ball ball, int end) {
      this.ball = ball;
      this.inwards = ball.edges.reversed();
      queued.defaultReturnValue(Double.POSITIVE_INFINITY);
      queue.add(new Ball.Visit(0, end, 0));
    }

    void trace(int vertex) {
      if (traced.add(vertex)) {
        untraced.add(vertex);
      }
    }
  }

  /** The view has been charged for this much memory. */
  long bytes;

  private final Run run;
  private final Explorer explorer;
  private final Side forward;
  private final Side backward;
  private final List<Bridge> bridges = new ArrayList<>();
  private final Walk walk = Walk.take();
  private final int mostHops;
  private double lightest;
  private double limit;
  private boolean isTracing;

  /** The vertex whose edges are being gone through, if any, with its side and its distance. */
  private int vertex = Snapshot.NONE;

  private Side side;
  private double distance;
  private int hops;

  TwoWaySearch(Run run, SearchStep step, Explorer explorer, int source, int target) {
    this.run = run;
    this.explorer = explorer;
    forward = new Side(new Ball(step.rules.edges(), true), source);
    backward = new Side(new Ball(step.rules.edges(), false), target);
    side = forward;
    Length length = step.wanted.length();
    boolean hasCosts = step.rules.cost() != null;
    mostHops = hasCosts ? length.max() : Length.UNBOUNDED;
    lightest =
        hasCosts || length.isUnbounded() ? Double.POSITIVE_INFINITY : Weights.HOP * length.max();
    limit = Weights.limit(lightest);
  }

  /** Works for one slice, and says whether it has finished. */
  boolean proceed() {
    for (long end = run.sliceEnd(); run.work() < end; ) {
      run.charge(1L + walk.passed);
      walk.passed = 0;
      if (vertex == Snapshot.NONE) {
        if (!(isTracing ? pickUntraced() : pickNearest())) {
          walk.giveBack();
          return true;
        }
      } else if (!(isTracing ? side.inwards : side.ball.edges)
          .advance(walk, vertex, Snapshot.NONE, run.graph())) {
        vertex = Snapshot.NONE;
      } else if (isTracing) {
        traceEdge(walk.vertex);
      } else {
        followEdge(walk.vertex);
      }
    }
    return false;
  }

  /** Once finished. It is null if the search gave up. */
  @Nullable Corridor corridor(SearchStep step) {
    if (!isTracing) {
      return null;
    }
    var vertices = new IntOpenHashSet(forward.traced);
    vertices.addAll(backward.traced);
    return new Corridor(step, explorer, forward.ball, backward.ball, vertices, limit, slack());
  }

  /** By how much the way to a vertex of a best path may exceed that vertex's distance. */
  private double slack() {
    return Double.isInfinite(limit) ? limit : limit - lightest;
  }

  /**
   * Puts the nearest vertex of the side that has done less into its ball, or ends the growth.
   * Returns false to give up.
   */
  private boolean pickNearest() {
    boolean hasBothEnds = !backward.ball.distances.isEmpty();
    forward.ball.radius = radiusOf(forward);
    backward.ball.radius = radiusOf(backward);
    double radii = forward.ball.radius + backward.ball.radius;
    if (hasBothEnds && (radii > limit || Double.isInfinite(radii))) {
      beginTracing();
      return true;
    }
    boolean isForward =
        hasBothEnds ? forward.edgesSeen <= backward.edgesSeen : forward.ball.distances.isEmpty();
    Side next = isForward ? forward : backward;
    Ball.Visit nearest = next.queue.remove();
    next.ball.distances.put(nearest.vertex(), nearest.distance());
    next.queued.remove(nearest.vertex());
    open(next, nearest.vertex());
    hops = nearest.hops();
    return hops <= mostHops;
  }

  private static double radiusOf(Side side) {
    for (Ball.Visit first; (first = side.queue.peek()) != null; side.queue.remove()) {
      if (!side.ball.distances.containsKey(first.vertex())) {
        return first.distance();
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  @SuppressWarnings("ReferenceEquality") // A side is equal only to itself.
  private void followEdge(int outer) {
    side.edgesSeen++;
    double rest = (side == forward ? backward : forward).ball.distances.get(outer);
    boolean isInside = side.ball.distances.containsKey(outer);
    if (isInside && rest == Ball.OUTSIDE) {
      return;
    }
    double weight = side.ball.weigh(run, explorer, vertex, walk.edge, outer, walk.cursor);
    if (weight == Weights.REJECTED) {
      return;
    }
    double reached = distance + weight;
    if (rest != Ball.OUTSIDE && reached + rest <= limit) {
      lightest = Math.min(lightest, reached + rest);
      limit = Weights.limit(lightest);
      bridges.add(
          side == forward
              ? new Bridge(vertex, outer, reached + rest)
              : new Bridge(outer, vertex, reached + rest));
      holdOneMore();
    }
    if (!isInside && reached < side.queued.get(outer)) {
      side.queued.put(outer, reached);
      side.queue.add(new Ball.Visit(reached, outer, hops + 1));
      holdOneMore();
    }
  }

  private void beginTracing() {
    isTracing = true;
    for (Bridge bridge : bridges) {
      if (bridge.weight <= limit) {
        forward.trace(bridge.from);
        backward.trace(bridge.to);
      }
    }
  }

  /** Returns false if there is none. */
  private boolean pickUntraced() {
    Side next = forward.untraced.isEmpty() ? backward : forward;
    if (next.untraced.isEmpty()) {
      return false;
    }
    open(next, next.untraced.popInt());
    return true;
  }

  private void traceEdge(int inner) {
    double before = side.ball.distances.get(inner);
    if (before != Ball.OUTSIDE && before <= distance + slack() && !side.traced.contains(inner)) {
      double weight = side.ball.weigh(run, explorer, inner, walk.edge, vertex, walk.cursor);
      if (weight != Weights.REJECTED && before + weight <= distance + slack()) {
        side.trace(inner);
      }
    }
  }

  private void open(Side owner, int inside) {
    side = owner;
    vertex = inside;
    distance = owner.ball.distances.get(inside);
    walk.reset();
  }

  private void holdOneMore() {
    bytes += REACHED_BYTES;
    run.hold(REACHED_BYTES);
  }
}
