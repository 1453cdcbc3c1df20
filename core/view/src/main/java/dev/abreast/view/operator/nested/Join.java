package dev.abreast.view.operator.nested;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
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
  private final FlatTable scopes;

  private final FlatBags outer;
  private final Yield results;

  /** The outer rows of the next product. */
  private enum Phase {
    GOING,
    STAYING,
    COMING
  }

  Join(JoinStep step) {
    this.step = step;
    this.scopes = new FlatTable(step.imports.length, CHANGE + 1);
    this.outer = new FlatBags(step.outer.length);
    this.results = Yield.start(step, scopes);
  }

  /** Whether the subquery has given a row in the scope of the frame's row. */
  public boolean hasMatch(Run run) {
    return scopes.word(run.scope(step.scope), MATCHES) > 0;
  }

  @Override
  public Task newTask(Run run) {
    return new Changes(run);
  }

  final class Changes extends Task {
    private final List<Scope> changed = new ArrayList<>(2);

    /** The rows that wait to be joined, by {@link Scope#index}. A new scope's don't have to. */
    private @Nullable FlatBags outerChanges;

    private @Nullable FlatBags innerChanges;

    /** The two sides of the product that is being emitted. */
    private final RowQueue outerRows;

    private final RowQueue yieldedRows;

    /** How many yielded rows the first outer row has been emitted with. */
    private int done;

    private int committed;
    private Phase phase = Phase.GOING;

    Changes(Run run) {
      outerRows = run.newQueue(step.outer.length);
      yieldedRows = run.newQueue(step.yields instanceof Yields.Rows ? step.yielded.length : 1);
    }

    /** Takes the outer row in the frame, and returns its scope. */
    Scope acceptOuter(Run run, long weight) {
      run.chargeForSlots(step.imports);
      run.chargeForSlots(step.outer);
      int size = scopes.size();
      int number = scopes.findOrAdd(run, step.imports);
      Scope scope = change(run, number, scopes.size() > size);
      scopes.addToWord(number, OUTER_WEIGHT, weight);
      if (!scope.isNew && outerChanges == null) {
        outerChanges = new FlatBags(step.outer.length);
      }
      FlatBags bags = scope.isNew ? outer : requireNonNull(outerChanges);
      bags.add(scope.isNew ? number : scope.index, run, step.outer, weight);
      run.holdGrowth(scopes);
      run.holdGrowth(bags);
      return scope;
    }

    /** Whether a scope has outer rows, once those that wait are counted. */
    boolean isNeeded(Scope scope) {
      return scopes.word(scope.number, OUTER_WEIGHT) > 0;
    }

    void loadImports(Run run, Scope scope) {
      scopes.load(scope.number, run, step.imports);
    }

    /** The subquery's rows that wait to be joined. */
    FlatBags innerChanges() {
      if (innerChanges == null) {
        innerChanges = new FlatBags(step.yielded.length);
      }
      return innerChanges;
    }

    @Override
    public void accept(Run run, long weight) {
      Scope scope = change(run, run.scope(step.scope), false);
      scopes.addToWord(scope.number, MATCHES, weight);
      results.add(run, scope, weight, this);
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
        if (outerRows.isEmpty()) {
          yieldedRows.clear(run);
          beginProduct(run, changed.get(committed));
          if (yieldedRows.isEmpty()) {
            outerRows.clear(run);
          }
        } else {
          emitOne(run);
        }
        unflushed = committed < changed.size() || !outerRows.isEmpty();
      }
    }

    private void beginProduct(Run run, Scope scope) {
      if (scope.isNew) {
        outerRows.addAll(outer, scope.number);
        results.addRows(run, scope, yieldedRows);
        commit(run, scope);
      } else if (phase == Phase.GOING) {
        if (takeOuterChanges(run, scope, -1)) {
          results.addOldRows(run, scope, yieldedRows);
        }
        phase = Phase.STAYING;
      } else if (phase == Phase.STAYING) {
        results.commit(run, scope, innerChanges, yieldedRows);
        if (!yieldedRows.isEmpty()) {
          outerRows.addAll(outer, scope.number);
        }
        phase = Phase.COMING;
      } else {
        if (takeOuterChanges(run, scope, 1)) {
          results.addRows(run, scope, yieldedRows);
        }
        phase = Phase.GOING;
        commit(run, scope);
      }
    }

    /** Moves those with weights of one sign into the state and the product, if there are any. */
    private boolean takeOuterChanges(Run run, Scope scope, int sign) {
      FlatBags changes = outerChanges;
      if (changes == null) {
        return false;
      }
      for (int row = changes.first(scope.index), next; row != FlatTable.NONE; row = next) {
        next = changes.next(row);
        long weight = changes.weight(row);
        if (Long.signum(weight) == sign) {
          outerRows.add(changes, row, weight);
          changes.load(row, run, step.outer);
          outer.add(scope.number, run, step.outer, weight);
          changes.discard(row);
        }
      }
      run.holdGrowth(changes);
      run.holdGrowth(outer);
      return !outerRows.isEmpty();
    }

    private void commit(Run run, Scope scope) {
      run.charge(1);
      committed++;
      scopes.setWord(scope.number, CHANGE, 0);
      run.hold(-CHANGE_BYTES);
      if (!isNeeded(scope)) {
        results.forget(run, scope);
        scopes.remove(scope.number);
      }
      run.holdGrowth(scopes);
    }

    private void emitOne(Run run) {
      run.charge(1);
      outerRows.load(0, run, step.outer);
      yieldedRows.load(done, run, step.yielded);
      long weight = Math.multiplyExact(outerRows.weight(0), yieldedRows.weight(done));
      if (++done == yieldedRows.size()) {
        outerRows.removeFirst(run);
        done = 0;
      }
      step.emit(run, weight);
    }
  }
}
