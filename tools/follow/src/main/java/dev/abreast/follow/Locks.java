package dev.abreast.follow;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the follower out of deadlocks, which PostgreSQL might end by aborting a migration.
 *
 * <p>A session that may hold a lock waits for another only for a small part of the time after which
 * PostgreSQL looks for a deadlock. It then lets go of all, and tries again.
 */
final class Locks {
  static final String WAIT_BRIEFLY =
      """
      SELECT set_config('lock_timeout', least(setting::int / 10 + 1, 100)::text, false)
      FROM pg_settings WHERE name = 'deadlock_timeout'\
      """;

  private static final String NOT_AVAILABLE = "55P03";
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A statement that is run. */
  interface Attempt<T> {
    T run() throws SQLException;
  }

  private Locks() {}

  /** Repeats a statement that met a lock, unless that has ended a longer transaction. */
  static <T> T retrying(Connection connection, Attempt<T> attempt) throws SQLException {
    while (true) {
      try {
        return attempt.run();
      } catch (SQLException e) {
        if (!isBusy(e) || !connection.getAutoCommit()) {
          throw e;
        }
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }

  /**
   * Begins a transaction that has all the locks for reading these tables, which keeps them from
   * changing shape. Planning a query locks their indexes.
   *
   * @param snapshot an exported one, or nothing for one from after the tables were locked, since an
   *     older one would see no rows after a rewrite
   */
  static void beginReading(Connection connection, String snapshot, Collection<Table> tables)
      throws SQLException {
    String sql =
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;"
            + (snapshot.isEmpty() ? "" : "SET TRANSACTION SNAPSHOT '%s';".formatted(snapshot))
            + forEach(tables, "LOCK %s IN ACCESS SHARE MODE;")
            + forEach(tables, "TABLE %s LIMIT 0;");
    connection.setAutoCommit(false);
    while (!tryInTransaction(connection, sql)) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /**
   * Runs a transaction that can't share these tables with a vacuum. An automatic one gives way only
   * to a session that waits for long, as this may for one table at a time.
   */
  static void runDespiteVacuum(Connection connection, String sql, Collection<Table> tables)
      throws SQLException {
    connection.setAutoCommit(false);
    while (!tryInTransaction(connection, sql)) {
      for (Table table : tables) {
        Postgres.execute(
            connection,
            "SET LOCAL lock_timeout = 0; LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE"
                .formatted(table.relation.name()));
        connection.rollback();
      }
    }
    connection.setAutoCommit(true); // This commits.
  }

  private static boolean tryInTransaction(Connection connection, String sql) throws SQLException {
    try {
      Postgres.execute(connection, sql);
      return true;
    } catch (SQLException e) {
      if (!isBusy(e)) {
        throw e;
      }
      connection.rollback();
      return false;
    }
  }

  private static String forEach(Collection<Table> tables, String statement) {
    return tables.stream()
        .map(table -> statement.formatted(Slot.only(table.relation)))
        .collect(joining());
  }

  private static boolean isBusy(SQLException failure) {
    return NOT_AVAILABLE.equals(failure.getSQLState());
  }
}
