package dev.abreast.view.row;

import dev.abreast.cypher.value.Order;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Orders rows by some of their values. The first on which two rows differ decides. */
public final class RowOrder implements Comparator<Row> {
  private final int[] positions;
  private final Order[] orders;

  public RowOrder(int[] positions, Order[] orders) {
    this.positions = positions;
    this.orders = orders;
  }

  public int keys() {
    return positions.length;
  }

  /** Where in a row one key of the order is. */
  public int position(int key) {
    return positions[key];
  }

  /** Compares a value with a row's, as one key of the order does. */
  public int compareKey(int key, @Nullable Object value, Row row) {
    return orders[key].compare(value, row.values()[positions[key]]);
  }

  @Override
  public int compare(Row left, Row right) {
    for (int key = 0; key < positions.length; key++) {
      int order = compareKey(key, left.values()[positions[key]], right);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
