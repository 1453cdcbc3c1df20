package dev.abreast.view.operator.nested;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Errors;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.reduce.Collected;
import dev.abreast.view.operator.reduce.Listing;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the scopes of one subquery yield, as rows of the slots in {@link JoinStep#yielded}. */
sealed interface Yield {
  static Yield start(JoinStep step, FlatTable scopes) {
    return step.yields instanceof Yields.Rows(boolean optional)
        ? new Table(step, scopes, optional)
        : new Value(step, scopes);
  }

  /** A scope that isn't new is about to change. */
  void remember(Run run, Scope scope);

  /** Takes the subquery's row in the frame. It may wait for the commit. */
  void add(Run run, Scope scope, long weight);

  void fail(Run run, Scope scope, QueryError error, long weight);

  /** Before the {@link #commit}: appends the rows before this advance. */
  void addOldRows(Run run, Scope scope, RowQueue target);

  /** Brings a scope that isn't new up to date, and appends the changes to its rows. */
  void commit(Run run, Scope scope, RowQueue target);

  /** Appends the rows of a scope that is new or has been committed. */
  void addRows(Run run, Scope scope, RowQueue target);

  /** The scope has been flushed. */
  default void close(Run run, Scope scope) {}

  /** The rows of CALL or OPTIONAL MATCH. */
  final class Table implements Yield {
    private final int[] slots;
    private final FlatTable scopes;
    private final boolean optional;
    private final Waiting rows;

    Table(JoinStep step, FlatTable scopes, boolean optional) {
      this.slots = step.yielded;
      this.scopes = scopes;
      this.optional = optional;
      this.rows =
          new Waiting(new FlatBags(scopes, Join.FIRST_YIELDED, step.yieldedAt, slots.length));
    }

    @Override
    public void remember(Run run, Scope scope) {
      scope.hadMatch = hasMatch(scope);
    }

    @Override
    public void add(Run run, Scope scope, long weight) {
      scope.innerChanges = rows.add(run, scope, scope.innerChanges, slots, weight);
    }

    @Override
    public void fail(Run run, Scope scope, QueryError error, long weight) {
      throw new IllegalStateException(
          "the errors of a clause's subquery belong to the enclosing scope");
    }

    @Override
    public void addOldRows(Run run, Scope scope, RowQueue target) {
      append(scope, scope.hadMatch, target);
    }

    @Override
    public void commit(Run run, Scope scope, RowQueue target) {
      rows.commit(scope.innerChanges, Long.MAX_VALUE, target);
      if (optional && scope.hadMatch != hasMatch(scope)) {
        target.addNulls(scope.hadMatch ? 1 : -1);
      }
    }

    @Override
    public void addRows(Run run, Scope scope, RowQueue target) {
      append(scope, hasMatch(scope), target);
    }

    private boolean hasMatch(Scope scope) {
      return scopes.word(scope.number, Join.MATCHES) != 0;
    }

    private void append(Scope scope, boolean hasMatch, RowQueue target) {
      if (hasMatch) {
        target.addAll(rows.bags, scope.number);
      } else if (optional) {
        target.addNulls(1);
      }
    }
  }

  /** The value of EXISTS, COUNT or COLLECT. An error takes the value's place. */
  final class Value implements Yield {
    /** Each scope has two attachments after its imports: its errors, and the rows of its list. */
    static final int ATTACHMENTS = 2;

    private final Yields yields;
    private final FlatTable scopes;
    private final int errorsAt;
    private final int listAt;

    Value(JoinStep step, FlatTable scopes) {
      this.yields = step.yields;
      this.scopes = scopes;
      errorsAt = step.imports.length;
      listAt = errorsAt + 1;
    }

    @Override
    public void remember(Run run, Scope scope) {
      scope.oldValue = value(run, scope);
    }

    @Override
    public void add(Run run, Scope scope, long weight) {
      if (yields instanceof Yields.Collected(Listing listing)) {
        listOf(run, scope).add(run, listing, weight);
      }
    }

    @Override
    public void fail(Run run, Scope scope, QueryError error, long weight) {
      Errors errors = (Errors) scopes.get(scope.number, errorsAt);
      if (errors == null) {
        errors = new Errors();
        scopes.attach(scope.number, errorsAt, errors);
      }
      errors.add(run, error, weight);
    }

    @Override
    public void addOldRows(Run run, Scope scope, RowQueue target) {
      append(scope.oldValue, 1, target);
    }

    @Override
    public void commit(Run run, Scope scope, RowQueue target) {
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
    public void close(Run run, Scope scope) {
      if (scope.list != null) {
        scopes.attach(scope.number, listAt, scope.list.close(run, null));
        scope.list = null;
      }
      scope.oldValue = null;
    }

    private Collected listOf(Run run, Scope scope) {
      if (scope.list == null) {
        scope.list = Collected.of(run, scopes.get(scope.number, listAt));
      }
      return scope.list;
    }

    private @Nullable Object value(Run run, Scope scope) {
      Object value = valueOfRows(run, scope);
      Errors own = (Errors) scopes.get(scope.number, errorsAt);
      QueryError error = own == null ? null : own.least();
      return error != null ? error : value;
    }

    private @Nullable Object valueOfRows(Run run, Scope scope) {
      if (yields instanceof Yields.Counted(boolean onlyExistence)) {
        long matches = scopes.word(scope.number, Join.MATCHES);
        return onlyExistence ? (Object) (matches > 0) : (Object) matches;
      }
      Listing listing = ((Yields.Collected) yields).listing();

      try {
        return listOf(run, scope).list(run, listing, false);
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
