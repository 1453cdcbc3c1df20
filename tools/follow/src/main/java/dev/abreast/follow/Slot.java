package dev.abreast.follow;

import static dev.abreast.follow.Postgres.texts;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.follow.Catalog.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a follower has in the database: a replication slot and a publication, of one name. */
final class Slot {
  private static final int OLDEST_VERSION = 14;

  /** From here on, PostgreSQL refuses updates whose replica identity has an unpublished column. */
  private static final int PUBLISHES_GENERATED_VERSION = 18;

  private static final String PUBLISHED =
      """
      SELECT r.prrelid::regclass::text FROM pg_publication_rel r
      JOIN pg_publication p ON p.oid = r.prpubid
      WHERE p.pubname = ? AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate
        AND NOT p.pubviaroot AND to_jsonb(r) ->> 'prqual' IS NULL
        AND to_jsonb(r) ->> 'prattrs' IS NULL
        AND (to_jsonb(p) ->> 'pubgencols' IS DISTINCT FROM 'n' OR NOT EXISTS (
          SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attgenerated = 's'
          WHERE relreplident = 'f' AND coalesce(pg_partition_root(c.oid), c.oid) = r.prrelid))\
      """;

  private static final String DRAFT_THAT_MAY_BE_DROPPED =
      "SELECT 1 FROM pg_publication WHERE quote_ident(pubname) = ? AND pg_has_role(pubowner, 'USAGE')";

  final String name;
  final Connection connection;
  private volatile boolean mayHaveDraft = true;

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
    if (texts(connection, "SELECT pg_is_in_recovery()").contains("t")) {
      throw new SQLException(
          "the server is a standby, and the follower needs the primary", "57P03");
    }
    return texts(connection, "SELECT pg_try_advisory_lock(hashtext(?))", name).contains("t");
  }

  /** Where the slot is in the log, or null if it is absent. */
  @Nullable Long confirmedLsn() throws SQLException {
    String sql = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = ?";
    List<Long> found = Postgres.query(connection, sql, row -> row.getLong(1), name);
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Whether a session is reading the slot, as one does for a moment after its stream is closed. */
  boolean isActive() throws SQLException {
    return texts(connection, "SELECT active FROM pg_replication_slots WHERE slot_name = ?", name)
        .contains("t");
  }

  /** Whether PostgreSQL has sent all that the slot has up to this position. */
  boolean hasSent(long lsn) throws SQLException {
    String sql =
        """
        SELECT 1 FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid
        WHERE slot_name = ? AND sent_lsn - '0/0' < ?\
        """;
    return texts(connection, sql, name, lsn).isEmpty();
  }

  long endOfLog() throws SQLException {
    return Long.parseLong(texts(connection, "SELECT pg_current_wal_lsn() - '0/0'").getFirst());
  }

  /**
   * Commits a transaction that changes nothing, and which the slot sends. Returns a position in it.
   */
  long sendHeartbeat() throws SQLException {
    String sql = "SELECT pg_logical_emit_message(true, ?, '') - '0/0'";
    return Long.parseLong(texts(connection, sql, name).getFirst());
  }

  /** One that is already right is kept, so a user who owns no table can be given it. */
  void publish(Collection<Table> tables) throws SQLException {
    List<String> names = tables.stream().map(table -> table.relation.name()).toList();
    if (!Set.copyOf(texts(connection, PUBLISHED, name)).equals(Set.copyOf(names))) {
      String with =
          connection.getMetaData().getDatabaseMajorVersion() >= PUBLISHES_GENERATED_VERSION
              ? ", publish_generated_columns = stored"
              : "";
      String draft = draft();
      Postgres.execute(
          connection,
          "DROP PUBLICATION IF EXISTS %1$s; CREATE PUBLICATION %1$s WITH (publish = ''%2$s)"
              .formatted(draft, with));
      try {
        for (Table table : tables) {
          Locks.runInTurn(
              connection,
              "ALTER PUBLICATION %s ADD TABLE %s".formatted(draft, only(table.relation)));
        }
        Postgres.execute(
            connection,
            """
            DROP PUBLICATION IF EXISTS %1$s;
            ALTER PUBLICATION %2$s SET (publish = 'insert, update, delete, truncate');
            ALTER PUBLICATION %2$s RENAME TO %1$s\
            """
                .formatted(name, draft));
      } catch (SQLException e) {
        if (!connection.isClosed()) {
          Postgres.execute(connection, "DROP PUBLICATION IF EXISTS " + draft);
        }
        throw e;
      }
    }
  }

  /**
   * The name of a publication that is being made. It takes in one table at a time, so that no lock
   * is held while another is awaited, and replaces the real one only once it is whole. Until then
   * it publishes nothing, so one that is left behind makes PostgreSQL refuse no update.
   */
  private String draft() {
    return Postgres.quoted("abreast draft " + UUID.nameUUIDFromBytes(name.getBytes(UTF_8)));
  }

  /**
   * Drops the draft that an interrupted {@link #publish} left, unless it is locked. The session
   * that made it may outlive its follower for as long as it waits for a table.
   */
  void tryDropDraft() {
    try {
      if (mayHaveDraft && !texts(connection, DRAFT_THAT_MAY_BE_DROPPED, draft()).isEmpty()) {
        Postgres.executeOnce(connection, "DROP PUBLICATION IF EXISTS " + draft());
      }
      mayHaveDraft = false;
    } catch (SQLException e) {
      mayHaveDraft = Postgres.isTransient(e); // Following needs no draft to be gone.
    }
  }

  /** A table with its partitions, but without the tables that inherit from it. */
  static String only(Relation table) {
    return Locks.Target.of(table).withPartitions();
  }

  void dropSlot() throws SQLException {
    texts(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
            + " WHERE slot_name = ? AND database = current_database()",
        name);
  }

  void dropPublication() throws SQLException {
    Postgres.execute(connection, "DROP PUBLICATION IF EXISTS %s, %s".formatted(name, draft()));
  }
}
