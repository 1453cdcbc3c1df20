package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Load;
import org.jspecify.annotations.Nullable;

/** The lookup of a {@link LabelSeekStep}. Each first label is a segment of its one source. */
final class LabelSeek extends Lookup {
  private final LabelSeekStep step;

  LabelSeek(LabelSeekStep step, Chain chain, ViewState state) {
    super(chain, state);
    this.step = step;
  }

  @Override
  int keyCount() {
    return 1 + step.carriers.size();
  }

  @Override
  long key(Registers row, int slot, int index) {
    if (index == 0) {
      return Keys.label(step.sought);
    }
    LabelSeekStep.Carrier carrier = step.carriers.get(index - 1);
    return Keys.indexValue(carrier.label(), carrier.property(), true);
  }

  @Override
  boolean sharesKeys() {
    return false;
  }

  @Override
  boolean watchesFound(Walk walk) {
    return false;
  }

  @Override
  long ownMask(Snapshot graph) {
    long mask = step.mask(Load.Kind.VERTEX_PROPERTY, graph);
    for (LabelSeekStep.Carrier carrier : step.carriers) {
      mask |= graph.mask(carrier.property());
    }
    return mask;
  }

  @Override
  long relayedMask(Snapshot graph) {
    return Keys.EXISTENCE | ownMask(graph);
  }

  @Override
  void aim(Run run, Walk walk) {}

  @Override
  boolean open(Run run, Walk walk, @Nullable Shortlist best) {
    walk.scans =
        !step.indexes().stream().filter(each -> !IndexSearch.has(run, each)).toList().isEmpty();
    run.graph().vertices(step.sought, walk.cursor).prefetchVertices();
    return true;
  }

  @Override
  boolean advance(Walk walk, Snapshot graph) {
    while (!walk.cursor.next()) {
      if (walk.segments == step.carriers.size()) {
        return false;
      }
      LabelSeekStep.Carrier carrier = step.carriers.get(walk.segments++);
      if (walk.scans) {
        graph.vertices(carrier.label(), walk.cursor).prefetchVertices();
      } else {
        graph.indexes().verticesWith(carrier.index(), true, walk.cursor);
      }
    }
    walk.vertex = walk.cursor.vertex();
    return true;
  }

  @Override
  boolean admits(Run run, Walk walk, Snapshot graph) {
    return step.isOn(walk.vertex, graph);
  }

  @Override
  boolean admitsAll(Walk walk, Snapshot graph) {
    return !walk.scans;
  }

  @Override
  boolean canCount() {
    return false;
  }

  @Override
  boolean findsEdges() {
    return false;
  }

  @Override
  void suspect(Run run, long vertex, boolean lasts, Suspects suspects) {
    run.set(step.sourceSlot(), SeekStep.EVERY);
    suspects.add(run, (int) vertex, Walk.NO_EDGE, false);
  }

  @Override
  boolean exists(Run run, int source, Walk element, Snapshot graph) {
    return graph.hasVertex(element.vertex) && step.isOn(element.vertex, graph);
  }
}
