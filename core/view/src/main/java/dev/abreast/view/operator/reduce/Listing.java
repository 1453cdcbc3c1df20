package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Equality;
import dev.abreast.view.eval.ValueHash;
import dev.abreast.view.operator.sort.Ranking;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How rows become a list, for collect() and for a pattern comprehension.
 *
 * @param slots the layout of a sorted row
 * @param position where in that row the list's element is
 * @param isBounded whether the list is a query's value, and fails if it is too large for one
 */
@SuppressWarnings("ArrayRecordComponent") // Listings are never compared.
public record Listing(int[] slots, RowOrder order, int position, boolean isBounded)
    implements Ranking.Rule {
  public Listing(int[] slots, RowOrder order, int position) {
    this(slots, order, position, true);
  }

  /** The same for distinct rows, however many. */
  public Listing unbounded() {
    return new Listing(slots, order, position, false);
  }

  /** The elements of a tree's rows. It fails if the list is too large. */
  public static List<?> of(RowTree rows, int position, boolean distinct) {
    List<@Nullable Object> list = new ArrayList<>(rows.entries());
    Set<@Nullable Object> seen = distinct ? ValueHash.<@Nullable Object>newSet() : null;
    rows.forEach(row -> {
      Object value = row.value(position);
      if (seen == null || seen.add(Equality.groupKey(value))) {
        long room = Bounds.ELEMENTS + 1L - list.size();
        for (long n = Math.min(distinct ? 1 : row.weight(), room); n > 0; n--) {
          list.add(value);
        }
      }
    });
    return Bounds.checkedRows(list);
  }
}
