package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the rows of a shared part. It keeps nothing. */
public final class PartStep extends StatefulStep {
  private final int[] columns;

  /** Takes the slot for each of the part's columns. */
  public PartStep(int[] columns) {
    this.columns = columns;
  }

  @Override
  public List<String> watches() {
    return List.of("the shared part");
  }

  @Override
  BitSet require(BitSet later) {
    return new BitSet();
  }

  @Override
  Operator start(Run run) {
    return new Part();
  }

  private final class Part extends Operator {
    private @Nullable ArrayDeque<Row> changes;

    @Override
    void begin(Run run) {
      Output before = run.touches.partBefore;
      if (before != null) {
        fail(run, before.error(), -1);
        takeChangesSince(before.rows(), run);
      }
    }

    /** Takes the row that starts the plan. */
    @Override
    void accept(Run run, long weight) {
      takeChangesSince(RowTree.EMPTY, run);
    }

    private void takeChangesSince(RowTree old, Run run) {
      Output part = requireNonNull(run.part);
      ArrayDeque<Row> found = new ArrayDeque<>(4);
      TreeDiff.between(
          old, part.rows(), part.order(), (row, _, n) -> found.add(new Row(row.values(), n)));
      busy = !found.isEmpty();
      changes = busy ? found : null;
      fail(run, part.error(), 1);
    }

    private static void fail(Run run, @Nullable QueryError error, long weight) {
      if (error != null) {
        run.fail(NO_SCOPE, error, weight);
      }
    }

    @Override
    void work(Run run) {
      ArrayDeque<Row> pending = requireNonNull(changes);
      Output part = requireNonNull(run.part);
      for (long end = run.sliceEnd(); run.work() < end && !pending.isEmpty(); ) {
        Row row = pending.removeFirst();
        for (int i = 0; i < columns.length; i++) {
          run.set(columns[i], row.values()[part.position(i)]);
        }
        run.charge(1);
        emit(run, row.weight());
      }
      busy = !pending.isEmpty();
      changes = busy ? pending : null;
    }
  }
}
