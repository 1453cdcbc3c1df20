package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * How many rows each table has at the graph's place. PostgreSQL doesn't say which rows a {@code
 * TRUNCATE} removed, so only these counts show whether the graph has the user's own data among
 * them.
 */
final class RowCounts {
  private final Map<Table, Long> counts = new LinkedHashMap<>();

  /** {@code kept} has a count for each table, in their order. */
  RowCounts(Collection<Table> tables, List<Long> kept) {
    tables.forEach(table -> counts.put(table, kept.get(counts.size())));
  }

  /**
   * Moves on past a batch, and returns the new counts.
   *
   * @param before waits until the graph is at the state just before the batch
   * @throws CannotFollow if the batch would remove more than PostgreSQL had
   */
  List<Long> pass(Batch batch, Supplier<GraphReader> before) {
    for (Table table : batch.truncated()) {
      GraphReader graph = before.get();
      long removed = graph.count(table) - graph.count(batch.sparedIn(table));
      long surplus = removed - requireNonNull(counts.put(table, 0L));
      if (surplus > 0) {
        throw CannotFollow.truncatesUsersData(table, surplus);
      }
    }
    batch.growth().forEach((table, rows) -> counts.merge(table, rows, Long::sum));
    return List.copyOf(counts.values());
  }
}
