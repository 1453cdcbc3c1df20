package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.watch.Load;
import org.jspecify.annotations.Nullable;

/** The lookup of a {@link HopStep}. One watch on a vertex's edges covers their properties too. */
final class Hop extends Lookup {
  private final HopStep step;

  Hop(HopStep step, Chain chain, ViewState state) {
    super(chain, state);
    this.step = step;
  }

  /** The source of a hop whose ends are both given. */
  static long ends(int near, int far) {
    return ((long) near << Integer.SIZE) | far;
  }

  private int near(long source) {
    return (int) (step.closes ? source >>> Integer.SIZE : source);
  }

  private int far(long source) {
    return step.closes ? (int) source : Snapshot.NONE;
  }

  @Override
  int keyCount() {
    return step.edges.segments();
  }

  @Override
  long key(Registers row, int slot, int index) {
    return step.edges.key(near(row.bits(slot)), far(row.bits(slot)), index);
  }

  @Override
  boolean sharesKeys() {
    return false;
  }

  @Override
  boolean watchesFound(Walk walk) {
    return step.watchesFound();
  }

  @Override
  long ownMask(Snapshot graph) {
    return relayedMask(graph) | step.mask(Load.Kind.EDGE_PROPERTY, graph);
  }

  @Override
  long relayedMask(Snapshot graph) {
    return step.watchesFound() ? 0 : step.mask(Load.Kind.VERTEX_PROPERTY, graph);
  }

  @Override
  void aim(Run run, Walk walk) {
    walk.origin = run.bits(step.sourceSlot());
  }

  @Override
  boolean open(Run run, Walk walk, @Nullable Shortlist best) {
    return step.closes
        || countsFound(run, walk)
        || HubWalk.open(run, walk, this, step, near(walk.origin), best);
  }

  @Override
  boolean advance(Walk walk, Snapshot graph) {
    return step.edges.advance(walk, near(walk.origin), far(walk.origin), graph);
  }

  @Override
  boolean admits(Run run, Walk walk, Snapshot graph) {
    return step.admits(graph, walk.vertex);
  }

  @Override
  boolean admitsAll(Walk walk, Snapshot graph) {
    return step.admitsAll(graph);
  }

  @Override
  boolean canCount() {
    return step.edges.takesAllOfCursor();
  }

  @Override
  boolean findsEdges() {
    return true;
  }

  @Override
  boolean exists(Run run, int source, Walk element, Snapshot graph) {
    return graph.hasEdge(element.edge);
  }

  @Override
  void suspect(Run run, long edge, boolean lasts, Suspects suspects) {
    Snapshot graph = run.graph();
    if (step.edges.hasTypeOf(edge, graph)) {
      int from = graph.from(edge);
      int to = graph.to(edge);
      if (step.edges.has(Direction.OUT)) {
        suspect(run, from, to, edge, lasts, suspects);
      }
      if (step.edges.has(Direction.IN)) {
        suspect(run, to, from, edge, lasts, suspects);
      }
    }
  }

  private void suspect(Run run, int near, int far, long edge, boolean lasts, Suspects suspects) {
    if (step.closes) {
      run.setInteger(step.sourceSlot(), ends(near, far));
    } else {
      run.setHandle(step.sourceSlot(), near);
    }
    int source = findSource(run);
    if (source != FlatTable.NONE
        && (step.admitsAll(run.graph()) || step.admits(run.graph(), far))) {
      suspects.add(run, source, far, edge, lasts);
    }
  }
}
