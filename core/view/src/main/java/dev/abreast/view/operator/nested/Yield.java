package dev.abreast.view.operator.nested;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Errors;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.reduce.Collected;
import dev.abreast.view.operator.reduce.Listing;
import dev.abreast.view.operator.sort.Ranking;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the scopes of one subquery yield, as rows of the slots in {@link JoinStep#yielded}. */
sealed interface Yield {
  static Yield start(JoinStep step, FlatTable scopes) {
    return step.yields instanceof Yields.Rows(boolean optional)
        ? new Table(step.yielded, optional)
        : new Value(step.yields, scopes);
  }

  /** A scope that isn't new is about to change. */
  void remember(Run run, Scope scope);

  /** Takes the subquery's row in the frame. It may wait in the task for the commit. */
  void add(Run run, Scope scope, long weight, Join.Changes task);

  void fail(Run run, Scope scope, QueryError error, long weight);

  /** Before the {@link #commit}: appends the rows before this advance. */
  void addOldRows(Run run, Scope scope, RowQueue target);

  /**
   * Brings a scope that isn't new up to date, and appends the changes to its rows.
   *
   * @param waiting the task's {@link Join.Changes#innerChanges}, if it has had any
   */
  void commit(Run run, Scope scope, @Nullable FlatBags waiting, RowQueue target);

  /** Appends the rows of a scope that is new or has been committed. */
  void addRows(Run run, Scope scope, RowQueue target);

  /** The scope, which has no rows left, is gone. */
  void forget(Run run, Scope scope);

  /** The rows of CALL or OPTIONAL MATCH. */
  final class Table implements Yield {
    private final int[] slots;
    private final boolean optional;
    private final FlatBags rows;

    Table(int[] slots, boolean optional) {
      this.slots = slots;
      this.optional = optional;
      this.rows = new FlatBags(slots.length);
    }

    @Override
    public void remember(Run run, Scope scope) {}

    @Override
    public void add(Run run, Scope scope, long weight, Join.Changes task) {
      run.chargeForSlots(slots);
      FlatBags bags = scope.isNew ? rows : task.innerChanges();
      bags.add(scope.isNew ? scope.number : scope.index, run, slots, weight);
      run.holdGrowth(bags);
    }

    @Override
    public void fail(Run run, Scope scope, QueryError error, long weight) {
      throw new IllegalStateException(
          "the errors of a clause's subquery belong to the enclosing scope");
    }

    @Override
    public void addOldRows(Run run, Scope scope, RowQueue target) {
      addRows(run, scope, target);
    }

    @Override
    public void commit(Run run, Scope scope, @Nullable FlatBags waiting, RowQueue target) {
      if (waiting == null || waiting.isEmpty(scope.index)) {
        return;
      }
      boolean wasEmpty = rows.isEmpty(scope.number);
      target.addAll(waiting, scope.index);
      waiting.discardAll(scope.index);
      for (int row = 0; row < target.size(); row++) {
        target.load(row, run, slots);
        rows.add(scope.number, run, slots, target.weight(row));
      }
      run.holdGrowth(waiting);
      run.holdGrowth(rows);
      if (optional && wasEmpty != rows.isEmpty(scope.number)) {
        target.addNulls(wasEmpty ? -1 : 1);
      }
    }

    @Override
    public void addRows(Run run, Scope scope, RowQueue target) {
      if (optional && rows.isEmpty(scope.number)) {
        target.addNulls(1);
      } else {
        target.addAll(rows, scope.number);
      }
    }

    @Override
    public void forget(Run run, Scope scope) {}
  }

  /** The value of EXISTS, COUNT or COLLECT. An error takes the value's place. */
  final class Value implements Yield {
    private final Yields yields;
    private final FlatTable scopes;

    /** By scope, for those that have had any. */
    private @Nullable Int2ObjectOpenHashMap<Collected> lists;

    private @Nullable Int2ObjectOpenHashMap<Errors> errors;

    Value(Yields yields, FlatTable scopes) {
      this.yields = yields;
      this.scopes = scopes;
    }

    @Override
    public void remember(Run run, Scope scope) {
      scope.oldValue = value(run, scope);
    }

    @Override
    public void add(Run run, Scope scope, long weight, Join.Changes task) {
      if (yields instanceof Yields.Collected(Listing listing)) {
        lists = lists == null ? new Int2ObjectOpenHashMap<>(1) : lists;
        int size = lists.size();
        Collected list = lists.computeIfAbsent(scope.number, _ -> new Collected());
        run.hold(lists.size() > size ? Ranking.BYTES : 0);
        list.add(run, listing, weight);
      }
    }

    @Override
    public void fail(Run run, Scope scope, QueryError error, long weight) {
      errors = errors == null ? new Int2ObjectOpenHashMap<>(1) : errors;
      errors.computeIfAbsent(scope.number, _ -> new Errors()).add(run, error, weight);
    }

    @Override
    public void addOldRows(Run run, Scope scope, RowQueue target) {
      append(scope.oldValue, 1, target);
    }

    @Override
    public void commit(Run run, Scope scope, @Nullable FlatBags waiting, RowQueue target) {
      Object value = value(run, scope);
      if (!Objects.equals(scope.oldValue, value)) {
        append(value, 1, target);
        append(scope.oldValue, -1, target);
      }
    }

    @Override
    public void addRows(Run run, Scope scope, RowQueue target) {
      append(value(run, scope), 1, target);
    }

    @Override
    public void forget(Run run, Scope scope) {
      if (lists != null && lists.remove(scope.number) != null) {
        run.hold(-Ranking.BYTES);
      }
      if (errors != null) {
        errors.remove(scope.number);
      }
    }

    private @Nullable Object value(Run run, Scope scope) {
      Object value = valueOfRows(run, scope);
      Errors own = errors == null ? null : errors.get(scope.number);
      QueryError error = own == null ? null : own.least();
      return error != null ? error : value;
    }

    private @Nullable Object valueOfRows(Run run, Scope scope) {
      if (yields instanceof Yields.Counted(boolean onlyExistence)) {
        long matches = scopes.word(scope.number, Join.MATCHES);
        return onlyExistence ? (Object) (matches > 0) : (Object) matches;
      }
      Listing listing = ((Yields.Collected) yields).listing();
      Collected list = lists == null ? null : lists.get(scope.number);
      try {
        return list == null ? List.of() : list.list(run, listing, false);
      } catch (QueryError error) {
        return error;
      }
    }

    private static void append(@Nullable Object value, long weight, RowQueue target) {
      int at = target.addNulls(weight);
      target.cells().set(at, value);
    }
  }
}
