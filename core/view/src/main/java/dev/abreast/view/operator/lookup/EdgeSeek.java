package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.Terms;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Load;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The lookup of an {@link EdgeSeekStep}. */
final class EdgeSeek extends Lookup {
  private final EdgeSeekStep step;

  EdgeSeek(EdgeSeekStep step, Chain chain, ViewState state) {
    super(chain, state);
    this.step = step;
  }

  @Override
  int keyCount() {
    return 1;
  }

  @Override
  long key(Registers row, int slot, int index) {
    return Keys.type(step.type);
  }

  @Override
  boolean sharesKeys() {
    return true;
  }

  @Override
  boolean watchesFound(Walk walk) {
    return false;
  }

  @Override
  long ownMask(Snapshot graph) {
    return (step.property == null ? 0 : graph.mask(step.property))
        | step.mask(Load.Kind.EDGE_PROPERTY, graph);
  }

  @Override
  long relayedMask(Snapshot graph) {
    return 0;
  }

  @Override
  void aim(Run run, Walk walk) {
    walk.sought = run.get(step.sourceSlot());
  }

  @Override
  boolean open(Run run, Walk walk, @Nullable Shortlist best) {
    Snapshot graph = run.graph();
    if (step.index != null
        && !walk.sought().equals(SeekStep.EVERY)
        && IndexSearch.has(run, step.index)) {
      LongSupplier edges = graph.indexes().edgesWith(step.index, walk.sought());
      walk.listed = own -> standOn(edges.getAsLong(), own, graph);
    } else {
      Cursor vertices = graph.vertices(null, new Cursor()).prefetchVertices();
      walk.cursor.openNothing();
      walk.listed = own -> scan(vertices, own, graph);
    }
    return true;
  }

  private static boolean standOn(long edge, Walk walk, Snapshot graph) {
    walk.edge = edge;
    walk.vertex = edge == IndexLookups.NO_EDGE ? Snapshot.NONE : graph.to(edge);
    return edge != IndexLookups.NO_EDGE;
  }

  /** Each vertex is a step with no edge, so that a long run of them can be paused. */
  private boolean scan(Cursor vertices, Walk walk, Snapshot graph) {
    if (walk.cursor.next()) {
      return standOn(walk.cursor.edge(), walk, graph);
    }
    walk.edge = Walk.NO_EDGE;
    if (!vertices.next()) {
      return false;
    }
    graph.edges(vertices.vertex(), step.type, Direction.OUT, walk.cursor);
    return true;
  }

  @Override
  boolean advance(Walk walk, Snapshot graph) {
    return requireNonNull(walk.listed).advance(walk);
  }

  @Override
  boolean admits(Run run, Walk walk, Snapshot graph) {
    return walk.edge != Walk.NO_EDGE && leadsTo(run, walk.sought(), walk.edge, graph);
  }

  @Override
  boolean admitsAll(Walk walk, Snapshot graph) {
    return false;
  }

  @Override
  boolean canCount() {
    return false;
  }

  @Override
  boolean findsEdges() {
    return true;
  }

  @Override
  void suspect(Run run, long edge, boolean lasts, Suspects suspects) {
    if (step.takesTypeOf(edge, run.graph())) {
      for (Set<Object> sources :
          List.of(
              Set.of(SeekStep.EVERY),
              valuesOf(run, edge, run.before),
              valuesOf(run, edge, run.graph()))) {
        for (Object source : sources) {
          run.set(step.sourceSlot(), source);
          suspects.add(run, run.graph().to(edge), edge, false);
        }
      }
    }
  }

  @Override
  boolean exists(Run run, int source, Walk element, Snapshot graph) {
    return graph.hasEdge(element.edge)
        && leadsTo(run, requireNonNull(rows().get(source, 0)), element.edge, graph);
  }

  private boolean leadsTo(Run run, Object source, long edge, Snapshot graph) {
    return source.equals(SeekStep.EVERY) || valuesOf(run, edge, graph).contains(source);
  }

  private Set<Object> valuesOf(Run run, long edge, Snapshot graph) {
    return step.property == null
        ? Set.of()
        : StoredTerms.of(run, Terms.VALUE, graph.edgeProperty(edge, step.property));
  }
}
