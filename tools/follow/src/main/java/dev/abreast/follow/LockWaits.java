package dev.abreast.follow;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;

/** Tells the user what holds the follower up, once its sessions keep waiting for locks. */
final class LockWaits {
  private static final int LOOKS_BEFORE_NOTE = 3;
  private static final int LOOKS_BETWEEN_NOTES = 30;

  /** The follower pauses between its tries, so one look that finds no wait doesn't end a spell. */
  private static final int LOOKS_AFTER_SPELL = 15;

  private static final String CAUSES =
      """
      SELECT coalesce('other sessions of PostgreSQL lock ' || relation::regclass::text,
        'a transaction of PostgreSQL is still open')
      FROM pg_locks WHERE NOT granted AND pid = ANY (?::int[]) AND EXISTS (
        SELECT FROM pg_stat_get_activity(NULL) own
        WHERE own.pid = ANY (?::int[]) AND wait_event_type = 'Lock')\
      """;

  private final Consumer<String> notes;
  private long looksWithWait;
  private long looksSinceWait;

  LockWaits(Consumer<String> notes) {
    this.notes = notes;
  }

  /** One thread calls this at a steady pace, with the follower's sessions. */
  void look(Connection connection, Iterable<String> processIds) throws SQLException {
    String own = "{" + String.join(",", processIds) + "}";
    var causes = Postgres.texts(connection, CAUSES, own, own);
    if (!causes.isEmpty()) {
      looksSinceWait = 0;
      if (++looksWithWait % LOOKS_BETWEEN_NOTES == LOOKS_BEFORE_NOTE) {
        notes.accept("Waiting, since " + causes.getFirst());
      }
    } else if (++looksSinceWait == LOOKS_AFTER_SPELL) {
      looksWithWait = 0;
    }
  }
}
