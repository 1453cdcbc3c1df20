package dev.abreast.view.operator.search;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Edges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.PriorityQueue;

/**
 * One repair of the tree that shows which vertices a source reaches. It cuts off the branches below
 * the edges that can no longer be taken, and grows the tree again from what is left.
 *
 * <p>With an upper bound, each vertex is as near to the root as it can be. Without, any place will
 * do.
 */
final class Regrowth {
  /** The vertices that are now in the tree and were not, and those that are no longer. */
  final IntArrayList came = new IntArrayList(0);

  final IntLinkedOpenHashSet went = new IntLinkedOpenHashSet(0);

  /** Whether it has passed an edge that closes a cycle, if edges have no direction. */
  boolean metCycle;

  private final Run run;
  private final SearchStep step;
  private final Edges edges;
  private final Explorer explorer;
  private final Trail root;
  private final Long2ObjectOpenHashMap<Trail> tree;
  private final long lastWork;
  private final PriorityQueue<Trail> growing = new PriorityQueue<>(1, Trail::compareLength);

  /** The tree has the last step to each vertex. That to the root's own may close a cycle. */
  Regrowth(
      Run run,
      SearchStep step,
      Explorer explorer,
      Trail root,
      Long2ObjectOpenHashMap<Trail> tree,
      long lastWork) {
    this.run = run;
    this.step = step;
    this.edges = step.rules.edges();
    this.explorer = explorer;
    this.root = root;
    this.tree = tree;
    this.lastWork = lastWork;
  }

  /** Returns false if it ran out of work, and has left the tree of no use. */
  boolean repair(LongList touched) {
    Snapshot graph = run.graph();
    touched.forEach(edge -> edges.eachWay(edge, graph, this::cutIfLost));
    for (int vertex : went.toIntArray()) {
      walk(vertex, edges.reversed(), (far, edge, near) -> attach(near, edge, far));
    }
    touched.forEach(edge -> edges.eachWay(edge, graph, this::attach));
    for (Trail from = growing.poll(); from != null && hasWork(); from = growing.poll()) {
      if (from.equals(tree.get(from.vertex)) && from.hops < step.wanted.length().max()) {
        explorer.noteEdges(from.vertex);
        walk(from.vertex, edges, this::attach);
      }
    }
    return hasWork();
  }

  private void cutIfLost(int near, long edge, int far) {
    if (!leadsBy(edge, far)
        || (run.graph().hasEdge(edge)
            && explorer.extend(run, new Trail(near), edge, far, null) != null)) {
      return;
    }
    IntArrayList pending = IntArrayList.of(far);
    while (!pending.isEmpty() && hasWork()) {
      int vertex = pending.popInt();
      tree.remove(vertex);
      went.add(vertex);
      if (vertex != root.vertex) {
        walk(
            vertex,
            edges,
            (_, onward, child) -> {
              if (leadsBy(onward, child)) {
                pending.add(child);
              }
            });
      }
    }
  }

  private void attach(int near, long edge, int far) {
    Trail from = near == root.vertex ? root : tree.get(near);
    if (from == null || from.hops >= step.wanted.length().max() || !run.graph().hasEdge(edge)) {
      return;
    }
    Trail trail = explorer.extend(run, from, edge, far, null);
    if (trail == null) {
      return;
    }
    Trail old = tree.get(far);
    metCycle |= old != null && old.edge != edge && from.edge != edge;
    if (old == null || (trail.hops < old.hops && !step.wanted.length().isUnbounded())) {
      Trail last = trail.alone();
      tree.put(far, last);
      growing.add(last);
      if (old == null && !went.remove(far)) {
        came.add(far);
      }
    }
  }

  private boolean leadsBy(long edge, int vertex) {
    Trail last = tree.get(vertex);
    return last != null && last.edge == edge;
  }

  private void walk(int vertex, Edges around, Edges.Crossing visitor) {
    around.forEach(vertex, run, lastWork, visitor);
  }

  private boolean hasWork() {
    return run.work() <= lastWork;
  }
}
