package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBag;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one scope of a subquery yields, as rows of the slots in {@link JoinStep#yielded}. */
sealed interface Yield {
  static Yield start(Yields yields) {
    return yields instanceof Yields.Rows(boolean optional)
        ? new Table(optional)
        : new Value(yields);
  }

  /** Takes the subquery's row in the frame. */
  void add(Run run, int[] yielded, long weight);

  void fail(QueryError error, long weight);

  /** The rows as of the last {@link #commit}. */
  List<Row> rows(int width);

  /** Brings {@link #rows} up to date, and returns the changes. */
  List<Row> commit(Run run, int width);

  /** The rows of CALL or OPTIONAL MATCH. */
  final class Table implements Yield {
    private final boolean optional;
    private final RowBag rows = new RowBag();
    private @Nullable RowBag changes;

    Table(boolean optional) {
      this.optional = optional;
    }

    @Override
    public void add(Run run, int[] yielded, long weight) {
      changes = changes == null ? new RowBag() : changes;
      @Nullable Object[] row = run.capture(yielded);
      run.hold(changes.add(row, weight) * Join.bytesOf(row));
    }

    @Override
    public void fail(QueryError error, long weight) {
      throw new IllegalStateException(
          "the errors of a clause's subquery belong to the enclosing scope");
    }

    @Override
    public List<Row> rows(int width) {
      return optional && rows.isEmpty() ? List.of(new Row(new Object[width], 1)) : rows.rows();
    }

    @Override
    public List<Row> commit(Run run, int width) {
      if (changes == null) {
        return List.of();
      }
      List<Row> delta = new ArrayList<>(changes.rows());
      changes = null;
      boolean wasEmpty = rows.isEmpty();
      delta.forEach(change -> Join.apply(run, change, rows));
      if (optional && wasEmpty != rows.isEmpty()) {
        delta.add(new Row(new Object[width], wasEmpty ? -1 : 1));
      }
      return delta;
    }
  }

  /** The value of EXISTS, COUNT or COLLECT. An error takes the value's place. */
  final class Value implements Yield {
    private final Yields yields;
    private @Nullable SortedRows elements;
    private @Nullable Errors errors;
    private long count;
    private @Nullable Object shown;

    Value(Yields yields) {
      this.yields = yields;
    }

    @Override
    public void add(Run run, int[] yielded, long weight) {
      count = Math.addExact(count, weight);
      if (yields instanceof Yields.Collected(Listing listing)) {
        elements = elements == null ? new SortedRows() : elements;
        elements.add(run, listing.order(), listing.capture(run), weight);
      }
    }

    @Override
    public void fail(QueryError error, long weight) {
      errors = errors == null ? new Errors() : errors;
      errors.add(error, weight);
    }

    @Override
    public List<Row> rows(int width) {
      return List.of(rowOf(shown, 1));
    }

    @Override
    public List<Row> commit(Run run, int width) {
      Object old = shown;
      Object value = value(run);
      QueryError error = errors == null ? null : errors.least();
      shown = error != null ? error : value;
      return Objects.equals(old, shown) ? List.of() : List.of(rowOf(shown, 1), rowOf(old, -1));
    }

    private Object value(Run run) {
      if (yields instanceof Yields.Collected(Listing listing)) {
        try {
          return elements == null ? List.of() : listing.list(run, elements, false);
        } catch (QueryError error) {
          return error;
        }
      }
      if (yields instanceof Yields.Counted(boolean onlyExistence) && onlyExistence) {
        return count > 0;
      }
      return count;
    }

    private static Row rowOf(@Nullable Object value, long weight) {
      return new Row(new @Nullable Object[] {value}, weight);
    }
  }
}
