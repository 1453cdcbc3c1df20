package dev.abreast.follow;

import static dev.abreast.follow.Postgres.texts;
import static java.util.stream.Collectors.joining;

import dev.abreast.follow.Catalog.Column;
import dev.abreast.follow.Catalog.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a follower has in the database: a replication slot and a publication, of one name. */
final class Slot {
  private static final int OLDEST_VERSION = 14;

  /** A server that takes longer to answer a question about its catalog counts as lost. */
  private static final int PATIENCE_MILLIS = 60_000;

  private static final String PUBLISHED =
      """
      SELECT r.prrelid::regclass::text FROM pg_publication_rel r
      JOIN pg_publication p ON p.oid = r.prpubid
      WHERE p.pubname = ? AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate
        AND NOT p.pubviaroot AND to_jsonb(r) ->> 'prqual' IS NULL
        AND to_jsonb(r) ->> 'prattrs' IS NULL\
      """;

  /** Each row is a kind, a table, a name and a detail. */
  private static final String FACTS =
      """
      WITH tables AS (SELECT r.oid AS membership, r.prrelid::regclass AS t FROM pg_publication_rel r
                      JOIN pg_publication p ON p.oid = r.prpubid WHERE p.pubname = ?)
      SELECT 'database', '', '', (SELECT system_identifier FROM pg_control_system()) || '.' || oid
      FROM pg_database WHERE datname = current_database()
      UNION ALL SELECT 'table', t::text, '', membership::text FROM tables
      UNION ALL SELECT 'column', t::text, attname::text,
                       concat_ws('.', attnum, atttypid, CASE WHEN atttypid <> 1043 THEN atttypmod END)
      FROM tables JOIN pg_attribute ON attrelid = t WHERE attnum > 0 AND NOT attisdropped
      UNION ALL SELECT 'primary key of', t::text, '', conkey::text
      FROM tables JOIN pg_constraint ON conrelid = t AND contype = 'p'
      UNION ALL SELECT 'foreign key on', t::text, attname::text, concat(conkey, confrelid, confkey)
      FROM tables JOIN pg_constraint ON conrelid = t AND contype = 'f' AND convalidated
      JOIN pg_attribute ON attrelid = t AND attnum = conkey[1] WHERE conparentid = 0
      UNION ALL SELECT 'partition of', t::text, '', relid::oid::text
      FROM tables, pg_partition_tree(t) WHERE isleaf\
      """;

  final String name;
  private final Connection connection;
  private List<String> relied = List.of();

  Slot(String name, Connection connection) {
    this.name = name;
    this.connection = connection;
  }

  /**
   * Checks the server's settings, and returns whether no other follower of this name is running.
   */
  boolean take() throws SQLException {
    if (connection.getMetaData().getDatabaseMajorVersion() < OLDEST_VERSION) {
      throw new CannotFollow("following needs PostgreSQL " + OLDEST_VERSION + " or later");
    }
    if (!texts(connection, "SHOW wal_level").contains("logical")) {
      throw new CannotFollow(
          "PostgreSQL needs wal_level = logical: run ALTER SYSTEM SET wal_level = logical, and restart it");
    }
    return texts(connection, "SELECT pg_try_advisory_lock(hashtext(?))", name).contains("t");
  }

  /** Where the slot is in the log, or null if it is absent. */
  @Nullable Long confirmedLsn() throws SQLException {
    String sql = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = ?";
    List<Long> found = Postgres.query(connection, sql, row -> row.getLong(1), name);
    return found.isEmpty() ? null : found.getFirst();
  }

  long endOfLog() throws SQLException {
    return Long.parseLong(texts(connection, "SELECT pg_current_wal_lsn() - '0/0'").getFirst());
  }

  /** Commits a transaction that changes nothing, and which the slot sends. */
  void sendHeartbeat() throws SQLException {
    texts(connection, "SELECT pg_logical_emit_message(true, ?, '')", name);
  }

  /** One that is already right is kept, so a user who owns no table can be given it. */
  void publish(Collection<Table> tables) throws SQLException {
    List<String> names = tables.stream().map(table -> table.relation.name()).toList();
    if (!Set.copyOf(texts(connection, PUBLISHED, name)).equals(Set.copyOf(names))) {
      Postgres.execute(
          connection,
          "DROP PUBLICATION IF EXISTS %1$s; CREATE PUBLICATION %1$s FOR TABLE %2$s"
              .formatted(
                  name, tables.stream().map(table -> only(table.relation)).collect(joining(", "))));
    }
  }

  /** A table with its partitions, but without the tables that inherit from it. */
  static String only(Relation table) {
    return (table.isPartitioned() ? "" : "ONLY ") + table.name();
  }

  void dropSlot() throws SQLException {
    texts(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
            + " WHERE slot_name = ? AND database = current_database()",
        name);
  }

  void dropPublication() throws SQLException {
    Postgres.execute(connection, "DROP PUBLICATION IF EXISTS " + name);
  }

  /** The name of a table, or of the one that it is a partition of; null if it is gone. */
  @Nullable String tableOf(long oid) throws SQLException {
    String sql =
        "SELECT coalesce(pg_partition_root(oid), oid::regclass)::text FROM pg_class WHERE oid = ?::oid";
    List<String> found = texts(connection, sql, oid);
    return found.isEmpty() ? null : found.getFirst();
  }

  List<Long> partitionsOf(Table table) throws SQLException {
    String sql = "SELECT relid::oid FROM pg_partition_tree(?::oid) WHERE isleaf";
    return Postgres.query(connection, sql, row -> row.getLong(1), table.relation.oid());
  }

  /**
   * What a copy relies on, and whose change the stream would not tell: which database it is, and
   * its published tables with their keys, partitions and mapped columns. Each is a description, a
   * tab and a detail.
   *
   * @param schema null to list every column
   */
  List<String> facts(@Nullable Schema schema) throws SQLException {
    List<String> facts = new ArrayList<>();
    for (List<String> fact :
        Postgres.query(
            connection,
            FACTS,
            row -> List.of(row.getString(1), row.getString(2), row.getString(3), row.getString(4)),
            name)) {
      String column = fact.get(2);
      Table table = schema == null ? null : schema.tables.get(fact.get(1));
      if (schema == null
          || column.isEmpty()
          || (table != null && table.columns.stream().map(Column::name).anyMatch(column::equals))) {
        String subject = fact.get(0) + " " + fact.get(1) + (column.isEmpty() ? "" : "." + column);
        facts.add(subject.strip() + "\t" + fact.get(3));
      }
    }
    return facts;
  }

  /** Checks these facts now, and at each {@link #checkFacts}. */
  void relyOn(List<String> facts) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, PATIENCE_MILLIS);
    relied = facts;
    checkFacts();
  }

  void checkFacts() throws SQLException {
    Set<String> holding = new HashSet<>(facts(null));
    for (String fact : relied) {
      if (!holding.contains(fact)) {
        if (fact.startsWith("database\t")) {
          throw new CannotFollow(
              "the graph has a copy of another database: choose another --name, or replace it with --recopy");
        }
        throw CannotFollow.withoutNewCopy(
            "the %s has been dropped or changed since the copy"
                .formatted(fact.substring(0, fact.lastIndexOf('\t'))));
      }
    }
  }
}
