package dev.abreast.follow;

import dev.abreast.follow.Catalog.Relation;
import dev.abreast.follow.Locks.Attempt;
import dev.abreast.follow.Locks.Target;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Asks short questions that lock a table. Most meet no lock, and the main connection answers them.
 * The others wait as {@link Locks} allows, on a connection of their own, since that may take any
 * time.
 */
final class Lookups {
  /** A partition with rows if this user may read it by name, and else its whole table. */
  private static final String AROUND_PARTITION =
      """
      SELECT t.oid, t.oid::regclass::text, t.relkind = 'p' FROM pg_class p JOIN pg_class t
      ON t.oid = CASE WHEN p.relkind = 'r' AND has_table_privilege(p.oid, 'SELECT')
          AND has_schema_privilege(p.relnamespace, 'USAGE') AND NOT row_security_active(p.oid)
        THEN p.oid ELSE pg_partition_root(p.oid)::oid END
      WHERE p.oid = ?::oid\
      """;

  /** It must fail if it meets a lock, and may be asked twice. */
  interface Question<T> {
    T ask(Connection connection) throws SQLException;
  }

  private final Sessions sessions;

  Lookups(Sessions sessions) {
    this.sessions = sessions;
  }

  <T> T inTable(Relation table, Question<T> question) throws SQLException {
    return ask(question, () -> Target.of(table));
  }

  <T> T inPartition(long oid, Question<T> question) throws SQLException {
    Postgres.RowReader<Target> reader =
        row -> new Target(row.getLong(1), row.getString(2), row.getBoolean(3));
    return ask(
        question,
        () ->
            Postgres.query(sessions.main, AROUND_PARTITION, reader, oid).stream()
                .findFirst()
                .orElseThrow(Lookups::gone));
  }

  private <T> T ask(Question<T> question, Attempt<Target> target) throws SQLException {
    try {
      return question.ask(sessions.main);
    } catch (SQLException e) {
      if (!Locks.isBusy(e)) {
        throw e;
      }
    }
    try (Connection connection = sessions.open()) {
      Locks.beginReading(connection, sessions.main, target.run());
      return question.ask(connection);
    } catch (SQLException e) {
      throw Locks.isGone(e) ? gone() : e;
    }
  }

  /** The follower starts again from its bookmark, and judges that change like any other. */
  private static SQLException gone() {
    return new SQLException("a table or a partition has just been dropped or renamed", "40001");
  }
}
