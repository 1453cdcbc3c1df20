package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline yields. It is immutable.
 *
 * @param error if there is one, the rows mean nothing
 * @param step the one that sorted the rows
 */
public record Output(@Nullable QueryError error, RowTree rows, SortStep step) {
  public RowOrder order() {
    return step.order;
  }

  /** Where a column is in a row, which may also hold sort keys. */
  public int position(int column) {
    return step.columns[column];
  }

  /** Whether rows are sorted by something that isn't a column. */
  public boolean hasHiddenKeys() {
    return step.hasHiddenKeys;
  }
}
