package dev.abreast.view.rowview;

import dev.abreast.cypher.value.Order;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Orders arrays of values by some of them. The first on which two differ decides. */
final class KeyOrder implements Comparator<@Nullable Object[]> {
  private final int[] positions;
  private final Order[] orders;

  KeyOrder(int[] positions, Order[] orders) {
    this.positions = positions;
    this.orders = orders;
  }

  @Override
  public int compare(@Nullable Object[] left, @Nullable Object[] right) {
    for (int key = 0; key < positions.length; key++) {
      int order = orders[key].compare(left[positions[key]], right[positions[key]]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
