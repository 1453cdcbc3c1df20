package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a pipeline yields. It doesn't change, and any thread may use it. */
public class Output {
  private static final int FEW_CHANGES = 1024;

  private final @Nullable QueryError error;
  private volatile RowTree rows;
  private final Columns columns;

  /** The last that were asked for, since all that take a shared part ask for the same. */
  private volatile @Nullable Changes changes;

  /**
   * How the rows are laid out.
   *
   * @param positions where each column is in a row
   * @param hasHiddenKeys whether rows are sorted by something that isn't a column
   */
  public record Columns(RowOrder order, List<Integer> positions, boolean hasHiddenKeys) {}

  private record Changes(RowTree since, List<PackedRow> rows) {}

  public Output(@Nullable QueryError error, RowTree rows, Columns columns) {
    this.error = error;
    this.rows = rows;
    this.columns = columns;
  }

  protected Output(Output other) {
    this(other.error, other.rows, other.columns);
  }

  /** If there is one, the rows mean nothing. */
  public final @Nullable QueryError error() {
    return error;
  }

  public final RowTree tree() {
    return rows;
  }

  /** The rows in order, each with the number of its copies. */
  public final List<PackedRow> entries() {
    List<PackedRow> entries = new ArrayList<>(rows.entries());
    rows.forEach(entries::add);
    return entries;
  }

  /** Takes another's tree in place of its own, where no reader can tell one from the other. */
  protected final void shareTreeOf(Output same) {
    rows = same.rows;
  }

  public final RowOrder order() {
    return columns.order();
  }

  /** Where a column is in a row, which may also hold sort keys. */
  public final int position(int column) {
    return columns.positions().get(column);
  }

  /** Whether rows are sorted by something that isn't a column. */
  public final boolean hasHiddenKeys() {
    return columns.hasHiddenKeys();
  }

  /** The rows that came and went, with their weights. */
  @SuppressWarnings("ReferenceEquality") // Trees have no equality but identity.
  public final List<PackedRow> changesSince(RowTree old) {
    Changes known = changes;
    if (known != null && known.since == old) {
      return known.rows;
    }
    List<PackedRow> found = new ArrayList<>();
    TreeDiff.between(old, rows, order(), (row, _) -> found.add(row));
    if (found.size() <= FEW_CHANGES) {
      changes = new Changes(old, found);
    }
    return found;
  }
}
