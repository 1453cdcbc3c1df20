package dev.abreast.view.row;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.Ranks;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Orders rows by some of their values. The first on which two rows differ decides. It compares
 * numbers, strings and vertices where they are packed.
 */
public final class RowOrder implements Comparator<PackedRow> {
  private final int[] positions;
  private final Order[] orders;

  /** -1 if the whole order is turned round, and else 1. */
  private final int sign;

  /** How a row compares with one of lower {@linkplain Ranks rank}. */
  private final int direction;

  /** The first key, if there is any, must be a row's first value. */
  public RowOrder(int[] positions, Order[] orders) {
    this(positions, orders, 1);
  }

  private RowOrder(int[] positions, Order[] orders, int sign) {
    if (positions.length > 0 && positions[0] != 0) {
      throw new IllegalArgumentException("the first key is at position " + positions[0]);
    }
    this.positions = positions;
    this.orders = orders;
    this.sign = sign;
    this.direction = orders.length == 0 ? 0 : orders[0].descends() ? -sign : sign;
  }

  @Override
  public RowOrder reversed() {
    return new RowOrder(positions, orders, -sign);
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

  /** How two rows compare whose first values have these ranks, or 0 if those don't tell. */
  public int compareRanks(long left, long right) {
    return left == right ? 0 : left < right ? -direction : direction;
  }

  /** A number that never falls as a row comes later by one key. */
  long place(int key, PackedRow row) {
    long rank =
        row.box != null
            ? Ranks.of(row.box[positions[key]])
            : Records.rankOfValue(row.data, Records.seek(row.data, row.at, positions[key]));
    return orders[key].descends() == (sign > 0) ? ~rank : rank;
  }

  @Override
  public int compare(PackedRow left, PackedRow right) {
    if (left.box != null || right.box != null) {
      int byRank = compareRanks(left.rank(), right.rank());
      return byRank != 0 ? byRank : compareValues(left.values(), right.values());
    }
    int a = 0;
    int b = 0;
    int reached = Integer.MAX_VALUE;
    for (int key = 0; key < positions.length; key++) {
      if (positions[key] < reached) {
        a = Records.body(left.data, left.at);
        b = Records.body(right.data, right.at);
        reached = 0;
      }
      for (; reached < positions[key]; reached++) {
        a = Records.end(left.data, a);
        b = Records.end(right.data, b);
      }
      int order = Records.compare(orders[key], left.data, a, right.data, b);
      if (order != 0) {
        return sign * order;
      }
    }
    return 0;
  }

  @SuppressWarnings("ReferenceEquality") // A long list is often compared with itself.
  private int compareValues(@Nullable Object[] left, @Nullable Object[] right) {
    for (int key = 0; key < positions.length; key++) {
      int at = positions[key];
      int order = left[at] == right[at] ? 0 : orders[key].compare(left[at], right[at]);
      if (order != 0) {
        return sign * order;
      }
    }
    return 0;
  }
}
