package dev.abreast.view;

import dev.abreast.cypher.value.Order;
import dev.abreast.view.operator.Output;
import dev.abreast.view.row.PackedRow;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares two results of a shared part, whose views only sort by its last few columns. */
final class OrderedAlike {
  /** A comparison reads every row, so a longer result counts as changed. */
  private static final int MOST_ROWS = 256;

  private OrderedAlike() {}

  /** Whether the other columns are the same, and each of these puts the rows in the same order. */
  static boolean test(Output old, Output now, int orderingColumns) {
    if (now.tree().entries() != old.tree().entries() || now.tree().entries() > MOST_ROWS) {
      return false;
    }
    List<PackedRow> before = old.entries();
    List<PackedRow> after = now.entries();
    for (int row = 0; row < after.size(); row++) {
      if (before.get(row).weight() != after.get(row).weight()) {
        return false;
      }
    }
    // Every column of a part is a sort key, so it has the same position in all plans.
    int columns = now.order().keys();
    for (int column = 0; column < columns; column++) {
      int position = now.position(column);
      if (!areSame(before, after, position)
          && (column < columns - orderingColumns || !keepOrder(before, after, position))) {
        return false;
      }
    }
    return true;
  }

  private static boolean areSame(List<PackedRow> before, List<PackedRow> after, int position) {
    for (int row = 0; row < after.size(); row++) {
      if (!after.get(row).hasValueOf(position, before.get(row), position)) {
        return false;
      }
    }
    return true;
  }

  /** A view may sort by Cypher's order, in which 1 ties with 1.0, or by the total one. */
  private static boolean keepOrder(List<PackedRow> before, List<PackedRow> after, int position) {
    int[] rows = new int[after.size()];
    @Nullable Object[] old = new Object[rows.length];
    @Nullable Object[] now = new Object[rows.length];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
      old[row] = before.get(row).value(position);
      now[row] = after.get(row).value(position);
    }
    IntArrays.quickSort(rows, (one, other) -> Order.TOTAL.compare(old[one], old[other]));
    for (Order order : List.of(Order.ASCENDING, Order.TOTAL)) {
      for (int i = 1; i < rows.length; i++) {
        if (Integer.signum(order.compare(old[rows[i - 1]], old[rows[i]]))
            != Integer.signum(order.compare(now[rows[i - 1]], now[rows[i]]))) {
          return false;
        }
      }
    }
    return true;
  }
}
