package dev.abreast.view.row;

import dev.abreast.cypher.value.Order;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Orders rows by some of their values. The first on which two rows differ decides.
 *
 * <p>Reaching a row's value takes two more cache misses than reaching the row. So each row carries
 * a rank, a number that never falls as its first key rises, and only rows of equal rank are opened.
 */
public final class RowOrder implements Comparator<Row> {
  /** The characters that fit in a rank, and the first that is too large for its byte. */
  private static final int RANKED_CHARS = 7;

  private static final int WIDE_CHAR = 0xFF;

  private final int[] positions;
  private final Order[] orders;

  public RowOrder(int[] positions, Order[] orders) {
    this.positions = positions;
    this.orders = orders;
  }

  /** A row that this order can compare. */
  public Row row(@Nullable Object[] values, long weight) {
    long rank = positions.length == 0 ? 0 : rank(values[positions[0]]);
    return new Row(
        values, weight, positions.length > 0 && orders[0] == Order.DESCENDING ? ~rank : rank);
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
    if (left.rank != right.rank) {
      return Long.compare(left.rank, right.rank);
    }
    for (int key = 0; key < positions.length; key++) {
      int order = compareKey(key, left.values()[positions[key]], right);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** The kinds of value ascend as in {@link Order}: others, strings, booleans, numbers, null. */
  private static long rank(@Nullable Object value) {
    if (value instanceof Number number) {
      // Adding 0.0 turns -0.0 into 0.0. The shifts make the bits ascend, in the upper half of a
      // long.
      long bits = Double.doubleToLongBits(number.doubleValue() + 0.0);
      return (bits ^ ((bits >> 63) | Long.MIN_VALUE)) >>> 1;
    }
    if (value instanceof String text) {
      long prefix = 0;
      int last = 0;
      for (int i = 0; i < RANKED_CHARS; i++) {
        if (last != WIDE_CHAR) {
          last = i < text.length() ? Math.min(text.charAt(i), WIDE_CHAR) : 0;
        }
        prefix = (prefix << Byte.SIZE) | last;
      }
      return Long.MIN_VALUE + 1 + prefix;
    }
    return value == null ? Long.MAX_VALUE : value instanceof Boolean ? -1 : Long.MIN_VALUE;
  }
}
