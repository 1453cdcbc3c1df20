package dev.abreast.view.row;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.Ranks;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Orders rows by some of their values. The first on which two rows differ decides. */
public final class RowOrder implements Comparator<Row> {
  private final int[] positions;
  private final Order[] orders;

  /** How a row compares with one of lower {@linkplain Ranks rank}. */
  private final int direction;

  /** The first key, if there is any, must be a row's first value. */
  public RowOrder(int[] positions, Order[] orders) {
    if (positions.length > 0 && positions[0] != 0) {
      throw new IllegalArgumentException("the first key is at position " + positions[0]);
    }
    this.positions = positions;
    this.orders = orders;
    this.direction = orders.length == 0 ? 0 : orders[0] == Order.DESCENDING ? -1 : 1;
  }

  /** A row that this order can compare. */
  public Row row(@Nullable Object[] values, long weight) {
    return new Row(values, weight, values.length == 0 ? 0 : Ranks.of(values[0]));
  }

  /** Whether the first key descends. */
  public boolean descends() {
    return direction < 0;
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
    long rank = key == 0 ? Ranks.of(value) : row.rank;
    return rank != row.rank
        ? compareRanks(rank, row.rank)
        : orders[key].compare(value, row.values()[positions[key]]);
  }

  @Override
  public int compare(Row left, Row right) {
    return left.rank != right.rank
        ? compareRanks(left.rank, right.rank)
        : compareValues(left.values(), right.values());
  }

  private int compareRanks(long left, long right) {
    return left < right ? -direction : direction;
  }

  @SuppressWarnings("ReferenceEquality") // A long list is often compared with itself.
  private int compareValues(@Nullable Object[] left, @Nullable Object[] right) {
    for (int key = 0; key < positions.length; key++) {
      int at = positions[key];
      int order = left[at] == right[at] ? 0 : orders[key].compare(left[at], right[at]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
