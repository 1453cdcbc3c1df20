package dev.abreast.follow;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the follower out of deadlocks, which PostgreSQL might end by aborting a migration.
 *
 * <p>A session that may hold a lock waits for another only for a small part of the time after which
 * PostgreSQL looks for a deadlock. It then lets go of all, and tries again. While it holds none, it
 * can wait for its turn at one table.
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
    String begin =
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;"
            + (snapshot.isEmpty() ? "" : "SET TRANSACTION SNAPSHOT '%s';".formatted(snapshot));
    String plan = forEach(tables, "TABLE %s LIMIT 0;");
    connection.setAutoCommit(false);
    Optional<Table> busy = Optional.empty();
    while (true) {
      Postgres.execute(connection, begin);
      if (busy.isPresent()) {
        awaitFirstLock(connection, busy.get(), "ACCESS SHARE");
      }
      busy = tryLockingForReading(connection, tables);
      if (busy.isEmpty() && tryInTransaction(connection, plan)) {
        return;
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /** Returns the table that was busy, if one was, which has ended the transaction. */
  private static Optional<Table> tryLockingForReading(
      Connection connection, Collection<Table> tables) throws SQLException {
    for (Table table : tables) {
      String sql = "LOCK %s IN ACCESS SHARE MODE".formatted(Slot.only(table.relation));
      if (!tryInTransaction(connection, sql)) {
        return Optional.of(table);
      }
    }
    return Optional.empty();
  }

  /** Waits for as long as it takes. None of these statements takes a snapshot. */
  private static void awaitFirstLock(Connection connection, Table table, String mode)
      throws SQLException {
    String brief = Postgres.texts(connection, "SHOW lock_timeout").getFirst();
    Postgres.execute(
        connection,
        "SET LOCAL lock_timeout = 0; LOCK ONLY %s IN %s MODE; SET LOCAL lock_timeout = '%s'"
            .formatted(table.relation.name(), mode, brief));
  }

  /**
   * Runs a transaction that can't share these tables with a vacuum. An automatic one gives way only
   * to a session that waits for long, as this may for one table at a time.
   */
  static void runDespiteVacuum(Connection connection, String sql, Collection<Table> tables)
      throws SQLException {
    connection.setAutoCommit(false);
    Iterator<Table> turns = Collections.emptyIterator();
    while (!tryInTransaction(connection, sql)) {
      turns = turns.hasNext() ? turns : tables.iterator();
      if (turns.hasNext()) {
        awaitFirstLock(connection, turns.next(), "SHARE UPDATE EXCLUSIVE");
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
