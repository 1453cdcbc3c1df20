package dev.abreast.transaction;

import dev.abreast.cypher.ast.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows of a MATCH as they are found, and keeps those that may be among the first of an
 * order. The others are never copied.
 */
final class BestRows implements Matcher.Sink {
  /** Among them are the first, and any that tie are in the order in which they came. */
  final List<Row> kept = new ArrayList<>();

  private final Bindings keys;
  private final List<SortKey> order;
  private final Comparator<Row> comparator;
  private final long wanted;

  /** As many rows as are wanted come no later than this one. */
  private @Nullable Row last;

  /** The bindings give what the order goes by. At least one row must be wanted. */
  BestRows(Bindings keys, List<SortKey> order, Comparator<Row> comparator, long wanted) {
    this.keys = keys;
    this.order = order;
    this.comparator = comparator;
    this.wanted = wanted;
  }

  @Override
  public void take(Run run, Row row) {
    keys.bind(run, row);
    if (last != null && comparator.compare(row, last) >= 0) {
      Row.payToSort(order, row, 1, run.budget);
      return;
    }
    keys.payForRows(1, run.budget);
    kept.add(row.copy(run.budget));
    if (kept.size() > 2 * wanted) {
      kept.sort(comparator);
      // Those that stay pay when the limit sorts them, so no row pays twice.
      List<Row> dropped = kept.subList((int) wanted, kept.size());
      dropped.forEach(each -> Row.payToSort(order, each, kept.size(), run.budget));
      dropped.clear();
      last = kept.getLast();
    }
  }
}
