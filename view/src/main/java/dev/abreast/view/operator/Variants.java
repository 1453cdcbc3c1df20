package dev.abreast.view.operator;

import dev.abreast.cypher.value.Order;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows that fall in one group, such as 1 and 1.0, and knows the least of them, which is
 * the one to show. Nearly always they are all the group's key itself, and only a count is kept.
 */
class Variants {
  /** In the form of {@code Equality.groupKey}, which is less than any other form. */
  final @Nullable Object[] key;

  private long plain;
  private @Nullable RowBag others;

  Variants(@Nullable Object[] key) {
    this.key = key;
  }

  /** Counts a row in another form, or in the key's own if that is null. */
  final void add(@Nullable Object @Nullable [] variant, long weight) {
    if (variant == null) {
      plain = Math.addExact(plain, weight);
    } else {
      others = others == null ? new RowBag() : others;
      others.add(variant, weight);
    }
  }

  final boolean isEmpty() {
    return plain == 0 && (others == null || others.isEmpty());
  }

  final @Nullable Object[] least() {
    if (plain > 0 || others == null) {
      return key;
    }
    return others.rows().stream()
        .map(Row::values)
        .min((a, b) -> Arrays.compare(a, b, Order.TOTAL))
        .orElse(key);
  }
}
