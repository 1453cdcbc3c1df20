package dev.abreast.follow;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Something in PostgreSQL's catalog that a copy relies on, and whose change the stream would not
 * tell. Where it matters, the detail holds an object's id or the transaction that last wrote it, so
 * a change that has been undone still shows.
 *
 * @param table the followed table that it belongs to, or nothing
 * @param column the column that it belongs to, or nothing
 * @param isInKey whether that column is in its table's primary key or replica identity
 * @param oid of the relation or the enum that it is about, or 0
 * @param label an enum's value, or for an enum a composite or range type around it, or nothing
 */
record CatalogAssumption(
    CatalogAssumption.Kind kind,
    String table,
    String column,
    boolean isInKey,
    long oid,
    String label,
    String detail) {
  enum Kind {
    DATABASE("database"),
    PUBLICATION("publication"),
    TABLE("table %1$s"),
    COLUMN("column %1$s.%2$s"),
    PRIMARY_KEY("primary key of %1$s"),
    /** The columns that name a row, and the constraint that has kept them unique. */
    KEY("key of %1$s"),
    /** Its constraint. It may be replaced while the column keeps a known {@link #REFERENCE}. */
    FOREIGN_KEY("foreign key on %1$s.%2$s"),

    /** Which columns refer to which. */
    REFERENCE("foreign key's target on %1$s.%2$s"),
    /** One that holds rows. */
    PARTITION("partition of %1$s"),
    /** One that has partitions of its own. */
    BRANCH("partition of %1$s"),
    ENUM("enum of %1$s.%2$s"),
    ENUM_VALUE("enum value '%3$s' of %1$s.%2$s"),
    COMPOSITE("composite type of %1$s.%2$s"),
    /** It changes with any alteration of a column, most of which leave its values alone. */
    VERSION("version of %1$s.%2$s"),
    /** It changes when a table or a partition is truncated or rewritten, as by a vacuum. */
    FILE("file of %1$s");

    private final String subject;

    Kind(String subject) {
      this.subject = subject;
    }

    /**
     * Whether a {@link CatalogAssumption#line} is of this kind, or of one with the same wording.
     */
    boolean starts(String line) {
      return line.startsWith(subject.split("%", -1)[0]);
    }

    boolean isSubjectOf(String line, String table, String column) {
      return subjectOf(line).equals(subject.formatted(table, column, ""));
    }
  }

  /** It takes no lock on a table, so it never waits for a migration. */
  private static final String FACTS =
      """
      WITH RECURSIVE publication AS (SELECT oid, xmin FROM pg_publication WHERE pubname = ?),
      tables AS (SELECT r.oid AS membership, prrelid AS t
                 FROM pg_publication_rel r JOIN publication p ON p.oid = prpubid),
      tree(t, part, attached) AS (
          SELECT t, t, '' FROM tables
        UNION ALL
          SELECT t, inhrelid, i.xmin::text FROM tree JOIN pg_inherits i ON inhparent = part
          JOIN pg_class c ON c.oid = inhrelid AND relispartition),
      parts AS (SELECT t, part, attached, relkind, relpersistence, relfilenode
                FROM tree JOIN pg_class c ON c.oid = part),
      columns AS (SELECT t, attname::text AS name, attnum, atttypid, atttypmod, a.xmin
                  FROM tables JOIN pg_attribute a ON attrelid = t
                  WHERE attnum > 0 AND NOT attisdropped),
      types(t, name, type) AS (
          SELECT t, name, atttypid FROM columns
        UNION
          SELECT t, name, within FROM types JOIN pg_type y ON y.oid = type, LATERAL (
            SELECT typbasetype UNION ALL SELECT typelem
            UNION ALL SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)
            UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid) w(within)
          WHERE within <> 0),
      facts(kind, t, name, oid, label, detail) AS (
        SELECT 'database', NULL::oid, '', 0::oid, '',
               (SELECT system_identifier FROM pg_control_system()) || '.' || oid
        FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT 'publication', NULL, '', 0, '', oid || '.' || xmin FROM publication
        UNION ALL SELECT 'table', t, '', t, '', membership::text FROM tables
        UNION ALL SELECT 'column', t, name, 0, '',
          concat_ws('.', attnum, atttypid, CASE WHEN atttypid <> 1043 THEN atttypmod END) FROM columns
        UNION ALL SELECT 'primary_key', t, '', 0, '', conkey::text
        FROM tables JOIN pg_constraint ON conrelid = t AND contype = 'p'
        UNION ALL SELECT 'key', t, '', 0, '', concat_ws('.', indkey,
          (SELECT oid FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u')))
        FROM tables JOIN pg_class c ON c.oid = t JOIN pg_index ON indrelid = t
        WHERE CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
        UNION ALL SELECT part, t, name, 0, '', detail
          FROM columns JOIN pg_constraint k ON conrelid = t AND attnum = conkey[1],
            LATERAL (VALUES ('foreign_key', k.oid::text),
              ('reference', concat_ws('.', conkey, confrelid, confkey))) f(part, detail)
          WHERE contype = 'f' AND convalidated AND conparentid = 0
        UNION ALL SELECT CASE relkind WHEN 'p' THEN 'branch' ELSE 'partition' END, t, '', part, '',
          concat_ws('.', part, attached, relpersistence) FROM parts WHERE part <> t
        UNION ALL SELECT 'enum', t, name, type, coalesce((
            SELECT min(typname::text) FROM types other JOIN pg_type y ON y.oid = other.type
            WHERE (other.t, other.name) = (types.t, types.name) AND typtype IN ('c', 'r', 'm')), ''), type::text
        FROM types JOIN pg_type y ON y.oid = type AND typtype = 'e'
        UNION ALL SELECT 'enum_value', t, name, 0, enumlabel::text, e.oid || '.' || e.xmin
        FROM types JOIN pg_enum e ON enumtypid = type
        UNION ALL SELECT 'composite', t, name, typrelid, '', typrelid ||
          ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum)::text
        FROM types JOIN pg_type y ON y.oid = type AND typtype = 'c'
        UNION ALL SELECT 'version', t, name, 0, '', xmin::text FROM columns
        UNION ALL SELECT 'file', t, '', part, '', relfilenode::text
        FROM parts WHERE relfilenode NOT IN (0, part))
      SELECT kind, coalesce(t::regclass::text, ''), name,
             EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = t AND attname = name::name
                     WHERE indrelid = t AND (indisprimary OR indisreplident) AND attnum = ANY (indkey)),
             oid, label, detail FROM facts\
      """;

  /** The facts about a publication, the mapping's tables in it, and the columns that those use. */
  static List<CatalogAssumption> read(Connection connection, String publication, Mapping mapping)
      throws SQLException {
    Postgres.RowReader<CatalogAssumption> reader =
        row ->
            new CatalogAssumption(
                Kind.valueOf(row.getString(1).toUpperCase(Locale.ROOT)),
                row.getString(2),
                row.getString(3),
                row.getBoolean(4),
                row.getLong(5),
                row.getString(6),
                row.getString(7));
    return Postgres.query(connection, FACTS, reader, publication).stream()
        .filter(fact -> fact.isUsedBy(mapping))
        .toList();
  }

  /** The oid of each table that is in a publication, by the detail of its {@link Kind#TABLE}. */
  static Map<String, Long> publishedTables(Connection connection) throws SQLException {
    Postgres.RowReader<Map.Entry<String, Long>> reader =
        row -> Map.entry(row.getString(1), row.getLong(2));
    return Postgres.query(connection, "SELECT oid, prrelid FROM pg_publication_rel", reader)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private boolean isUsedBy(Mapping mapping) {
    Mapping.Entry entry = mapping.tables().get(table);
    return entry == null ? table.isEmpty() : column.isEmpty() || isInKey || entry.names(column);
  }

  /** Whether both belong to one column. */
  boolean isBeside(CatalogAssumption other) {
    return table.equals(other.table) && column.equals(other.column);
  }

  /** As the bookmark keeps it: what it is about, a tab, and the detail. */
  String line() {
    return kind.subject.formatted(table, column, label) + "\t" + detail;
  }

  static List<String> lines(List<CatalogAssumption> facts) {
    return facts.stream().map(CatalogAssumption::line).sorted().toList();
  }

  /** Whether a line has the same subject. */
  boolean isAbout(String line) {
    return subjectOf(line).equals(subjectOf(line()));
  }

  static String detailOf(String line) {
    return line.substring(line.lastIndexOf('\t') + 1);
  }

  /** The table that the line of a {@link Kind#REFERENCE} refers to. */
  static long referredOid(String line) {
    return Long.parseLong(detailOf(line).split("\\.", -1)[1]);
  }

  static String subjectOf(String line) {
    return line.substring(0, line.lastIndexOf('\t'));
  }
}
