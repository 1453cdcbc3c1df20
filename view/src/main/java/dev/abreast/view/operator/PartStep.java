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

/** Gives the rows of a shared part. It keeps only a reference to the version that it last saw. */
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
    private RowTree seen = RowTree.EMPTY;
    private @Nullable QueryError error;
    private @Nullable ArrayDeque<Row> changes;

    @Override
    void begin(Run run) {
      Output part = run.parts.getFirst();
      ArrayDeque<Row> found = new ArrayDeque<>();
      TreeDiff.between(
          seen, part.rows(), part.order(), (row, _, n) -> found.add(new Row(row.values(), n)));
      seen = part.rows();
      busy = !found.isEmpty();
      changes = busy ? found : null;
      if (error != null) {
        run.fail(NO_SCOPE, error, -1);
      }
      error = part.error();
      if (error != null) {
        run.fail(NO_SCOPE, error, 1);
      }
    }

    /** Takes the row that starts the plan. */
    @Override
    void accept(Run run, long weight) {
      begin(run);
    }

    @Override
    void work(Run run) {
      ArrayDeque<Row> pending = requireNonNull(changes);
      List<Integer> positions = run.parts.getFirst().columns();
      for (int n = 0; n < run.slice && !pending.isEmpty(); n++) {
        Row row = pending.removeFirst();
        for (int i = 0; i < columns.length; i++) {
          run.set(columns[i], row.values()[positions.get(i)]);
        }
        run.charge(1);
        emit(run, row.weight());
      }
      busy = !pending.isEmpty();
      changes = busy ? pending : null;
    }
  }
}
