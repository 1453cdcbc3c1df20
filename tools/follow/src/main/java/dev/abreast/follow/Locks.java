package dev.abreast.follow;

import dev.abreast.follow.Catalog.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the follower out of deadlocks, which PostgreSQL might end by aborting a migration.
 *
 * <p>A session that waits looks for a deadlock once, after {@code deadlock_timeout}. The follower
 * can be part of one only while it holds a lock and waits for another. So while it holds none, it
 * waits for its turn at one table for as long as that takes. Otherwise it waits only for a time in
 * which no session will look, and then lets go of all and tries again.
 */
final class Locks {
  /** Most statements have no {@code NOWAIT}, and this is the nearest to it. */
  static final String DO_NOT_WAIT = "SET lock_timeout = 1";

  /**
   * For how many milliseconds no session will look for a deadlock. One that begins to wait now has
   * its whole timeout left. On a busy server, a look may come late.
   *
   * <p>A session that the follower doesn't block yet may be behind it by the time of its look, so
   * it counts. But one of another database counts only while some wait spans two databases, since a
   * deadlock with the follower would take two such waits.
   */
  private static final String QUIET_MILLIS =
      """
      WITH locks AS MATERIALIZED (
        SELECT l.*, datid FROM pg_locks l LEFT JOIN pg_stat_get_activity(NULL) USING (pid)),
      spanning AS (
        SELECT FROM locks WHERE coalesce(database, 0) = 0
        GROUP BY locktype, relation, page, tuple, virtualxid, transactionid::text, classid, objid
        HAVING NOT bool_and(granted) AND count(DISTINCT datid) > 1)
      SELECT greatest(1, least(0.5 * timeout, (
        SELECT min(0.8 * timeout - waited)
        FROM locks, LATERAL (SELECT 1000 * extract(epoch FROM clock_timestamp() - waitstart)) w(waited)
        WHERE NOT granted AND waited < 1.5 * timeout AND (EXISTS (TABLE spanning) OR
          (datid <> (SELECT oid FROM pg_database WHERE datname = current_database())) IS NOT TRUE))))::int::text
      FROM (SELECT setting::int FROM pg_settings WHERE name = 'deadlock_timeout') s(timeout)\
      """;

  /**
   * The sessions that wait for this one, directly or not, and have or want a lock that could stop
   * its reads. It has its tables locked already, so that is one on large values or on the catalog.
   */
  private static final String RIVALS =
      """
      WITH RECURSIVE locks AS MATERIALIZED (TABLE pg_locks),
      waits AS MATERIALIZED (
        SELECT pid, unnest(pg_blocking_pids(pid)) blocker FROM locks WHERE NOT granted),
      held_up AS (
        SELECT pid FROM waits WHERE blocker = pg_backend_pid()
        UNION SELECT waits.pid FROM waits JOIN held_up ON blocker = held_up.pid)
      SELECT pid FROM locks JOIN held_up USING (pid)
      WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND NOT EXISTS (
        SELECT FROM pg_class WHERE oid = relation
          AND relnamespace NOT IN ('pg_toast'::regnamespace, 'pg_catalog'::regnamespace))\
      """;

  /** Those partitions of a table that this user may lock by name. */
  private static final String PARTITIONS =
      """
      SELECT oid::regclass::text FROM pg_class
      WHERE relispartition AND relkind IN ('r', 'p') AND pg_partition_root(oid) = ?::oid
        AND has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')\
      """;

  private static final String NOT_AVAILABLE = "55P03";
  private static final String CANCELLED = "57014";
  private static final Set<String> NO_SUCH_TABLE = Set.of("42P01", "3F000");
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** So many that get no further last half a minute or more, with their pauses. */
  private static final int MOST_READS = 200;

  /** A statement that is run. */
  interface Attempt<T> {
    T run() throws SQLException;
  }

  /** A table or a partition, which is locked with any partitions that it has. */
  record Target(long oid, String name, boolean isPartitioned) {
    static Target of(Relation table) {
      return new Target(table.oid(), table.name(), table.isPartitioned());
    }

    /** Its name in a statement that leaves out the tables that inherit from it. */
    String withPartitions() {
      return (isPartitioned ? "" : "ONLY ") + name;
    }
  }

  /** Steps go in this order. */
  private enum Scope {
    TABLE,
    PARTITION,
    /** It takes in those that the user may not name, and any that are new. */
    ALL_PARTITIONS,
    /** Planning a query locks them. It also takes the transaction's snapshot. */
    INDEXES
  }

  private record Step(Scope scope, String target) {
    boolean takesOneLock() {
      return scope == Scope.TABLE || scope == Scope.PARTITION;
    }

    String sql(boolean mayWait) {
      return scope == Scope.INDEXES
          ? "TABLE %s LIMIT 0".formatted(target)
          : "LOCK %s IN ACCESS SHARE MODE %s".formatted(target, mayWait ? "" : "NOWAIT");
    }
  }

  private Locks() {}

  /**
   * Repeats a statement that met a lock, unless that has ended a longer transaction. It is for the
   * catalog. A query of a table might wait at each of its partitions, and is for {@link Lookups}.
   */
  static <T> T retrying(Connection connection, Attempt<T> attempt) throws SQLException {
    boolean hasWaited = false;
    try {
      while (true) {
        try {
          return attempt.run();
        } catch (SQLException e) {
          if (!isBusy(e) || !connection.getAutoCommit()) {
            throw e;
          }
        }
        if (hasWaited) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        hasWaited = true;
        trySetting(
            connection, "SELECT set_config('lock_timeout', (%s), false)".formatted(QUIET_MILLIS));
      }
    } finally {
      if (hasWaited && !connection.isClosed()) {
        trySetting(connection, DO_NOT_WAIT);
      }
    }
  }

  /**
   * Repeats a read that met a lock, within its transaction. Some locks can't be taken in advance,
   * such as that on a table's large values, which a vacuum may hold for a moment. It gives up as
   * soon as the transaction holds up a session that may be the one with that lock.
   *
   * @param progress rises if the read goes on from where it stopped, and has got further
   */
  static <T> T rereading(Connection connection, LongSupplier progress, Attempt<T> read)
      throws SQLException {
    Postgres.execute(connection, "SAVEPOINT reading");
    for (int inVain = 0; ; ) {
      long before = progress.getAsLong();
      try {
        T result = read.run();
        Postgres.execute(connection, "RELEASE reading");
        return result;
      } catch (SQLException e) {
        inVain = progress.getAsLong() > before ? 0 : inVain + 1;
        if (!isBusy(e) || inVain == MOST_READS) {
          throw e;
        }
        Postgres.execute(connection, "ROLLBACK TO reading");
        LockSupport.parkNanos(PAUSE_NANOS);
        if (!Postgres.queryOnce(connection, RIVALS, row -> row.getInt(1)).isEmpty()) {
          throw e;
        }
      }
    }
  }

  /** Even this can meet a lock, on the catalog. */
  private static void trySetting(Connection connection, String sql) throws SQLException {
    try {
      Postgres.executeOnce(connection, sql);
    } catch (SQLException e) {
      if (!isBusy(e)) {
        throw e;
      }
    }
  }

  /** Runs a transaction that locks one table. Only so long a wait makes an automatic vacuum end. */
  static void runInTurn(Connection connection, String sql) throws SQLException {
    Postgres.execute(connection, "SELECT set_config('lock_timeout', '0', true);" + sql);
  }

  /**
   * Begins a transaction that has all the locks for reading these tables, which keeps them from
   * changing shape.
   *
   * @param other for questions, which in the transaction would take its snapshot too early
   * @param snapshot an exported one, or nothing for one from after the tables were locked, since an
   *     older one would see no rows after a rewrite
   */
  static void beginReading(
      Connection connection, Connection other, String snapshot, Collection<Relation> tables)
      throws SQLException {
    begin(connection, other, snapshot, tables.stream().map(Target::of).toList());
  }

  static void beginReading(Connection connection, Connection other, Target target)
      throws SQLException {
    begin(connection, other, "", List.of(target));
  }

  private static void begin(
      Connection connection, Connection other, String snapshot, List<Target> tables)
      throws SQLException {
    String begin =
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;"
            + (snapshot.isEmpty() ? "" : "SET TRANSACTION SNAPSHOT '%s';".formatted(snapshot));
    connection.setAutoCommit(false);
    Step busy = null;
    while (true) {
      List<Step> steps = steps(other, tables);
      Postgres.execute(connection, begin);
      if (busy != null && busy.takesOneLock()) {
        tryStep(connection, busy, 0);
      }
      busy = takeAll(connection, other, steps);
      if (busy == null) {
        Postgres.execute(connection, "SET LOCAL lock_timeout = 1");
        return;
      }
      connection.rollback();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private static List<Step> steps(Connection other, List<Target> tables) throws SQLException {
    List<Step> steps = new ArrayList<>();
    for (Target relation : tables) {
      steps.add(new Step(Scope.TABLE, "ONLY " + relation.name()));
      if (relation.isPartitioned()) {
        for (String partition : Postgres.texts(other, PARTITIONS, relation.oid())) {
          steps.add(new Step(Scope.PARTITION, "ONLY " + partition));
        }
        steps.add(new Step(Scope.ALL_PARTITIONS, relation.name()));
      }
      steps.add(new Step(Scope.INDEXES, relation.withPartitions()));
    }
    steps.sort(Comparator.comparing(Step::scope));
    return steps;
  }

  /** Returns the step that stayed busy, if one did. */
  private static @Nullable Step takeAll(Connection connection, Connection other, List<Step> steps)
      throws SQLException {
    for (Step step : steps) {
      if (!tryStep(connection, step, 1) && !tryStep(connection, step, quietMillis(other))) {
        return step;
      }
    }
    return null;
  }

  private static int quietMillis(Connection other) throws SQLException {
    return Postgres.query(other, QUIET_MILLIS, row -> row.getInt(1)).getFirst();
  }

  /**
   * The transaction keeps its other locks either way.
   *
   * @param millis as {@code lock_timeout} takes them, where 0 is for ever, and 1 is as short as can
   *     be
   */
  private static boolean tryStep(Connection connection, Step step, int millis) throws SQLException {
    // The timeout for locks begins anew at each, so it doesn't bound a step that takes several.
    int inAll = step.takesOneLock() || millis == 1 ? 0 : millis;
    try {
      Postgres.execute(
          connection,
          """
          SAVEPOINT step; SET LOCAL lock_timeout = %d; SET LOCAL statement_timeout = %d; %s;
          SET LOCAL statement_timeout = 0; RELEASE step\
          """
              .formatted(millis, inAll, step.sql(millis != 1)));
      return true;
    } catch (SQLException e) {
      boolean isGone = step.scope() == Scope.PARTITION && isGone(e);
      boolean isLate = inAll > 0 && CANCELLED.equals(e.getSQLState());
      if (!isGone && !isLate && !isBusy(e)) {
        throw e;
      }
      Postgres.execute(connection, "ROLLBACK TO step; RELEASE step");
      return isGone;
    }
  }

  /** Whether a statement named a table that has been dropped or renamed. */
  static boolean isGone(SQLException failure) {
    return NO_SUCH_TABLE.contains(String.valueOf(failure.getSQLState()));
  }

  static boolean isBusy(SQLException failure) {
    return NOT_AVAILABLE.equals(failure.getSQLState());
  }
}
