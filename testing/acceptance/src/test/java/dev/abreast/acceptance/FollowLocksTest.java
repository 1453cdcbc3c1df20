package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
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
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; LOCK all_visits");
      Program follower = follow().awaitOutput("Following");
      statement.execute("LOCK trips, visits; INSERT INTO trips VALUES (1); COMMIT");
      awaitRows(follower, "MATCH (t:trips) RETURN t.id", "[[1]]");
    }
  }

  @Test
  void whileItLocksAPartition() throws Exception {
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("TRUNCATE trips, visits");
    migrateAsItStarts("LOCK all_visits");
  }

  @Test
  void aMigrationThatHasQueuedBehindThePublication() throws Exception {
    migrateBehindIt("LOCK ONLY trips IN SHARE MODE");
  }

  @Test
  void aMigrationThatHasQueuedBehindAnAudit() throws Exception {
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("TRUNCATE trips, visits");
    migrateBehindIt("LOCK ONLY trips");
  }

  @Test
  void itGetsItsTurnAtAPartitionThatIsNeverFree() throws Exception {
    database.execute("ALTER TABLE visits ADD fee numeric"); // The default mapping reads it.
    startWhileWorkersLock("all_visits");
  }

  @Test
  void itGetsItsTurnAtATableThatIsNeverFree() throws Exception {
    startWhileWorkersLock("ONLY visits");
  }

  private void startWhileWorkersLock(String table) throws Exception {
    AtomicBoolean isDone = new AtomicBoolean();
    try (ExecutorService workers = Executors.newCachedThreadPool()) {
      try {
        for (int i = 0; i < 4; i++) {
          var _ =
              workers.submit(() -> {
                try (Connection open = database.connect();
                    Statement statement = open.createStatement()) {
                  while (!isDone.get()) {
                    statement.execute(
                        "BEGIN; LOCK %s; SELECT pg_sleep(0.3); COMMIT".formatted(table));
                  }
                }
                return null;
              });
        }
        awaitWaiters(1);
        follow().awaitOutput("Following");
      } finally {
        isDone.set(true);
      }
    }
  }

  /** Each holder stands for an automatic vacuum, which is back as soon as the follower lets go. */
  @Test
  void itPublishesTablesThatAreNeverFreeTogether() throws Exception {
    String lock = "BEGIN; LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE";
    try (Connection one = database.connect();
        Connection two = database.connect();
        Statement trips = one.createStatement();
        Statement visits = two.createStatement()) {
      trips.execute(lock.formatted("trips"));
      visits.execute(lock.formatted("visits"));
      Program follower = follow();
      awaitWaiters(1);
      trips.execute("COMMIT;" + lock.formatted("trips"));
      visits.execute("COMMIT");
      follower.awaitOutput("Following");
    }
    assertThat(database.value("SELECT string_agg(pubname, ',') FROM pg_publication"))
        .isEqualTo("abreast");
  }

  @Test
  void aPublicationThatCannotBeMadeLeavesTheOldOne() throws Exception {
    database.execute(
        """
        CREATE ROLE owner LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO owner;
        ALTER TABLE trips OWNER TO owner; ALTER TABLE visits OWNER TO owner\
        """);
    String asOwner = database.url.replace("app@", "owner@");
    shell
        .abreast("follow", asOwner, url)
        .awaitOutput("Following")
        .process()
        .destroyForcibly()
        .waitFor();
    database.execute("CREATE TABLE wages (id int PRIMARY KEY); INSERT INTO trips VALUES (1)");
    expectStop(shell.abreast("follow", asOwner, url, "--recopy"), "must be owner");
    assertThat(database.value("SELECT string_agg(pubname, ',') FROM pg_publication"))
        .isEqualTo("abreast");
    awaitRows(shell.abreast("follow", asOwner, url), "MATCH (t:trips) RETURN t.id", "[[1]]");
  }

  /**
   * The follower gets its turn at one table just before a migration, which is behind it and holds
   * the other, looks for a deadlock.
   */
  private void migrateBehindIt(String first) throws Exception {
    database.execute("ALTER ROLE app SET deadlock_timeout = '2s'");
    try (ExecutorService thread = Executors.newSingleThreadExecutor();
        Connection one = database.connect();
        Connection two = database.connect();
        Statement ahead = one.createStatement();
        Statement migration = two.createStatement()) {
      ahead.execute("BEGIN;" + first);
      Program follower = follow();
      // It waits for so long only while it holds no lock.
      String waiting = "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1.2 s'";
      Shell.await(() -> database.value(waiting).equals("1"));
      Future<?> outcome =
          thread.submit(
              () -> migration.execute("BEGIN; LOCK ONLY visits; LOCK ONLY trips; COMMIT"));
      awaitWaiters(2);
      ahead.execute(
          "SELECT pg_sleep_until(max(waitstart) + interval '1.93 s') FROM pg_locks; COMMIT");
      outcome.get();
      follower.awaitOutput("Following");
    }
  }

  private void awaitWaiters(int count) throws Exception {
    String sql = "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '0.25 s'";
    Shell.await(() -> Integer.parseInt(database.value(sql)) >= count);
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
