package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Element;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;

/**
 * The task of a seek that comes to the same vertex for every row, by its id, and reads no property
 * of it. Such a vertex seldom comes or goes, so it keeps no rows, but only the vertex. If that does
 * happen, the view starts over, and runs the step as a {@link Seek} from then on.
 */
final class Anchor extends Task implements Element {
  /** What the shelf has until a row has come. After that it has the vertex plus {@link #SHIFT}. */
  private static final int UNUSED = 0;

  /** The id is one that no vertex can have, so there is no watch. */
  private static final int NEVER = 1;

  private static final int SHIFT = NEVER + 1 - Snapshot.NONE;

  private final SeekStep step;
  private final Snapshot graph;
  private final int vertex;

  Anchor(Run run, SeekStep step) {
    this.step = step;
    graph = run.graph();
    if (run.state.intAt(step.anchorAt) == UNUSED) {
      seek(run, step);
    }
    vertex = Math.max(Snapshot.NONE, run.state.intAt(step.anchorAt) - SHIFT);
  }

  static void begin(Run run, SeekStep step) {
    int kept = run.state.intAt(step.anchorAt);
    for (int i = 0; i < run.touches.size() && kept > NEVER; i++) {
      if (run.touches.key(i) == run.state.longAt(step.anchorKeyAt)) {
        Object id = requireNonNull(step.source.scalar().eval(run));
        if (run.graph().findVertex(requireNonNull(step.label), id) != kept - SHIFT) {
          run.state.loosen(step);
          run.mustStartOver = true;
        }
        return;
      }
    }
  }

  static void release(ViewState state, SeekStep step, Watches watches) {
    if (state.intAt(step.anchorAt) > NEVER) {
      watches.unwatch(state.longAt(step.anchorKeyAt), Keys.EXISTENCE, Watches.NO_SIEVE);
    }
  }

  @Override
  public void accept(Run run, long weight) {
    run.charge(1);
    if (vertex != Snapshot.NONE && !step.isDecided(run) && step.bind(run, this, Sieve.NO_BOUND)) {
      step.emit(run, weight);
    }
  }

  @Override
  public void read(Load load, Registers row, int slot) {
    load.read(graph, vertex, Walk.NO_EDGE, null, row, slot);
  }

  private static void seek(Run run, SeekStep step) {
    Object id = step.source.scalar().eval(run);
    if (id == null) {
      run.state.setInt(step.anchorAt, NEVER);
      return;
    }
    Name label = requireNonNull(step.label);
    run.chargeFor(id);
    run.state.setInt(step.anchorAt, run.graph().findVertex(label, id) + SHIFT);
    if (run.watches != null) {
      long key = Keys.vertexId(label, id);
      run.state.setLong(step.anchorKeyAt, key);
      run.watches.watch(key, Keys.EXISTENCE, Watches.NO_SIEVE);
    }
  }
}
