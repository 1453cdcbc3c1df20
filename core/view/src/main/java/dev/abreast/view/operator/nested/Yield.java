package dev.abreast.view.operator.nested;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Errors;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.reduce.Accumulator;
import dev.abreast.view.operator.reduce.Listing;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBags;
import dev.abreast.view.row.RowTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the scopes of one subquery yield, as rows of the slots in {@link JoinStep#yielded}. */
sealed interface Yield {
  static Yield start(JoinStep step, RowTable scopes) {
    return step.yields instanceof Yields.Rows(boolean optional)
        ? new Table(step.yielded, optional)
        : new Value(step.yields, scopes);
  }

  /** A scope that isn't new is about to change. */
  void remember(Run run, Scope scope);

  /** Takes the subquery's row in the frame. It may wait in {@code changes} for the commit. */
  void add(Run run, Scope scope, long weight, RowBags changes);

  void fail(Run run, Scope scope, QueryError error, long weight);

  /** Before the {@link #commit}: the rows before this advance. */
  List<Row> oldRows(Run run, Scope scope);

  /** Brings a scope that isn't new up to date, and returns the changes to its rows. */
  List<Row> commit(Run run, Scope scope, RowBags changes);

  /** The rows of a scope that is new or has been committed. */
  List<Row> rows(Run run, Scope scope);

  /** The scope, which has no rows left, is gone. */
  void forget(Scope scope);

  /** The rows of CALL or OPTIONAL MATCH. */
  final class Table implements Yield {
    private final int[] slots;
    private final boolean optional;
    private final RowBags rows = new RowBags();

    Table(int[] slots, boolean optional) {
      this.slots = slots;
      this.optional = optional;
    }

    @Override
    public void remember(Run run, Scope scope) {}

    @Override
    public void add(Run run, Scope scope, long weight, RowBags changes) {
      RowBags bags = scope.isNew ? rows : changes;
      bags.add(scope.isNew ? scope.number : scope.index, run.capture(slots), weight);
      run.holdGrowth(bags);
    }

    @Override
    public void fail(Run run, Scope scope, QueryError error, long weight) {
      throw new IllegalStateException(
          "the errors of a clause's subquery belong to the enclosing scope");
    }

    @Override
    public List<Row> oldRows(Run run, Scope scope) {
      return rows(run, scope);
    }

    @Override
    public List<Row> commit(Run run, Scope scope, RowBags changes) {
      List<Row> delta = changes.take(scope.index);
      boolean wasEmpty = rows.isEmpty(scope.number);
      delta.forEach(change -> rows.add(scope.number, change.values(), change.weight()));
      run.holdGrowth(changes);
      run.holdGrowth(rows);
      if (optional && wasEmpty != rows.isEmpty(scope.number)) {
        delta = new ArrayList<>(delta);
        delta.add(new Row(new Object[slots.length], wasEmpty ? -1 : 1));
      }
      return delta;
    }

    @Override
    public List<Row> rows(Run run, Scope scope) {
      return optional && rows.isEmpty(scope.number)
          ? List.of(new Row(new Object[slots.length], 1))
          : rows.rows(scope.number);
    }

    @Override
    public void forget(Scope scope) {}
  }

  /** The value of EXISTS, COUNT or COLLECT. An error takes the value's place. */
  final class Value implements Yield {
    private final Yields yields;
    private final RowTable scopes;

    /** By scope, for those that have had any. */
    private @Nullable Int2ObjectOpenHashMap<Accumulator> lists;

    private @Nullable Int2ObjectOpenHashMap<Errors> errors;

    Value(Yields yields, RowTable scopes) {
      this.yields = yields;
      this.scopes = scopes;
    }

    @Override
    public void remember(Run run, Scope scope) {
      scope.oldValue = value(run, scope);
    }

    @Override
    public void add(Run run, Scope scope, long weight, RowBags changes) {
      if (yields instanceof Yields.Collected(Listing listing)) {
        lists = lists == null ? new Int2ObjectOpenHashMap<>(1) : lists;
        lists
            .computeIfAbsent(scope.number, _ -> new Accumulator.Collect(listing, false))
            .add(run, scope, weight);
      }
    }

    @Override
    public void fail(Run run, Scope scope, QueryError error, long weight) {
      errors = errors == null ? new Int2ObjectOpenHashMap<>(1) : errors;
      errors.computeIfAbsent(scope.number, _ -> new Errors()).add(run, error, weight);
    }

    @Override
    public List<Row> oldRows(Run run, Scope scope) {
      return List.of(rowOf(scope.oldValue, 1));
    }

    @Override
    public List<Row> commit(Run run, Scope scope, RowBags changes) {
      Object value = value(run, scope);
      return Objects.equals(scope.oldValue, value)
          ? List.of()
          : List.of(rowOf(value, 1), rowOf(scope.oldValue, -1));
    }

    @Override
    public List<Row> rows(Run run, Scope scope) {
      return List.of(rowOf(value(run, scope), 1));
    }

    @Override
    public void forget(Scope scope) {
      if (lists != null) {
        lists.remove(scope.number);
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
      Accumulator list = lists == null ? null : lists.get(scope.number);
      try {
        return list == null ? List.of() : list.value(run);
      } catch (QueryError error) {
        return error;
      }
    }

    private static Row rowOf(@Nullable Object value, long weight) {
      return new Row(new @Nullable Object[] {value}, weight);
    }
  }
}
