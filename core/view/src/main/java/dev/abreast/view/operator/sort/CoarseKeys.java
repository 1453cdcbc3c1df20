package dev.abreast.view.operator.sort;

import static dev.abreast.view.row.FlatTable.NONE;

import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.FlatBags;

/**
 * The task of a {@link CoarseKeyStep}. Rows pass at once, with the key that their vertex has here.
 * The flush reads the keys that are in doubt, and replaces the rows of those that have changed.
 */
final class CoarseKeys extends Task {
  private static final int OLD = 0;
  private static final int NEW = 1;

  private final CoarseKeyStep step;
  private final KeyBlocks vertices;
  private final FlatBags rows;

  /** The rows that have yet to go from one of these keys to the other. */
  private final RowQueue moving;

  private final Registers keys = new Registers(2);

  CoarseKeys(CoarseKeyStep step, Run run) {
    this.step = step;
    vertices = KeyBlocks.open(step, run);
    rows = new FlatBags(vertices, KeyBlocks.FIRST_ROW, step.rowsAt, step.kept.length);
    moving = run.newQueue(step.kept.length);
  }

  /** A vertex's key may have left its block. */
  void suspect(int vertex) {
    int entry = vertices.find(vertex);
    if (entry != NONE) {
      vertices.doubt(entry);
      unflushed = true;
    }
  }

  @Override
  public void accept(Run run, long weight) {
    if (run.isNull(step.vertex)) {
      run.setNull(step.key);
    } else {
      int entry = vertices.find(run.handle(step.vertex));
      if (entry == NONE) {
        entry = vertices.read(run, run.handle(step.vertex));
      } else {
        vertices.load(entry, 0, run, step.key);
      }
      run.chargeForSlots(step.kept);
      rows.add(entry, run, step.kept, weight);
      if (rows.isEmpty(entry)) {
        vertices.unsettle(entry);
      }
      unflushed |= vertices.hasDoubt();
    }
    step.emit(run, weight);
  }

  @Override
  public void flush(Run run) {
    for (long end = run.sliceEnd(); run.work() < end && unflushed; ) {
      run.charge(1);
      if (moving.isEmpty()) {
        refresh(run, vertices.takeDoubted());
      } else {
        emit(run, OLD, -moving.weight(0));
        emit(run, NEW, moving.weight(0));
        moving.removeFirst(run);
      }
      unflushed = !moving.isEmpty() || vertices.hasDoubt();
    }
  }

  @Override
  public void end(Run run) {
    vertices.settle(run);
  }

  private void refresh(Run run, int entry) {
    if (!rows.isEmpty(entry)) {
      vertices.load(entry, 0, keys, OLD);
      var _ = vertices.read(run, (int) vertices.key(entry));
      keys.copy(NEW, run, step.key);
      if (!keys.same(OLD, keys, NEW)) {
        moving.addAll(rows, entry);
      }
    }
  }

  private void emit(Run run, int key, long weight) {
    moving.load(0, run, step.kept);
    run.copy(step.key, keys, key);
    step.emit(run, weight);
  }
}
