package dev.abreast.view.operator.search;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Costs;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import org.jspecify.annotations.Nullable;

/** A path from a search's source that uses no edge twice: its last step, and the trail before. */
final class Trail {
  /** With its cost, and its places in a table and a queue. */
  static final int BYTES = 88;

  /** Null for the trail of no edges. */
  final @Nullable Trail before;

  final long edge;
  final int vertex;
  final int hops;
  final Number cost;

  /** The least error of its last step. */
  final @Nullable QueryError error;

  /** Another last step to this vertex that is just as good, if all such paths are wanted. */
  @Nullable Trail tie;

  /** The trail of no edges. */
  Trail(int vertex) {
    this(null, Walk.NO_EDGE, vertex, 0, Costs.ZERO, null);
  }

  Trail(
      @Nullable Trail before,
      long edge,
      int vertex,
      int hops,
      Number cost,
      @Nullable QueryError error) {
    this.before = before;
    this.edge = edge;
    this.vertex = vertex;
    this.hops = hops;
    this.cost = cost;
    this.error = error;
  }

  /** Its length and its last step, which keep no other trail alive. */
  Trail alone() {
    return new Trail(null, edge, vertex, hops, cost, null);
  }

  /** By cost, and then by the number of edges. */
  int compareLength(Trail other) {
    int order = Costs.compare(cost, other.cost);
    return order != 0 ? order : Integer.compare(hops, other.hops);
  }

  /** Orders two trails of one length by the ids of their edges, as the path is written. */
  int compareEdges(Trail other, boolean fromLeft, Run run) {
    long mine = edge;
    long theirs = edge;
    for (Trail a = this, b = other;
        a.hops > 0 && !a.equals(b) && (fromLeft || mine == theirs);
        a = requireNonNull(a.before), b = requireNonNull(b.before)) {
      run.charge(1);
      if (a.edge != b.edge) {
        mine = a.edge;
        theirs = b.edge;
      }
    }
    return mine == theirs
        ? 0
        : Order.TOTAL.compare(EdgeRef.of(run.graph(), mine), EdgeRef.of(run.graph(), theirs));
  }

  boolean uses(long sought) {
    for (Trail step = this; step.before != null; step = step.before) {
      if (step.edge == sought) {
        return true;
      }
    }
    return false;
  }
}
