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
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Reads a table's rows from PostgreSQL, in the form that a {@link Table} takes. */
final class Rows {
  /** The letters that stand for {@link #ESCAPED} after a backslash. Others stand for themselves. */
  private static final String ESCAPES = "bfnrtv";

  private static final String ESCAPED = "\b\f\n\r\t\013";

  /** The lines that a read has given so far. */
  private static final class Given {
    private final Checksum checksum = new CRC32C();
    private long count;

    void add(byte[] line) {
      checksum.update(line);
      count++;
    }

    /** Reads as many again. The snapshot is the same, but another plan may change their order. */
    void passOverIn(CopyOut lines) throws SQLException {
      Given again = new Given();
      for (byte[] line; again.count < count && (line = lines.readFromCopy()) != null; ) {
        again.add(line);
      }
      if (again.checksum.getValue() != checksum.getValue()) {
        throw new SQLException("a table's rows came in another order after a lock", "40001");
      }
    }
  }

  private Rows() {}

  static long count(Connection connection, String source) throws SQLException {
    return Long.parseLong(Postgres.texts(connection, "SELECT count(*) FROM " + source).getFirst());
  }

  static void read(Connection connection, Table table, Consumer<@Nullable Object[]> out)
      throws SQLException {
    copy(connection, select(table, List.of()), out);
  }

  /** Reads those of these partitions that the table has, or all its rows if none are given. */
  static void readPartitions(
      Connection connection, Table table, Set<Long> oids, Consumer<@Nullable Object[]> out)
      throws SQLException {
    String list = oids.stream().map(String::valueOf).collect(joining(",", "{", "}"));
    if (oids.isEmpty()) {
      read(connection, table, out);
    } else {
      copy(connection, select(table, List.of("tableoid = ANY ('%s')".formatted(list))), out);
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
    try (PreparedStatement statement = connection.prepareStatement(select(table, conditions))) {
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

  private static String select(Table table, List<String> conditions) {
    List<String> names = table.columns.stream().map(c -> Postgres.quoted(c.name())).toList();
    return "SELECT %s FROM %s".formatted(String.join(", ", names), Slot.only(table.relation))
        + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  /**
   * Only {@code COPY} gives one row at a time. A cursor fetches by count, however wide the rows
   * are. If {@code out} throws, the connection is fit only to be closed.
   */
  private static void copy(Connection connection, String query, Consumer<@Nullable Object[]> out)
      throws SQLException {
    // A second read must begin where the first did.
    Postgres.execute(connection, "SET LOCAL synchronize_seqscans = off");
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    Given given = new Given();
    Locks.rereading(
        connection,
        () -> {
          CopyOut lines = copies.copyOut("COPY (" + query + ") TO STDOUT");
          given.passOverIn(lines);
          for (byte[] line; (line = lines.readFromCopy()) != null; ) {
            given.add(line);
            out.accept(rowOf(line));
          }
          return true;
        });
  }

  private static @Nullable Object[] rowOf(byte[] line) {
    List<@Nullable Object> row = new ArrayList<>();
    int start = 0;
    for (int end = 0; end < line.length; end++) {
      if (line[end] == '\t' || line[end] == '\n') {
        row.add(field(line, start, end));
        start = end + 1;
      }
    }
    return row.toArray();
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
