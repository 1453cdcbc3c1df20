package dev.abreast.view.operator;

import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.RowBag;
import dev.abreast.view.row.RowMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Begins a subquery: feeds it one row for each {@link Scope}, and leaves the outer rows with the
 * {@link JoinStep} that ends it. A scope opens and closes only in the flush, so an outer row that
 * changes in something the subquery doesn't read doesn't run it again.
 */
public final class ForkStep extends StatefulStep {
  private static final int SCOPE_BYTES = 160;

  private final JoinStep join;
  private int[] imports = NO_SLOTS;

  public ForkStep(JoinStep join) {
    this.join = join;
  }

  @Override
  BitSet require(BitSet later) {
    later.clear(join.scope);
    imports = later.stream().toArray();
    later.or(slotSet(join.outer));
    return later;
  }

  @Override
  Operator start(Run run) {
    return new Fork();
  }

  private final class Fork extends Operator {
    private final RowMap<Scope> scopes = new RowMap<>();
    private @Nullable ArrayDeque<Scope> changed;

    @Override
    void accept(Run run, long weight) {
      Join end = (Join) run.operator(join);
      @Nullable Object[] key = run.capture(imports);
      Scope scope = scopes.get(key);
      if (scope == null) {
        scope = new Scope(key, end, Yield.start(join.yields));
        scopes.put(key, scope);
        run.hold(SCOPE_BYTES + Sizes.ofRow(key));
      }
      if (scope.outerChanges == null) {
        scope.outerChanges = new RowBag();
        changed = changed == null ? new ArrayDeque<>(2) : changed;
        changed.add(scope);
        unflushed = true;
        end.noteChange(scope);
      }
      @Nullable Object[] row = run.capture(join.outer);
      run.hold(scope.outerChanges.add(row, weight) * Join.bytesOf(row));
      scope.outerWeight = Math.addExact(scope.outerWeight, weight);
    }

    @Override
    void flush(Run run) {
      for (long end = run.sliceEnd(); run.work() < end && changed != null; ) {
        run.charge(1);
        Scope scope = changed.removeFirst();
        changed = changed.isEmpty() ? null : changed;
        boolean needed = scope.outerWeight > 0;
        if (needed != scope.isOpen) {
          scope.isOpen = needed;
          run.restore(imports, scope.imports);
          run.set(join.scope, scope);
          emit(run, needed ? 1 : -1);
        }
        if (!needed) {
          scopes.remove(scope.imports);
          run.hold(-SCOPE_BYTES - Sizes.ofRow(scope.imports));
        }
      }
      unflushed = changed != null;
    }
  }
}
