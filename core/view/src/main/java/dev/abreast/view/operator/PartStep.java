package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowTree;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the rows of a shared part. It keeps nothing. */
public final class PartStep extends StatefulStep {
  private static final int ROW_BYTES = 128;

  private final int[] columns;
  private final Operator operator = new Part();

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
  boolean mayBeWoken(Run run) {
    return run.touches.partBefore != null;
  }

  @Override
  Operator start(Run run) {
    return operator;
  }

  private final class Part extends Operator {
    @Override
    void begin(Run run) {
      Output before = requireNonNull(run.touches.partBefore);
      Changes.fail(run, before.error(), -1);
      ((Changes) run.task(PartStep.this)).takeChangesSince(before.tree(), run);
    }

    @Override
    Task newTask() {
      return new Changes();
    }
  }

  private final class Changes extends Task {
    private List<Row> pending = List.of();
    private int next;

    /** The rows of a first evaluation that are still to come, which it unpacks a few at a time. */
    private RowTree rest = RowTree.empty();

    /** Takes the row that starts the plan. */
    @Override
    void accept(Run run, long weight) {
      Output part = requireNonNull(run.part);
      rest = part.tree();
      busy = !rest.isEmpty();
      fail(run, part.error(), 1);
    }

    private void takeChangesSince(RowTree old, Run run) {
      Output part = requireNonNull(run.part);

      pending = part.changesSince(old);
      run.hold((long) ROW_BYTES * pending.size());
      busy = !pending.isEmpty();
      fail(run, part.error(), 1);
    }

    private static void fail(Run run, @Nullable QueryError error, long weight) {
      if (error != null) {
        run.fail(NO_SCOPE, error, weight);
      }
    }

    @Override
    void work(Run run) {

      Output part = requireNonNull(run.part);
      if (pending.isEmpty()) {
        long count = rest.endOfCopies(run.pipeline.setting.tuning().slice());
        pending = new ArrayList<>();
        rest.slice(0, count).forEach(pending::add);
        rest = rest.slice(count, rest.size());
        run.hold((long) ROW_BYTES * pending.size());
      }
      for (long end = run.sliceEnd(); run.work() < end && next < pending.size(); ) {
        Row row = pending.get(next++);
        for (int i = 0; i < columns.length; i++) {
          run.set(columns[i], row.values()[part.position(i)]);
        }
        run.charge(1);
        emit(run, row.weight());
      }
      if (next == pending.size()) {
        run.hold((long) -ROW_BYTES * next);
        pending = List.of();
        next = 0;
      }
      busy = !pending.isEmpty() || !rest.isEmpty();
    }
  }
}
