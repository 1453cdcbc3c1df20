package dev.abreast.follow;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The tables of a database, by their names as SQL writes them, such as {@code public.trucks}. */
record Catalog(Map<String, Catalog.Relation> tables) {
  /**
   * @param key the columns that name a row in the replication stream; empty if none do
   * @param hasVirtualIdentity whether its replica identity, or a partition's, takes in a virtual
   *     column
   */
  record Relation(
      long oid,
      String name,
      String schema,
      String bareName,
      boolean isPartitioned,
      boolean isLogged,
      List<String> key,
      boolean isKeyPrimary,
      boolean hasVirtualIdentity,
      Map<String, Column> columns,
      List<ForeignKey> foreignKeys) {}

  /**
   * @param type as the replication stream names it
   * @param modifier its own, or its domain's
   * @param baseType what is under any domain, and for an array its elements' type
   * @param ignoresCase whether it may call different texts equal
   * @param namesAnObject whether its text holds the name of a table, a role or the like, which
   *     changes unsent
   */
  record Column(
      String name,
      int number,
      long type,
      int modifier,
      String baseType,
      boolean isArray,
      boolean isGenerated,
      boolean ignoresCase,
      boolean namesAnObject) {
    boolean isEnum() {
      return baseType.equals("anyenum");
    }
  }

  /** Each column refers to the one at the same place in {@code referred}. */
  record ForeignKey(List<String> columns, String table, List<String> referred) {
    /** What a mapping calls it. */
    String name() {
      return String.join(",", columns);
    }
  }

  static final String NAMES =
      """
      ARRAY(SELECT a.attname::text FROM unnest(%s) WITH ORDINALITY k(number, place)
            JOIN pg_attribute a ON a.attrelid = %s AND a.attnum = k.number ORDER BY place)\
      """;

  /** It takes no lock on a table, as {@code pg_partition_tree} would. */
  private static final String TABLES =
      """
      WITH leaves AS MATERIALIZED (
        SELECT pg_partition_root(oid) AS root, bool_or(relpersistence <> 'p') AS has_unlogged,
               bool_or(relreplident = 'n') AS has_no_identity
        FROM pg_class WHERE relispartition AND relkind IN ('r', 'f') GROUP BY 1)
      SELECT c.oid, c.oid::regclass::text, n.nspname, c.relname, c.relkind = 'p',
             c.relpersistence = 'p' AND has_unlogged IS NOT TRUE, %s, i.indisprimary,
             EXISTS (SELECT FROM pg_class p JOIN pg_attribute a ON a.attrelid = p.oid
                     WHERE p.relreplident = 'f' AND a.attgenerated = 'v' AND NOT a.attisdropped
                       AND coalesce(pg_partition_root(p.oid), p.oid) = c.oid)
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      LEFT JOIN leaves ON root = c.oid
      LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indimmediate AND i.indisvalid
           AND c.relreplident <> 'n'
           AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
           AND (root IS NULL OR (i.indisprimary AND NOT has_no_identity))
      WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition
        AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
        AND NOT EXISTS (SELECT FROM pg_depend d WHERE d.classid = 'pg_class'::regclass
                        AND d.objid = c.oid AND d.deptype = 'e')
      ORDER BY 2\
      """
          .formatted(NAMES.formatted("(i.indkey::int2[])[0:i.indnkeyatts - 1]", "c.oid"));

  private static final String COLUMNS =
      """
      WITH RECURSIVE base(oid, name, is_array, modifier) AS (
          SELECT oid, CASE typtype WHEN 'e' THEN 'anyenum' ELSE typname END, false, -1 FROM pg_type
          WHERE typtype <> 'd' AND NOT (typelem <> 0 AND typlen = -1 AND typdelim = ',')
        UNION ALL
          SELECT t.oid, b.name, b.is_array OR t.typtype <> 'd', greatest(b.modifier, t.typtypmod)
          FROM base b JOIN pg_type t
          ON b.oid = CASE WHEN t.typtype = 'd' THEN t.typbasetype
                          WHEN t.typlen = -1 AND t.typdelim = ',' THEN t.typelem END),
        parts(whole, part) AS MATERIALIZED (
            SELECT oid, greatest(typbasetype, typelem) FROM pg_type
          UNION ALL
            SELECT t.oid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid AND attnum > 0
          UNION ALL
            SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range),
        naming(oid) AS (
            SELECT oid FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace
              AND (typname ~ '^reg' OR typname = 'aclitem')
          UNION
            SELECT whole FROM parts JOIN naming ON part = naming.oid)
      SELECT a.attrelid::regclass::text, a.attname, a.attnum, a.atttypid,
             greatest(a.atttypmod, b.modifier), b.name, b.is_array, a.attgenerated <> '',
             b.name = 'citext' OR a.attcollation IN (
               SELECT oid FROM pg_collation WHERE NOT collisdeterministic),
             a.atttypid IN (SELECT oid FROM naming)
      FROM pg_attribute a JOIN base b ON b.oid = a.atttypid JOIN pg_class c ON c.oid = a.attrelid
      WHERE a.attnum > 0 AND NOT a.attisdropped AND c.relkind IN ('r', 'p')
      ORDER BY a.attnum\
      """;

  private static final String FOREIGN_KEYS =
      """
      SELECT conrelid::regclass::text, %s, confrelid::regclass::text, %s FROM pg_constraint
      WHERE contype = 'f' AND convalidated AND conparentid = 0 ORDER BY conkey, oid\
      """
          .formatted(
              NAMES.formatted("conkey", "conrelid"), NAMES.formatted("confkey", "confrelid"));

  static Catalog read(Connection connection) throws SQLException {
    Map<String, Relation> tables = new LinkedHashMap<>();
    for (Relation table : Postgres.query(connection, TABLES, Catalog::relation)) {
      tables.put(table.name(), table);
    }
    for (var found : Postgres.query(connection, COLUMNS, Catalog::column)) {
      Relation table = tables.get(found.getKey());
      if (table != null) {
        table.columns().put(found.getValue().name(), found.getValue());
      }
    }
    for (var found : Postgres.query(connection, FOREIGN_KEYS, Catalog::foreignKey)) {
      Relation table = tables.get(found.getKey());
      if (table != null && !table.foreignKeys().contains(found.getValue())) {
        table.foreignKeys().add(found.getValue());
      }
    }
    return new Catalog(tables);
  }

  /**
   * What follows {@code FROM} to read one partition, also for a user who may read only its table.
   */
  static String rowsOf(Connection connection, long oid) throws SQLException {
    String sql =
        """
        SELECT CASE WHEN has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')
          THEN oid::regclass::text ELSE pg_partition_root(oid)::text || ' WHERE tableoid = ' || oid END
        FROM pg_class WHERE oid = ?::oid AND relispartition\
        """;
    return Postgres.texts(connection, sql, oid).stream()
        .findFirst()
        .orElseThrow(() -> new SQLException("a partition has just been dropped", "40001"));
  }

  private static Relation relation(ResultSet row) throws SQLException {
    return new Relation(
        row.getLong(1),
        row.getString(2),
        row.getString(3),
        row.getString(4),
        row.getBoolean(5),
        row.getBoolean(6),
        names(row, 7),
        row.getBoolean(8),
        row.getBoolean(9),
        new LinkedHashMap<>(),
        new ArrayList<>());
  }

  private static Map.Entry<String, Column> column(ResultSet row) throws SQLException {
    return Map.entry(
        row.getString(1),
        new Column(
            row.getString(2),
            row.getInt(3),
            row.getLong(4),
            row.getInt(5),
            row.getString(6),
            row.getBoolean(7),
            row.getBoolean(8),
            row.getBoolean(9),
            row.getBoolean(10)));
  }

  private static Map.Entry<String, ForeignKey> foreignKey(ResultSet row) throws SQLException {
    return Map.entry(
        row.getString(1), new ForeignKey(names(row, 2), row.getString(3), names(row, 4)));
  }

  private static List<String> names(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
