package dev.abreast.follow;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a table's rows from PostgreSQL, in the form that a {@link Table} takes. */
final class Rows {
  private static final int FETCH_ROWS = 1000;

  /** A fetch takes fewer rows if so many of the widest in the last one would pass this. */
  private static final int FETCH_CHARS = 8 << 20;

  private Rows() {}

  static long count(Connection connection, String source) throws SQLException {
    return Long.parseLong(Postgres.texts(connection, "SELECT count(*) FROM " + source).getFirst());
  }

  static void read(Connection connection, Table table, Consumer<@Nullable Object[]> out)
      throws SQLException {
    read(connection, table, List.of(), List.of(), out);
  }

  /** Reads those of these partitions that the table has, or all its rows if none are given. */
  static void readPartitions(
      Connection connection, Table table, Set<Long> oids, Consumer<@Nullable Object[]> out)
      throws SQLException {
    String list = oids.stream().map(String::valueOf).collect(joining(",", "{", "}"));
    if (oids.isEmpty()) {
      read(connection, table, out);
    } else {
      read(connection, table, List.of("tableoid = ANY (?)"), List.of(list), out);
    }
  }

  /** The rows that have these texts at these places. */
  static List<@Nullable Object[]> matching(
      Connection connection, Table table, Map<Integer, String> texts) throws SQLException {
    List<String> conditions =
        texts.keySet().stream()
            .map(place -> Postgres.quoted(table.columns.get(place).name()) + " = ?")
            .toList();
    List<@Nullable Object[]> rows = new ArrayList<>();
    read(connection, table, conditions, List.copyOf(texts.values()), rows::add);
    return rows;
  }

  private static void read(
      Connection connection,
      Table table,
      List<String> conditions,
      List<String> parameters,
      Consumer<@Nullable Object[]> out)
      throws SQLException {
    List<String> names = table.columns.stream().map(c -> Postgres.quoted(c.name())).toList();
    String sql =
        "SELECT %s FROM %s".formatted(String.join(", ", names), Slot.only(table.relation))
            + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setFetchSize(1);
      for (int i = 0; i < parameters.size(); i++) {
        statement.setObject(i + 1, parameters.get(i), Types.OTHER);
      }
      try (ResultSet result = statement.executeQuery()) {
        long widest = 1;
        int size = 1;
        int unread = size;
        while (result.next()) {
          @Nullable Object[] row = new @Nullable Object[names.size()];
          for (int i = 0; i < row.length; i++) {
            row[i] = result.getString(i + 1);
          }
          widest = Math.max(widest, Table.chars(row));
          if (--unread == 0) {
            size = Math.clamp(Math.min(2L * size, FETCH_CHARS / widest), 1, FETCH_ROWS);
            result.setFetchSize(size);
            unread = size;
            widest = 1;
          }
          out.accept(row);
        }
      }
    }
  }
}
