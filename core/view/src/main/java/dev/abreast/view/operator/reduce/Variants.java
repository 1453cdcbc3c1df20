package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.Order;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowBags;
import dev.abreast.view.row.RowTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers groups of rows that are alike, such as 1 and 1.0, and knows the least row of each, which
 * is the one to show. Nearly always they are all the group's key itself, and only a count is kept.
 * A key is in the form of {@code Equality.groupKey}, which is less than any other form.
 */
class Variants extends RowTable {
  /** The first word that is free for other uses. */
  static final int WORDS = 1;

  private static final int PLAIN = 0;

  private @Nullable RowBags others;

  Variants(int words) {
    super(words);
  }

  /** Counts a row in another form, or in the key's own if that is null. */
  final void count(Run run, int group, @Nullable Object @Nullable [] variant, long weight) {
    if (variant == null) {
      addToWord(group, PLAIN, weight);
    } else {
      others = others == null ? new RowBags() : others;
      others.add(group, variant, weight);
      run.holdGrowth(others);
    }
  }

  final boolean isEmpty(int group) {
    return word(group, PLAIN) == 0 && (others == null || others.isEmpty(group));
  }

  final @Nullable Object[] least(int group) {
    if (word(group, PLAIN) > 0 || others == null) {
      return key(group);
    }
    return others.rows(group).stream()
        .map(Row::values)
        .min((a, b) -> Arrays.compare(a, b, Order.TOTAL))
        .orElseGet(() -> key(group));
  }
}
