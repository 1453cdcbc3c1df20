package dev.abreast.view.operator.nested;

import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.StatefulStep;
import dev.abreast.view.operator.Task;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Begins a subquery: feeds it one row for each {@link Scope}, and leaves the outer rows with the
 * {@link JoinStep} that ends it. A scope opens and closes only in the flush, so an outer row that
 * changes in something the subquery doesn't read doesn't run it again.
 */
public final class ForkStep extends StatefulStep {

  public final JoinStep join;

  public ForkStep(JoinStep join) {
    this.join = join;
  }

  @Override
  public BitSet require(BitSet later) {
    later.clear(join.scope);
    join.imports = successors().isEmpty() ? join.imports : later.stream().toArray();
    later.or(slotSet(join.imports));
    later.or(slotSet(join.outer));
    return later;
  }

  @Override
  public Task newTask(Run run) {
    return new Fork();
  }

  private final class Fork extends Task {
    /** The scopes whose outer rows have changed. */
    private final List<Scope> changed = new ArrayList<>(2);

    private int flushed;

    @Override
    public void accept(Run run, long weight) {
      Scope scope = join.changes(run).acceptOuter(run, weight);
      if (!scope.hasOuterChanges) {
        scope.hasOuterChanges = true;
        changed.add(scope);
        unflushed = true;
      }
    }

    @Override
    public void flush(Run run) {
      Join scopes = join.changes(run);
      for (long end = run.sliceEnd(); run.work() < end && flushed < changed.size(); ) {
        run.charge(1);
        Scope scope = changed.get(flushed++);
        if (scopes.isNeeded(scope) == scope.isNew) {
          scopes.loadImports(run, scope);
          run.setHandle(join.scope, scope.number);
          emit(run, scope.isNew ? 1 : -1);
        }
      }
      unflushed = flushed < changed.size();
    }
  }
}
