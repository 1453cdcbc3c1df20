package dev.abreast.follow;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which transactions a reader of PostgreSQL sees. The stream gives only the low half of a
 * transaction's number, so that is all that this keeps.
 *
 * @param end the first transaction that had not ended
 * @param open those before it that had not ended
 */
record Snapshot(int end, Set<Integer> open) {
  /** Takes the text of a {@code pg_snapshot}. */
  static Snapshot parse(String text) {
    List<Integer> numbers =
        Arrays.stream(text.split("[:,]")).map(number -> (int) Long.parseLong(number)).toList();
    return new Snapshot(numbers.get(1), Set.copyOf(numbers.subList(2, numbers.size())));
  }

  static Snapshot of(Connection connection) throws SQLException {
    return parse(Postgres.texts(connection, "SELECT pg_current_snapshot()").getFirst());
  }

  /** Whether this shows every transaction that another does. */
  boolean covers(Snapshot other) {
    return open.stream().noneMatch(other::shows)
        && IntStream.range(0, other.end - end).noneMatch(later -> other.shows(end + later));
  }

  boolean shows(int transaction) {
    return transaction - end < 0 && !open.contains(transaction);
  }
}
