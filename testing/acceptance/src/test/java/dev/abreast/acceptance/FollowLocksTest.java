package dev.abreast.acceptance;

import dev.abreast.acceptance.Shell.Program;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A migration may take its locks in any order, and PostgreSQL never aborts it for the follower. */
class FollowLocksTest extends WithDatabase {
  private static final String[] TABLES = {"trips", "visits"};

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    for (String table : TABLES) {
      database.execute(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY) PARTITION BY RANGE (id);
          CREATE TABLE all_%1$s PARTITION OF %1$s DEFAULT\
          """
              .formatted(table));
    }
  }

  @Test
  void whileItAudits() throws Exception {
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    for (String table : TABLES) {
      database.execute("TRUNCATE trips, visits");
      migrateAsItStarts("LOCK ONLY " + table);
    }
  }

  @Test
  void whileItReadsAnIndex() throws Exception {
    database.execute("CREATE TABLE fees (id int PRIMARY KEY, fee numeric)");
    migrateAsItStarts("REINDEX TABLE fees");
  }

  @Test
  void whileItReadsTheCatalog() throws Exception {
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    migrateAsItStarts("LOCK all_visits");
  }

  @Test
  void whileItPublishes() throws Exception {
    migrateAsItStarts("LOCK ONLY visits IN SHARE MODE");
  }

  /**
   * The migration waits for its other locks once the follower's session has looked for a deadlock
   * and found none, so it would be the one to be aborted.
   */
  private void migrateAsItStarts(String first) throws Exception {
    Program follower;
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN;" + first);
      follower = follow();
      String waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
      Shell.await(() -> !database.value(waiting).equals("0"));
      statement.execute(
          """
          SELECT pg_sleep(1.5); SET LOCAL deadlock_timeout = '10s';
          DO $$ DECLARE each regclass; BEGIN
            FOR each IN SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p')
            LOOP EXECUTE 'LOCK ' || each; END LOOP;
          END $$;
          INSERT INTO trips VALUES (1); COMMIT\
          """);
    }
    awaitRows(follower.awaitOutput("Following"), "MATCH (t:trips) RETURN t.id", "[[1]]");
    follower.process().destroyForcibly().waitFor();
  }
}
