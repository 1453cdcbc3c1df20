package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Element;
import dev.abreast.view.watch.Load;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares the hop out of a hub between all the views of a plan. When one commit makes thousands of
 * them walk the same vertex's edges at the same revision, the second to ask reads them for all the
 * rest. It remembers only that one vertex. Any thread may call it: a race costs a second read.
 */
final class RecentHub {
  /** Reading more edges than this in one go would overrun a budget. */
  private static final int MAX_EDGES = 1024;

  /** An edge's far end, and all that the step reads of both. */
  private static final class Found implements Element {
    private final int vertex;
    private final long edge;
    private final Load[] loads;
    private final @Nullable Object[] values;

    Found(Walk walk, Load[] loads) {
      this.vertex = walk.vertex;
      this.edge = walk.edge;
      this.loads = loads;
      this.values = Arrays.stream(loads).map(walk::read).toArray();
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A step has each of its loads once.
    public @Nullable Object read(Load load) {
      int index = 0;
      while (loads[index] != load) {
        index++;
      }
      return values[index];
    }
  }

  /** With null for a vertex that has too many edges. */
  private record Read(Snapshot graph, int vertex, @Nullable List<Found> found) {}

  private volatile @Nullable Read recent;

  /** A hash of the last vertex and revision asked for. It is only a hint. */
  private int lastAsked;

  /** What a step finds from a vertex, or null if the caller has to walk there itself. */
  @SuppressWarnings("ReferenceEquality") // Views that advance together are given one snapshot.
  Walk.@Nullable Listed from(int vertex, HopStep step, Run run) {
    Snapshot graph = run.graph();
    Read known = recent;
    if (known == null || known.vertex != vertex || known.graph != graph) {
      int asked = 31 * vertex + Long.hashCode(graph.revision());
      if (asked != lastAsked) {
        lastAsked = asked;
        return null;
      }
      known = new Read(graph, vertex, read(vertex, step, run));
      recent = known;
    }
    if (known.found == null) {
      return null;
    }
    Iterator<Found> rest = known.found.iterator();
    return walk -> {
      if (!rest.hasNext()) {
        return false;
      }
      Found next = rest.next();
      walk.vertex = next.vertex;
      walk.edge = next.edge;
      walk.known = next;
      return true;
    };
  }

  private static @Nullable List<Found> read(int vertex, HopStep step, Run run) {
    Snapshot graph = run.graph();
    if (step.edges.estimateDegree(vertex, graph) > MAX_EDGES) {
      return null;
    }
    List<Found> found = new ArrayList<>();
    Walk walk = Walk.take();
    walk.graph = graph;
    while (step.edges.advance(walk, vertex, Snapshot.NONE, graph)) {
      if (step.admits(graph, walk.vertex)) {
        found.add(new Found(walk, step.loads));
      }
    }
    walk.giveBack();
    return found;
  }
}
