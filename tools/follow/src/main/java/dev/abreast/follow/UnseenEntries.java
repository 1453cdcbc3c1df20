package dev.abreast.follow;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Counts entries of the catalog that have been deleted, or are not committed yet. No query can read
 * those. But PostgreSQL keeps them, and their places in an index, for as long as the slot may need
 * them, and it counts the places that a scan passes.
 */
final class UnseenEntries {
  private static final String BY_RELATION = "pg_inherits_relid_seqno_index";
  private static final long LAST_OID = 0xFFFF_FFFFL;
  private static final int PARTS_OF_RANGE = 16;

  /** The first scan marks the places that nobody needs any more, which the second then skips. */
  private static final String COUNT =
      """
      SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true);
      SELECT (%1$s), pg_stat_get_xact_tuples_returned('%2$s'::regclass),
        (%1$s), pg_stat_get_xact_tuples_returned('%2$s'::regclass),
        current_setting('track_counts')::bool %3$s\
      """;

  private static final String PARENTS = "SELECT count(inhdetachpending) FROM pg_inherits WHERE ";

  /**
   * The unseen entries that make one relation a partition.
   *
   * @param xmin of the relation's own entry, which changes whenever it is attached or detached, or
   *     0 if it has none
   * @param mayHaveLeft false for an index, and if no later transaction than its first detached it
   */
  record Trace(long oid, long xmin, long count, boolean mayHaveLeft) {
    static Trace parse(String line) {
      String[] parts = line.split(" ", -1);
      return new Trace(
          Long.parseLong(parts[0]),
          Long.parseLong(parts[1]),
          Long.parseLong(parts[2]),
          Boolean.parseBoolean(parts[3]));
    }

    String line() {
      return version() + " " + count + " " + mayHaveLeft;
    }

    String version() {
      return oid + " " + xmin;
    }

    boolean isInCatalog() {
      return xmin != 0;
    }
  }

  private record Range(long low, long high) {
    List<Range> parts() {
      List<Range> parts = new ArrayList<>();
      long step = (high - low) / PARTS_OF_RANGE + 1;
      for (long from = low; from <= high; from += step) {
        parts.add(new Range(from, Math.min(high, from + step - 1)));
      }
      return parts;
    }
  }

  /** The trace means something only if the range holds one relation. */
  private record Found(Range range, Trace trace) {}

  private UnseenEntries() {}

  /** How many entries make something a partition of these tables, whose ids commas separate. */
  static long under(Connection connection, String parents) throws SQLException {
    String scan = PARENTS + "inhparent = ANY ('{%s}')".formatted(parents);
    return count(connection, scan, "pg_inherits_parent_index");
  }

  /** Whether a partition has left a table before, even in the transaction that made it. */
  static boolean hasLeftBefore(Connection connection, long partition) throws SQLException {
    return count(connection, PARENTS + "inhrelid = '%d'".formatted(partition), BY_RELATION) > 0;
  }

  /**
   * At least how often a table's rows have been written anew in what the slot has yet to send. Each
   * such rewrite makes and drops a table, and so a type, of one name. A truncate makes none.
   */
  static long rewritesOf(Connection connection, long table) throws SQLException {
    String scan = "SELECT count(typlen) FROM pg_type WHERE typname = 'pg_temp_%d'".formatted(table);
    return count(connection, scan, "pg_type_typname_nsp_index");
  }

  /**
   * Finds the traces under all tables, in the order of their ids, by narrowing ranges of those.
   *
   * @param likely in that order too. If there are no others, one query is enough
   */
  static List<Trace> traces(Connection connection, List<Trace> likely) throws SQLException {
    List<Range> ranges = new ArrayList<>();
    long next = 0;
    for (Trace trace : likely) {
      ranges.add(new Range(next, trace.oid() - 1));
      ranges.add(new Range(trace.oid(), trace.oid()));
      next = trace.oid() + 1;
    }
    ranges.add(new Range(next, LAST_OID));
    ranges.removeIf(range -> range.low() > range.high());
    List<Trace> traces = new ArrayList<>();
    while (!ranges.isEmpty()) {
      List<Found> round = search(connection, ranges);
      ranges.clear();
      for (Found found : round) {
        if (found.trace().count() > 0 && found.range().low() == found.range().high()) {
          traces.add(found.trace());
        } else if (found.trace().count() > 0) {
          ranges.addAll(found.range().parts());
        }
      }
    }
    traces.sort(Comparator.comparingLong(Trace::oid));
    return traces;
  }

  private static List<Found> search(Connection connection, List<Range> ranges) throws SQLException {
    // Detaching a table rewrites the entry of each of its columns, but not that of a system one.
    String rest =
        """
        , low::int8, high::int8, (SELECT xmin::text FROM pg_class WHERE oid = low),
          NOT EXISTS (SELECT FROM pg_attribute own JOIN pg_attribute system USING (attrelid)
                      WHERE attrelid = low AND own.attnum > 0 AND NOT own.attisdropped
                        AND system.attname = 'tableoid' AND own.xmin = system.xmin)
            AND (SELECT relkind IN ('i', 'I') FROM pg_class WHERE oid = low) IS NOT TRUE
        FROM unnest('{%s}'::oid[], '{%s}'::oid[]) ranges(low, high)\
        """
            .formatted(
                ranges.stream().map(range -> Long.toString(range.low())).collect(joining(",")),
                ranges.stream().map(range -> Long.toString(range.high())).collect(joining(",")));
    return query(
        connection,
        COUNT.formatted(PARENTS + "inhrelid BETWEEN low AND high", BY_RELATION, rest),
        row ->
            new Found(
                new Range(row.getLong(6), row.getLong(7)),
                new Trace(row.getLong(6), row.getLong(8), unseen(row), row.getBoolean(9))));
  }

  private static long count(Connection connection, String scan, String index) throws SQLException {
    return query(connection, COUNT.formatted(scan, index, ""), UnseenEntries::unseen).getFirst();
  }

  private static long unseen(ResultSet row) throws SQLException {
    if (!row.getBoolean(5)) {
      throw new CannotFollow(
          "following a partitioned table needs track_counts = on in PostgreSQL, or a partition could come and go unseen");
    }
    return Math.max(0, row.getLong(4) - row.getLong(2) - row.getLong(3));
  }

  private static <T> List<T> query(Connection connection, String sql, Postgres.RowReader<T> reader)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      Locks.retrying(connection, () -> statement.execute(sql));
      statement.getMoreResults();
      List<T> rows = new ArrayList<>();
      try (ResultSet result = statement.getResultSet()) {
        while (result.next()) {
          rows.add(reader.read(result));
        }
      }
      return rows;
    }
  }
}
