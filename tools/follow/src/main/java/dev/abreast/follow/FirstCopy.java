package dev.abreast.follow;

import dev.abreast.model.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every table as it was in one snapshot: first for its vertices, and then for its edges. */
final class FirstCopy {
  private static final int REPORT_ROWS = 1000;
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The snapshot's file of a table differs from the present one after a truncate or a rewrite. */
  private static final String REWRITTEN =
      """
      SELECT relname FROM pg_class WHERE relfilenode <> pg_relation_filenode(oid)
      AND coalesce(pg_partition_root(oid), oid) = ?::oid\
      """;

  private final Connection connection;
  private final Collection<Table> tables;
  private final Consumer<String> notes;
  private long reportedNanos = System.nanoTime();

  /** The rows so far of the table that is being read. */
  private long count;

  /** Puts {@code connection} in the exported snapshot, and keeps the tables from changing shape. */
  FirstCopy(
      Connection connection,
      Connection other,
      String snapshot,
      Collection<Table> tables,
      Consumer<String> notes)
      throws SQLException {
    this.connection = connection;
    this.tables = tables;
    this.notes = notes;
    Locks.beginReading(
        connection, other, snapshot, tables.stream().map(table -> table.relation).toList());
    for (Table table : tables) {
      if (!Postgres.texts(connection, REWRITTEN, table.relation.oid()).isEmpty()) {
        // An older snapshot would see it as empty.
        throw new SQLException(table.relation.name() + " was rewritten as the copy began", "40001");
      }
    }
  }

  /** Gives the changes that make the copy, and returns each table's number of rows. */
  List<Long> write(String verb, Consumer<Change> out) throws SQLException {
    Map<Table, Long> rows = new HashMap<>();
    for (Table table : tables) {
      if (table.link == null) {
        rows.put(
            table,
            read(
                table,
                verb + " the vertices",
                row -> table.writeVertex(table.key(row), row, true, out)));
      }
    }
    for (Table table : tables) {
      if (table.hasEdges()) {
        long found =
            read(
                table,
                verb + " the edges",
                row -> table.writeEdges(table.key(row), row, true, out));
        rows.putIfAbsent(table, found);
      }
    }
    return tables.stream().map(table -> rows.getOrDefault(table, 0L)).toList();
  }

  private long read(Table table, String purpose, Consumer<@Nullable Object[]> out)
      throws SQLException {
    long estimate = estimate(table);
    count = 0;
    Rows.read(
        connection,
        table,
        row -> {
          out.accept(row);
          if (++count % REPORT_ROWS == 0 && System.nanoTime() - reportedNanos > REPORT_NANOS) {
            reportedNanos = System.nanoTime();
            String of = estimate < count ? "" : " of about %,d".formatted(estimate);
            notes.accept(
                "%s of %s: %,d rows%s".formatted(purpose, table.relation.name(), count, of));
          }
        });
    return count;
  }

  private long estimate(Table table) throws SQLException {
    String sql = "SELECT reltuples::int8 FROM pg_class WHERE oid = ?::oid";
    return Long.parseLong(Postgres.texts(connection, sql, table.relation.oid()).getFirst());
  }
}
