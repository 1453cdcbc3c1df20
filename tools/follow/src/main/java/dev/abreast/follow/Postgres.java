package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a database is, and how to talk to it. */
public final class Postgres {
  static final String APPLICATION = "abreast follow";

  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:([^:/]*)(?::(.*))?@)?([^/?@]+)/?([^?@]*(?:\\?([^@]*))?)");

  /**
   * Values arrive as text, whose form these fix. A row that a policy would hide is an error. No
   * timeout ends slow work, but the server does end a session whose other end has gone.
   */
  private static final String SETTINGS =
      """
      SET TimeZone = 'UTC'; SET IntervalStyle = 'iso_8601'; SET extra_float_digits = 3;
      SET bytea_output = 'hex'; SET row_security = off; SET search_path = pg_catalog; SET jit = off;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
        'lock_timeout', 'transaction_timeout', 'idle_session_timeout',
        'idle_in_transaction_session_timeout');
      SELECT set_config(name, most::text, false) FROM pg_settings JOIN (VALUES
        ('wal_sender_timeout', 60000), ('tcp_keepalives_idle', 30), ('tcp_keepalives_interval', 10),
        ('tcp_keepalives_count', 6)) limits(name, most) USING (name)
      WHERE setting::int NOT BETWEEN 1 AND most
      """;

  /** Reads the row that a result is at. */
  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final String jdbcUrl;
  private final Properties properties = new Properties();

  /** Takes {@code postgres://user:password@host:port/database?option=value}. */
  public Postgres(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "a database's URL looks like postgres://user@host:5432/database");
    }
    if (parts.group(5) != null) {
      UrlOptions.check(parts.group(5));
    }
    jdbcUrl = "jdbc:postgresql://" + parts.group(3) + "/" + parts.group(4);
    String user = parts.group(1) != null ? decode(parts.group(1)) : System.getenv("PGUSER");
    String password = parts.group(2) != null ? decode(parts.group(2)) : System.getenv("PGPASSWORD");
    properties.setProperty("user", user != null ? user : System.getProperty("user.name"));
    if (password != null) {
      properties.setProperty("password", password);
    }
    properties.setProperty("ApplicationName", APPLICATION);
    properties.setProperty("binaryTransfer", "false");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketTimeout", "60"); // Until a connection is set up.
  }

  private static String decode(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  Connection connect() throws SQLException {
    return connect(properties, SETTINGS + ";" + Locks.DO_NOT_WAIT);
  }

  private Connection connect(Properties with, String settings) throws SQLException {
    Connection connection = DriverManager.getConnection(jdbcUrl, with);
    try {
      execute(connection, settings);
      // Under any timeout, the driver takes a pause within a message of the stream for its end.
      connection.setNetworkTimeout(Runnable::run, 0);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  Connection connectForReplication() throws SQLException {
    Properties replicating = new Properties();
    replicating.putAll(properties);
    replicating.setProperty("replication", "database");
    replicating.setProperty("assumeMinServerVersion", "14");
    replicating.setProperty("preferQueryMode", "simple");
    return connect(replicating, SETTINGS);
  }

  static void execute(Connection connection, String sql) throws SQLException {
    Locks.retrying(connection, () -> executeOnce(connection, sql));
  }

  /** It fails if it meets a lock. */
  static boolean executeOnce(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql);
    }
  }

  static <T> List<T> query(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    Locks.Attempt<List<T>> read = () -> queryOnce(connection, sql, reader, parameters);
    return connection.getAutoCommit()
        ? Locks.retrying(connection, read)
        : Locks.rereading(connection, () -> 0, read);
  }

  /** It fails if it meets a lock. */
  static <T> List<T> queryOnce(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      List<T> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          rows.add(reader.read(result));
        }
      }
      return rows;
    }
  }

  /** The first column of a query's rows. */
  static List<String> texts(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return query(connection, sql, row -> row.getString(1), parameters);
  }

  static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /**
   * Whether the server is away, busy, read-only or short of room, or has cancelled or rolled back
   * what it would take a second time.
   */
  static boolean isTransient(SQLException failure) {
    return String.valueOf(failure.getSQLState())
        .matches("08(?!004|P01)...|40...|57P0[1235]|57014|53[0-3]00|55006|55P03|25006|58030");
  }
}
