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

/** The operators' {@link Result}: a version of the tree that a view's last step sorts into. */
final class SortedResult extends Output implements Result {
  private static final Diff NO_CHANGE = new Diff(IntList.of(), IntList.of(), List.of());

  private final List<String> columns;
  private final @Nullable Failure failure;

  /**
   * The aspects whose changes led to it. It is only a hint, for the views that take it as a part.
   */
  final long causes;

  /** How many results its view had before it. It may wrap around. */
  final int serial;

  SortedResult(List<String> columns, Output output, int rowLimit, long causes, int serial) {
    super(output);
    this.serial = serial;
    this.causes = causes;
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
  public List<List<@Nullable Object>> rows(int from, int to) {
    return rowsOf(tree().slice(from, to));
  }

  @Override
  public Diff diffFrom(Result older) {
    if (!(older instanceof SortedResult old)) {
      return Diff.between(older.rows(), rows());
    }
    Edits edits = editsFrom(old);
    if (looksTheSame(old, edits)) {
      return NO_CHANGE;
    }
    List<List<@Nullable Object>> added = new ArrayList<>(edits.addedAt.size());
    edits.came.forEach(row -> addCopies(row, added));
    return new Diff(edits.removed, edits.addedAt, added);
  }

  /** The positions of a {@link Diff}, and the rows that came as they are stored. */
  private record Edits(IntList removed, IntList addedAt, List<PackedRow> came) {}

  private Edits editsFrom(SortedResult old) {
    var edits = new Edits(new IntArrayList(2), new IntArrayList(2), new ArrayList<>(2));
    TreeDiff.between(
        old.tree(),
        tree(),
        order(),
        (row, position) -> {
          for (int i = 0; i < Math.abs(row.weight()); i++) {
            (row.weight() < 0 ? edits.removed : edits.addedAt).add((int) position + i);
          }
          if (row.weight() > 0) {
            edits.came.add(row);
          }
        });
    return edits;
  }

  /** Whether nobody who reads this result could tell it from the other. */
  boolean isSameAs(SortedResult other) {

    if (failure != null || other.failure != null) {
      return Objects.equals(failure, other.failure);
    }
    if (tree().size() != other.tree().size()) {
      return false;
    }
    return mayHideChanges(other) ? looksTheSame(other, editsFrom(other)) : !differsFrom(other);
  }

  /**
   * The same for a shared part, which is read with its error's stage, and with its rows even while
   * it fails. Its views only sort by so many of its last columns.
   */
  boolean isSamePartAs(SortedResult other, int orderingColumns) {
    return Objects.equals(error(), other.error())
        && (!differsFrom(other)
            || (orderingColumns > 0 && OrderedAlike.test(other, this, orderingColumns)));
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
  private boolean looksTheSame(SortedResult old, Edits edits) {
    IntList removed = edits.removed;
    IntList addedAt = edits.addedAt;
    if (removed.size() != addedAt.size() || removed.isEmpty() || !mayHideChanges(old)) {
      return removed.isEmpty() && addedAt.isEmpty();
    }
    // Outside these spans, as many rows have gone as have come, so the rest are where they were.
    int at = 0;
    for (int i = 0; i < removed.size(); i++) {
      at = Math.max(at, Math.min(removed.getInt(i), addedAt.getInt(i)));
      for (; at <= Math.max(removed.getInt(i), addedAt.getInt(i)); at++) {
        if (!showsTheSame(old, at)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean showsTheSame(SortedResult old, int at) {
    PackedRow row = tree().rowAt(at);
    PackedRow oldRow = old.tree().rowAt(at);
    boolean isSame = true;
    for (int i = 0; isSame && i < columns.size(); i++) {
      isSame = row.hasValueOf(position(i), oldRow, old.position(i));
    }
    return isSame;
  }

  private List<List<@Nullable Object>> rowsOf(RowTree tree) {
    List<List<@Nullable Object>> rows = new ArrayList<>((int) tree.size());
    tree.forEach(row -> addCopies(row, rows));
    return rows;
  }

  private void addCopies(PackedRow row, List<List<@Nullable Object>> rows) {
    List<@Nullable Object> visible = visible(row);
    for (int i = 0; i < row.weight(); i++) {
      rows.add(visible);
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
