package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The edges that a search has taken from its start. Longer chains share their beginnings. */
final class Chain {
  /** An edge that the search's tests don't reject, where it leads, and their least error. */
  record Step(Edge edge, Vertex to, @Nullable QueryError error) {}

  final Vertex end;
  final int length;

  /** The least error of its steps. */
  final @Nullable QueryError error;

  private final @Nullable Chain before;
  private final @Nullable Step last;

  Chain(Vertex start) {
    end = start;
    length = 0;
    error = null;
    before = null;
    last = null;
  }

  private Chain(Chain before, Step last) {
    this.before = before;
    this.last = last;
    end = last.to;
    length = before.length + 1;
    error = last.error == null ? before.error : last.error.least(before.error);
  }

  Chain plus(Step step, Budget budget) {
    budget.tick(2);
    budget.take(HeapBytes.TRACKED);
    return new Chain(this, step);
  }

  /** This chain, and then one with the same end, from that end back to its start. */
  Chain meeting(Chain other, Budget budget) {
    Chain whole = this;
    for (Chain rest = other; rest.before != null; rest = rest.before) {
      whole = whole.plus(new Step(rest.last().edge, rest.before.end, rest.last().error), budget);
    }
    return whole;
  }

  Step last() {
    return requireNonNull(last);
  }

  /** From its start to its end. */
  List<Edge> edges(Budget budget) {
    budget.tick(length);
    budget.take(HeapBytes.OBJECT + (long) HeapBytes.REFERENCE * length);
    List<Edge> edges = new ArrayList<>(length);
    for (Chain rest = this; rest.before != null; rest = rest.before) {
      edges.add(rest.last().edge);
    }
    return edges.reversed();
  }
}
