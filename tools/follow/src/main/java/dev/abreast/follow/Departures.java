package dev.abreast.follow;

import static java.util.stream.Collectors.joining;

import dev.abreast.follow.CatalogAssumption.Kind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Counts the partitions that have left the followed tables, even those that no look at the catalog
 * ever saw. No query can read their entries. But PostgreSQL keeps those, and their places in an
 * index, for as long as the slot may need them, and it counts the places that a scan passes.
 */
final class Departures {
  private final Connection connection;
  private final List<Long> roots;
  private long count;
  private long saved;

  /**
   * @param known the count that the graph's place has accounted for
   */
  Departures(Connection connection, Collection<Table> tables, long known) {
    this.connection = connection;
    roots =
        tables.stream()
            .filter(table -> table.relation.isPartitioned())
            .map(table -> table.relation.oid())
            .toList();
    count = known;
    saved = known;
  }

  /** Counts again, and returns whether a partition has left since the last time. */
  boolean haveGrown(List<CatalogAssumption> facts) throws SQLException {
    if (roots.isEmpty()) {
      return false;
    }
    Stream<Long> branches =
        facts.stream().filter(fact -> fact.kind() == Kind.BRANCH).map(CatalogAssumption::oid);
    String parents =
        Stream.concat(roots.stream(), branches).map(String::valueOf).collect(joining(","));
    long earlier = count;
    long found = unseenEntries(parents);
    if (found <= earlier) {
      count = found;
    } else if (!isMigrating(parents)) {
      // The entry of a partition that is just being made is unseen too, until that commits.
      count = Math.min(found, unseenEntries(parents));
    }
    return count > earlier;
  }

  /** The count, if it has changed since this was last asked. */
  OptionalLong takeChange() {
    OptionalLong change = count == saved ? OptionalLong.empty() : OptionalLong.of(count);
    saved = count;
    return change;
  }

  /** Whether a partition has left a table before, even in the transaction that made it. */
  static boolean hasLeftBefore(Connection connection, long partition) throws SQLException {
    return unseenEntries(
            connection, "inhrelid = '%d'".formatted(partition), "pg_inherits_relid_seqno_index")
        > 0;
  }

  private boolean isMigrating(String parents) throws SQLException {
    String sql =
        """
        SELECT 1 FROM pg_locks WHERE relation = ANY ('{%s}') AND granted
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')\
        """
            .formatted(parents);
    return !Postgres.texts(connection, sql).isEmpty();
  }

  private long unseenEntries(String parents) throws SQLException {
    return unseenEntries(
        connection, "inhparent = ANY ('{%s}')".formatted(parents), "pg_inherits_parent_index");
  }

  /** The first scan marks the places that nobody needs any more, which the second then skips. */
  private static long unseenEntries(Connection connection, String condition, String index)
      throws SQLException {
    String sql =
        """
        SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true);
        SELECT (SELECT count(inhdetachpending) FROM pg_inherits WHERE %1$s),
          pg_stat_get_xact_tuples_returned('%2$s'::regclass),
          (SELECT count(inhdetachpending) FROM pg_inherits WHERE %1$s),
          pg_stat_get_xact_tuples_returned('%2$s'::regclass)\
        """
            .formatted(condition, index);
    try (Statement statement = connection.createStatement()) {
      Locks.retrying(connection, () -> statement.execute(sql));
      statement.getMoreResults();
      try (ResultSet row = statement.getResultSet()) {
        row.next();
        return Math.max(0, row.getLong(4) - row.getLong(2) - row.getLong(3));
      }
    }
  }
}
