package dev.abreast.view.operator.nested;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBags;
import dev.abreast.view.row.RowTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator of a {@link JoinStep}, which holds the subquery's {@linkplain Scope scopes}. For
 * each that changed it emits three products: outer rows that go with the old yield, those that stay
 * with the change in it, and those that come with the new yield. So it never emits a row that
 * wasn't true at one of the two revisions.
 */
public final class Join extends Operator {
  /** The words of a scope: the weight of its outer rows, and that of the subquery's rows. */
  private static final int OUTER_WEIGHT = 0;

  static final int MATCHES = 1;

  /** While it changes: its {@link Scope#index} plus 1. */
  private static final int CHANGE = 2;

  private static final int CHANGE_BYTES = 56;

  private final JoinStep step;

  /** By their imports. */
  private final RowTable scopes = new RowTable(3);

  private final RowBags outer = new RowBags();
  private final Yield results;

  private record Product(List<Row> outer, List<Row> yielded) {}

  Join(JoinStep step) {
    this.step = step;
    this.results = Yield.start(step, scopes);
  }

  /** Whether the subquery has given a row in the scope of the frame's row. */
  public boolean hasMatch(Run run) {
    return scopes.word(run.scope(step.scope), MATCHES) > 0;
  }

  @Override
  public Task newTask() {
    return new Changes();
  }

  final class Changes extends Task {
    private final List<Scope> changed = new ArrayList<>(2);

    /** The rows that wait to be joined, by {@link Scope#index}. A new scope's don't have to. */
    private final RowBags outerChanges = new RowBags();

    private final RowBags innerChanges = new RowBags();
    private final ArrayDeque<Product> products = new ArrayDeque<>(3);
    private int committed;

    /** How many pairs of the first product have been emitted. */
    private long done;

    /** Takes the outer row in the frame, and returns its scope. */
    Scope acceptOuter(Run run, @Nullable Object[] imports, long weight) {
      int size = scopes.size();
      int number = scopes.findOrAdd(imports);
      Scope scope = change(run, number, scopes.size() > size);
      scopes.addToWord(number, OUTER_WEIGHT, weight);
      RowBags bags = scope.isNew ? outer : outerChanges;
      bags.add(scope.isNew ? number : scope.index, run.capture(step.outer), weight);
      run.holdGrowth(scopes);
      run.holdGrowth(bags);
      return scope;
    }

    /** Whether a scope has outer rows, once those that wait are counted. */
    boolean isNeeded(Scope scope) {
      return scopes.word(scope.number, OUTER_WEIGHT) > 0;
    }

    @Nullable Object[] imports(Scope scope) {
      return scopes.key(scope.number);
    }

    @Override
    public void accept(Run run, long weight) {
      Scope scope = change(run, run.scope(step.scope), false);
      scopes.addToWord(scope.number, MATCHES, weight);
      results.add(run, scope, weight, innerChanges);
    }

    void fail(Run run, QueryError error, long weight) {
      results.fail(run, change(run, run.scope(step.scope), false), error, weight);
    }

    private Scope change(Run run, int number, boolean isNew) {
      int index = (int) scopes.word(number, CHANGE) - 1;
      if (index >= 0) {
        return changed.get(index);
      }
      Scope scope = new Scope(number, changed.size(), isNew);
      changed.add(scope);
      run.hold(CHANGE_BYTES);
      scopes.setWord(number, CHANGE, changed.size());
      unflushed = true;
      if (!isNew) {
        results.remember(run, scope);
      }
      return scope;
    }

    @Override
    public void flush(Run run) {
      for (long end = run.sliceEnd(); run.work() < end && unflushed; ) {
        run.charge(1);
        if (products.isEmpty()) {
          commit(run, changed.get(committed++));
        } else {
          emitOne(run);
        }
        unflushed = committed < changed.size() || !products.isEmpty();
      }
    }

    private void commit(Run run, Scope scope) {
      if (scope.isNew) {
        schedule(outer.rows(scope.number), results.rows(run, scope));
      } else {
        commitChanges(run, scope);
      }
      scopes.setWord(scope.number, CHANGE, 0);
      run.hold(-CHANGE_BYTES);
      if (!isNeeded(scope)) {
        results.forget(scope);
        scopes.remove(scope.number);
        run.holdGrowth(scopes);
      }
    }

    private void commitChanges(Run run, Scope scope) {
      List<Row> going = new ArrayList<>(0);
      List<Row> coming = new ArrayList<>(0);
      outerChanges.take(scope.index).forEach(row -> (row.weight() < 0 ? going : coming).add(row));
      if (!going.isEmpty()) {
        going.forEach(row -> outer.add(scope.number, row.values(), row.weight()));
        schedule(going, results.oldRows(run, scope));
      }
      List<Row> changes = results.commit(run, scope, innerChanges);
      if (!changes.isEmpty()) {
        schedule(outer.rows(scope.number), changes);
      }
      if (!coming.isEmpty()) {
        coming.forEach(row -> outer.add(scope.number, row.values(), row.weight()));
        schedule(coming, results.rows(run, scope));
      }
      run.holdGrowth(outerChanges);
      run.holdGrowth(outer);
    }

    private void schedule(List<Row> outerRows, List<Row> yielded) {
      if (!outerRows.isEmpty() && !yielded.isEmpty()) {
        products.add(new Product(outerRows, yielded));
      }
    }

    private void emitOne(Run run) {
      Product product = products.getFirst();
      int count = product.yielded.size();
      Row outerRow = product.outer.get((int) (done / count));
      Row yielded = product.yielded.get((int) (done % count));
      if (++done == (long) count * product.outer.size()) {
        products.removeFirst();
        done = 0;
      }
      run.restore(step.outer, outerRow.values());
      run.restore(step.yielded, yielded.values());
      step.emit(run, Math.multiplyExact(outerRow.weight(), yielded.weight()));
    }
  }
}
