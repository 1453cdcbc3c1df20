package dev.abreast.view;

import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.NoGraph;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.Failure;
import dev.abreast.view.eval.PlainList;
import dev.abreast.view.operator.Output;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The one kind of {@link Result}: a version of the tree that a view's last step sorts into. */
final class SortedResult extends Output implements Result {
  private static final Diff NO_CHANGE = new Diff(IntList.of(), IntList.of(), List.of());

  private final List<String> columns;
  private final @Nullable Failure failure;

  SortedResult(List<String> columns, Output output, int rowLimit) {
    super(output);
    this.columns = columns;
    QueryError error = error();
    if (error != null) {
      this.failure = error.failure();
    } else {
      this.failure = tree().size() > rowLimit ? QueryError.tooManyRows(rowLimit) : null;
    }
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public @Nullable Failure failure() {
    return failure;
  }

  @Override
  public long bytes() {
    return tree().bytes();
  }

  @Override
  public long bytesBesides(Set<Object> counted) {
    return tree().bytesBesides(counted);
  }

  @Override
  public int rowCount() {
    return failure == null ? (int) tree().size() : 0;
  }

  @Override
  public List<List<@Nullable Object>> rows() {
    return failure == null ? rowsOf(tree()) : List.of();
  }

  @Override
  public Diff diffFrom(Result older) {
    var old = (SortedResult) older;
    IntList removed = new IntArrayList(2);
    IntList addedAt = new IntArrayList(2);
    List<List<@Nullable Object>> added = new ArrayList<>(2);
    TreeDiff.between(
        old.tree(),
        tree(),
        order(),
        (row, position) -> {
          long weight = row.weight();
          for (int i = 0; i < Math.abs(weight); i++) {
            (weight < 0 ? removed : addedAt).add((int) position + i);
          }
          addCopies(row, weight, added);
        });
    return looksTheSame(old, removed, addedAt) ? NO_CHANGE : new Diff(removed, addedAt, added);
  }

  /** Whether nobody who reads this result could tell it from the other. */
  boolean isSameAs(SortedResult other) {
    if (columns.isEmpty()) {
      // A shared part is read with its error's stage, and with its rows even while it fails.
      return Objects.equals(error(), other.error()) && !differsFrom(other);
    }
    if (failure != null || other.failure != null) {
      return Objects.equals(failure, other.failure);
    }
    if (tree().size() != other.tree().size()) {
      return false;
    }
    return !differsFrom(other) || (mayHideChanges(other) && diffFrom(other).isEmpty());
  }

  /**
   * Lets go of its rows for those of a later result that {@linkplain #isSameAs is the same}. The
   * view counts only those, and after it has started over the two share nothing.
   */
  void shareRowsOf(SortedResult same) {
    if ((failure != null && !columns.isEmpty()) || !same.differsFrom(this)) {
      shareTreeOf(same);
    }
  }

  private boolean differsFrom(SortedResult other) {
    return TreeDiff.any(other.tree(), tree(), order());
  }

  /** One plan may hide a key that another shows as a column. */
  private boolean mayHideChanges(SortedResult other) {
    return hasHiddenKeys() || other.hasHiddenKeys();
  }

  /** A hidden sort key can change, and even move its row, while the list of rows stays the same. */
  private boolean looksTheSame(SortedResult old, IntList removed, IntList addedAt) {
    if (removed.size() != addedAt.size() || removed.isEmpty() || !mayHideChanges(old)) {
      return removed.isEmpty() && addedAt.isEmpty();
    }
    // Outside these spans, as many rows have gone as have come, so the rest are where they were.
    int at = 0;
    for (int i = 0; i < removed.size(); i++) {
      at = Math.max(at, Math.min(removed.getInt(i), addedAt.getInt(i)));
      for (; at <= Math.max(removed.getInt(i), addedAt.getInt(i)); at++) {
        if (!old.visible(old.tree().rowAt(at)).equals(visible(tree().rowAt(at)))) {
          return false;
        }
      }
    }
    return true;
  }

  private List<List<@Nullable Object>> rowsOf(RowTree tree) {
    List<List<@Nullable Object>> rows = new ArrayList<>((int) tree.size());
    tree.forEach(row -> addCopies(row, row.weight(), rows));
    return rows;
  }

  private void addCopies(PackedRow row, long copies, List<List<@Nullable Object>> rows) {
    if (copies > 0) {
      List<@Nullable Object> visible = visible(row);
      for (int i = 0; i < copies; i++) {
        rows.add(visible);
      }
    }
  }

  private List<@Nullable Object> visible(PackedRow row) {
    @Nullable Object[] stored = row.values();
    @Nullable Object[] values = new Object[columns.size()];
    for (int i = 0; i < values.length; i++) {
      Object value = stored[position(i)];
      values[i] =
          value instanceof Number || value instanceof String || value instanceof PlainList
              ? value
              : Entities.export(value, NoGraph.INSTANCE);
    }
    return Arrays.asList(values);
  }
}
