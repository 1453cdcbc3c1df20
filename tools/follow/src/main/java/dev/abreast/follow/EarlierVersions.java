package dev.abreast.follow;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Tells which entries of the catalog have been changed, from their earlier versions.
 *
 * <p>PostgreSQL keeps those for as long as the slot may need them to name what it sends. No query
 * can read one, but {@code currtid2} leads from its place in the file to the present version.
 */
final class EarlierVersions {
  /** For each earlier version in a catalog, where the present one is. An entry takes 28 bytes. */
  private static final String SUCCESSORS =
      """
      SELECT present FROM (SELECT current_setting('block_size')::int AS bytes) block,
        generate_series(0, pg_relation_size('%1$s') / bytes - 1) page,
        generate_series(1, bytes / 28) item, CAST(format('(%%s,%%s)', page, item) AS tid) place,
        currtid2('%1$s', place) present
      WHERE present <> place\
      """;

  private static final String RENAMED_VALUES =
      """
      WITH successors AS MATERIALIZED (%s)
      SELECT e.oid || '.' || e.xmin FROM pg_enum e, pg_replication_slots
      WHERE slot_name = ? AND age(e.xmin) <= age(catalog_xmin)
        AND e.ctid IN (SELECT present FROM successors)\
      """
          .formatted(SUCCESSORS.formatted("pg_enum"));

  /** A larger catalog would take too long to search, so any of its columns counts. */
  private static final String TWICE_ALTERED_COLUMNS =
      """
      WITH successors AS MATERIALIZED (%s)
      SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass
        AND CASE WHEN pg_relation_size('pg_attribute') > 32 << 20 THEN true
          ELSE (SELECT count(*) FROM successors WHERE present = pg_attribute.ctid) > 1 END\
      """
          .formatted(SUCCESSORS.formatted("pg_attribute"));

  private EarlierVersions() {}

  /** The {@link CatalogAssumption#detail} of each value that the slot may send by another name. */
  static List<String> renamedEnumValues(Connection connection, String slot) throws SQLException {
    return Postgres.texts(connection, RENAMED_VALUES, slot);
  }

  /** Only these can have given up their names and taken them back. */
  static List<String> twiceAlteredColumns(Connection connection, String table) throws SQLException {
    return Postgres.texts(connection, TWICE_ALTERED_COLUMNS, table);
  }
}
