package dev.abreast.view.operator;

import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator of a {@link JoinStep}. For each scope that changed it emits three products: outer
 * rows that go with the old yield, those that stay with the change in it, and those that come with
 * the new yield. So it never emits a row that wasn't true at one of the two revisions.
 */
final class Join extends Operator {
  private static final int ROW_BYTES = 24;

  private final JoinStep step;
  private @Nullable Agenda agenda;

  private record Product(List<Row> outer, List<Row> yielded) {}

  private static final class Agenda {
    final ArrayDeque<Scope> scopes = new ArrayDeque<>(2);
    final ArrayDeque<Product> products = new ArrayDeque<>(3);

    /** How many pairs of the first product have been emitted. */
    long done;
  }

  Join(JoinStep step) {
    this.step = step;
  }

  static long bytesOf(@Nullable Object[] row) {
    return ROW_BYTES + Sizes.ofRow(row);
  }

  /** Moves a change, which has been counted as memory while it waited, into a bag. */
  static void apply(Run run, Row change, RowBag rows) {
    run.hold((rows.add(change.values(), change.weight()) - 1) * bytesOf(change.values()));
  }

  void noteChange(Scope scope) {
    if (!scope.isChanged) {
      scope.isChanged = true;
      agenda = agenda == null ? new Agenda() : agenda;
      agenda.scopes.add(scope);
      unflushed = true;
    }
  }

  @Override
  void accept(Run run, long weight) {
    Scope scope = run.scope(step.scope);
    scope.yield.add(run, step.yielded, weight);
    noteChange(scope);
  }

  @Override
  void flush(Run run) {
    for (long end = run.sliceEnd(); run.work() < end && agenda != null; ) {
      run.charge(1);
      if (agenda.products.isEmpty()) {
        commit(run, agenda.scopes.removeFirst(), agenda);
      } else {
        emitOne(run, agenda);
      }
      agenda = agenda.scopes.isEmpty() && agenda.products.isEmpty() ? null : agenda;
    }
    unflushed = agenda != null;
  }

  private void commit(Run run, Scope scope, Agenda work) {
    int width = step.yielded.length;
    List<Row> going = new ArrayList<>(0);
    List<Row> coming = new ArrayList<>(0);
    if (scope.outerChanges != null) {
      scope.outerChanges.rows().forEach(row -> (row.weight() < 0 ? going : coming).add(row));
    }
    scope.outerChanges = null;
    scope.isChanged = false;
    if (!going.isEmpty()) {
      going.forEach(row -> apply(run, row, scope.outer));
      schedule(going, scope.yield.rows(width), work);
    }
    List<Row> changes = scope.yield.commit(run, width);
    if (!changes.isEmpty()) {
      schedule(scope.outer.rows(), changes, work);
    }
    if (!coming.isEmpty()) {
      coming.forEach(row -> apply(run, row, scope.outer));
      schedule(coming, scope.yield.rows(width), work);
    }
  }

  private static void schedule(List<Row> outer, List<Row> yielded, Agenda work) {
    if (!outer.isEmpty() && !yielded.isEmpty()) {
      work.products.add(new Product(outer, yielded));
    }
  }

  private void emitOne(Run run, Agenda work) {
    Product product = work.products.getFirst();
    int count = product.yielded.size();
    Row outer = product.outer.get((int) (work.done / count));
    Row yielded = product.yielded.get((int) (work.done % count));
    if (++work.done == (long) count * product.outer.size()) {
      work.products.removeFirst();
      work.done = 0;
    }
    run.restore(step.outer, outer.values());
    run.restore(step.yielded, yielded.values());
    step.emit(run, Math.multiplyExact(outer.weight(), yielded.weight()));
  }
}
