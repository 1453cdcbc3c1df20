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

  @Override
  public int compare(Row left, Row right) {
    @Nullable Object[] a = left.values();
    @Nullable Object[] b = right.values();
    for (int i = 0; i < positions.length; i++) {
      int order = orders[i].compare(a[positions[i]], b[positions[i]]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
