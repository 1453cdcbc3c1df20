package dev.abreast.follow;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Where the stream can have a column. The stream tells columns by name, which a migration may have
 * passed to another and back, but their order never changes.
 *
 * @param first its place if only those before it are sent that must be
 * @param last its place if all are sent that may have been there
 */
record ColumnOrder(String name, int first, int last) {
  /**
   * Entries that are older than the slot's {@code catalog_xmin} are as the stream has them. A newer
   * one may have been generated, and so not sent, unless it is mapped.
   */
  private static final String ALTERED =
      """
      SELECT a.attname,
        count(*) FILTER (WHERE is_sent AND (NOT is_new OR b.attname = ANY (?))),
        count(*) FILTER (WHERE is_sent OR (b.attisdropped AND is_new))
      FROM pg_replication_slots JOIN pg_publication p ON pubname = slot_name, pg_attribute a
      JOIN pg_attribute root ON root.attname = a.attname
        AND root.attrelid = coalesce(pg_partition_root(a.attrelid), a.attrelid)
      LEFT JOIN pg_attribute b ON b.attrelid = a.attrelid AND b.attnum BETWEEN 1 AND a.attnum - 1,
      LATERAL (SELECT age(b.xmin) <= age(catalog_xmin) AS is_new, NOT b.attisdropped
        AND b.attgenerated::text IN ('', to_jsonb(p) ->> 'pubgencols') AS is_sent) earlier
      WHERE slot_name = ? AND a.attrelid = ?::oid AND a.attnum > 0
        AND age(root.xmin) <= age(catalog_xmin) GROUP BY 1\
      """;

  /** For the columns of a table or a partition that may have had another name in the stream. */
  static List<ColumnOrder> ofAltered(
      Connection connection, String slot, long relation, List<String> mapped) throws SQLException {
    return Postgres.query(
        connection,
        ALTERED,
        row -> new ColumnOrder(row.getString(1), row.getInt(2), row.getInt(3)),
        mapped.toArray(String[]::new),
        slot,
        relation);
  }

  /** Whether another column could have stood at a place that this allows. */
  boolean isLoose() {
    return first < last;
  }

  boolean rulesOut(String sent, int place) {
    return name.equals(sent) && (place < first || place > last);
  }
}
