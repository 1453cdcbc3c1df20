package dev.abreast.follow;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The connections of one attempt to follow, which end together.
 *
 * <p>A connection can die with neither end hearing of it. So the main one keeps asking whether the
 * server still has the others. The server in turn ends a main session that has stopped asking,
 * which frees the follower's lock.
 */
final class Sessions implements AutoCloseable {
  /** A server that takes longer to answer on the main connection counts as lost. */
  private static final int TIMEOUT_MILLIS = 60_000;

  private static final int PING_MILLIS = 2000;

  /** For the lock, and for quick questions. */
  final Connection main;

  private final Postgres postgres;
  private final Map<Connection, String> processIds = new ConcurrentHashMap<>();
  private final LockWaits waits;
  private final Repeater pings;

  Sessions(Postgres postgres, Consumer<String> notes) throws SQLException {
    waits = new LockWaits(notes);
    this.postgres = postgres;
    main = postgres.connect();
    try {
      main.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
      Postgres.execute(main, "SET idle_session_timeout = " + TIMEOUT_MILLIS / 2);
    } catch (SQLException e) {
      main.close();
      throw e;
    }
    pings = new Repeater(PING_MILLIS, this::ping);
  }

  /** A connection for work that may take any time. */
  Connection open() throws SQLException {
    return watched(postgres.connect());
  }

  Connection openForReplication() throws SQLException {
    return watched(postgres.connectForReplication());
  }

  private Connection watched(Connection connection) throws SQLException {
    try {
      processIds.put(connection, Postgres.texts(connection, "SELECT pg_backend_pid()").getFirst());
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private void ping() {
    try {
      Map<Connection, String> expected = Map.copyOf(processIds);
      List<String> alive = Postgres.texts(main, "SELECT pid FROM pg_stat_get_activity(NULL)");
      for (var entry : expected.entrySet()) {
        if (!alive.contains(entry.getValue())) {
          abort(entry.getKey());
        }
      }
      waits.look(main, expected.values());
    } catch (SQLException _) {
      abortAll();
    }
  }

  /** Whoever uses the connection gets an error, even in the middle of a read. */
  private void abort(Connection connection) {
    processIds.remove(connection);
    try {
      connection.abort(Runnable::run);
    } catch (SQLException _) {
      // It is of no more use either way.
    }
  }

  private void abortAll() {
    processIds.keySet().forEach(this::abort);
    abort(main);
  }

  @Override
  public void close() {
    abortAll();
    pings.close();
  }
}
