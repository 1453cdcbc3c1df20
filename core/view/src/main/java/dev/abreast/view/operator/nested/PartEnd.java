package dev.abreast.view.operator.nested;

import dev.abreast.cypher.value.Order;
import dev.abreast.view.operator.Output;
import dev.abreast.view.row.PackedRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where a part ends that has only the first rows of a ranking. Its view filters those and ranks
 * them again, which is right if all that it shows come before the part's last row.
 *
 * @param limit the most rows that the part gives, by the view's arguments
 * @param columns those of the part by which both rank first, each in one of the {@code orders}
 */
public record PartEnd(
    ToLongFunction<@Nullable Object[]> limit, List<Integer> columns, List<Order> orders) {
  /** That of a part which has all of its rows, unless it fails. */
  public static final PartEnd ONLY_BY_ERROR =
      new PartEnd(_ -> Long.MAX_VALUE, List.of(), List.of());

  /** How many more rows than it shows the view must have left. */
  long surplusNeeded(Output part, @Nullable Object[] arguments) {
    if (part.error() != null) {
      // The view's tests might have rejected the row that fails.
      return Long.MAX_VALUE;
    }
    if (part.tree().size() < limit.applyAsLong(arguments)) {
      return Long.MIN_VALUE;
    }
    List<PackedRow> rows = new ArrayList<>();
    part.tree().forEach(rows::add);
    PackedRow last = Collections.max(rows, (one, other) -> compare(part, one, other));
    return rows.stream()
        .filter(row -> compare(part, row, last) == 0)
        .mapToLong(PackedRow::weight)
        .sum();
  }

  private int compare(Output part, PackedRow one, PackedRow other) {
    int order = 0;
    for (int key = 0; order == 0 && key < columns.size(); key++) {
      int position = part.position(columns.get(key));
      order = orders.get(key).compare(one.value(position), other.value(position));
    }
    return order;
  }
}
