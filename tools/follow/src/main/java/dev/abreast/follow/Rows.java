package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Reads a table's rows from PostgreSQL, in the form that a {@link Table} takes. */
final class Rows {
  /** The letters that stand for {@link #ESCAPED} after a backslash. Others stand for themselves. */
  private static final String ESCAPES = "bfnrtv";

  private static final String ESCAPED = "\b\f\n\r\t\013";

  /**
   * How far a read has come. It goes through one partition after another, and through each in the
   * order of the rows' places in its file, which don't change while the table is locked.
   */
  private static final class Position {
    /** The columns that say where a row is. */
    static final String COLUMNS = "tableoid, ctid";

    private final List<String> passedPartitions = new ArrayList<>();
    private @Nullable Object partition;
    private @Nullable Object place;
    private long rows;

    /** Takes a row that ends with {@link #COLUMNS}, and returns it without them. */
    @Nullable Object[] pass(List<@Nullable Object> row) {
      place = row.removeLast();
      Object next = row.removeLast();
      if (partition != null && !partition.equals(next)) {
        passedPartitions.add(partition.toString());
      }
      partition = next;
      rows++;
      return row.toArray();
    }

    /** The conditions for the rows that are left. */
    List<String> rest(Table table) {
      if (rows == 0) {
        return List.of();
      }
      String isLater = "ctid > '%s'".formatted(place);
      return table.relation.isPartitioned()
          ? List.of(
              "tableoid <> ALL ('{%s}')".formatted(String.join(",", passedPartitions)),
              "(tableoid <> '%s' OR %s)".formatted(partition, isLater))
          : List.of(isLater);
    }
  }

  private Rows() {}

  static long count(Connection connection, String source) throws SQLException {
    return Long.parseLong(Postgres.texts(connection, "SELECT count(*) FROM " + source).getFirst());
  }

  static void read(Connection connection, Table table, Consumer<@Nullable Object[]> out)
      throws SQLException {
    copy(connection, table, List.of(), out);
  }

  /** Reads those of these partitions that the table has, or all its rows if none are given. */
  static void readPartitions(
      Connection connection, Table table, Set<Long> oids, Consumer<@Nullable Object[]> out)
      throws SQLException {
    String list = oids.stream().map(String::valueOf).collect(joining(",", "{", "}"));
    if (oids.isEmpty()) {
      read(connection, table, out);
    } else {
      copy(connection, table, List.of("tableoid = ANY ('%s')".formatted(list)), out);
    }
  }

  /** Any row that meets a condition, or null. */
  static @Nullable Object @Nullable [] first(Connection connection, Table table, String condition)
      throws SQLException {
    List<@Nullable Object[]> rows = new ArrayList<>();
    String isFirst =
        "(tableoid, ctid) = (SELECT tableoid, ctid FROM %s LIMIT 1)"
            .formatted(source(table, List.of(condition)));
    copy(connection, table, List.of(isFirst), rows::add);
    return rows.isEmpty() ? null : rows.getFirst();
  }

  /** The rows that have these texts at these places. */
  static List<@Nullable Object[]> matching(
      Connection connection, Table table, Map<Integer, String> texts) throws SQLException {
    List<String> conditions =
        texts.keySet().stream()
            .map(place -> Postgres.quoted(table.columns.get(place).name()) + " = ?")
            .toList();
    List<@Nullable Object[]> rows = new ArrayList<>();
    String query = "SELECT %s FROM %s".formatted(columns(table), source(table, conditions));
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      int number = 0;
      for (String text : texts.values()) {
        statement.setObject(++number, text, Types.OTHER);
      }
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          @Nullable Object[] row = new @Nullable Object[table.columns.size()];
          for (int i = 0; i < row.length; i++) {
            row[i] = result.getString(i + 1);
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private static String columns(Table table) {
    return table.columns.stream().map(c -> Postgres.quoted(c.name())).collect(joining(", "));
  }

  private static String source(Table table, List<String> conditions) {
    return Slot.only(table.relation)
        + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  /**
   * Only {@code COPY} gives one row at a time. A cursor fetches by count, however wide the rows
   * are. If {@code out} throws, the connection is fit only to be closed.
   */
  private static void copy(
      Connection connection, Table table, List<String> conditions, Consumer<@Nullable Object[]> out)
      throws SQLException {
    // These keep the order that a position relies on.
    Postgres.execute(
        connection,
        "SET LOCAL synchronize_seqscans = off; SET LOCAL max_parallel_workers_per_gather = 0");
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    Position position = new Position();
    long rowsOfLastRead =
        Locks.rereading(
            connection,
            () -> position.rows,
            () -> {
              List<String> left = new ArrayList<>(conditions);
              left.addAll(position.rest(table));
              CopyOut lines =
                  copies.copyOut(
                      "COPY (SELECT %s, %s FROM %s) TO STDOUT"
                          .formatted(columns(table), Position.COLUMNS, source(table, left)));
              long before = position.rows;
              for (byte[] line; (line = lines.readFromCopy()) != null; ) {
                out.accept(position.pass(fieldsOf(line)));
              }
              return position.rows - before;
            });
    // PostgreSQL doesn't promise that order.
    if (rowsOfLastRead < position.rows
        && count(connection, source(table, conditions)) != position.rows) {
      throw new SQLException("a table's rows came in another order after a lock", "40001");
    }
  }

  private static List<@Nullable Object> fieldsOf(byte[] line) {
    List<@Nullable Object> row = new ArrayList<>();
    int start = 0;
    for (int end = 0; end < line.length; end++) {
      if (line[end] == '\t' || line[end] == '\n') {
        row.add(field(line, start, end));
        start = end + 1;
      }
    }
    return row;
  }

  /** It undoes the escapes within {@code line}, since a field may have megabytes. */
  private static @Nullable String field(byte[] line, int start, int end) {
    if (line[start] == '\\' && line[start + 1] == 'N') {
      return null;
    }
    int length = 0;
    for (int at = start; at < end; ) {
      byte next = line[at++];
      if (next == '\\') {
        next = line[at++];
        int escape = ESCAPES.indexOf(next);
        next = escape < 0 ? next : (byte) ESCAPED.charAt(escape);
      }
      line[start + length++] = next;
    }
    return new String(line, start, length, UTF_8);
  }
}
