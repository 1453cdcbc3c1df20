package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A migration may take its locks in any order, and PostgreSQL never aborts it for the follower. */
class FollowLocksTest extends WithDatabase {
  private static final String[] TABLES = {"trips", "visits"};
  private static final String PUBLICATIONS = "SELECT string_agg(pubname, ',') FROM pg_publication";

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

  @Test
  void itGetsItsTurnAtAPartitionThatWasVacuumed() throws Exception {
    database.execute("INSERT INTO visits VALUES (1)");
    goOnWhileWorkersLock("all_visits", "VACUUM FULL all_visits");
  }

  @Test
  void itGetsItsTurnAtANewPartition() throws Exception {
    goOnWhileWorkersLock("few", "CREATE TABLE few PARTITION OF visits FOR VALUES FROM (0) TO (9)");
  }

  private void goOnWhileWorkersLock(String table, String migration) throws Exception {
    Program follower = follow().awaitOutput("Following");
    signal("STOP", follower);
    database.execute(migration);
    try (Workers _ = workersThatLock(table)) {
      database.execute("INSERT INTO trips VALUES (1)");
      signal("CONT", follower);
      awaitRows(follower, "MATCH (t:trips) RETURN t.id", "[[1]]");
    }
  }

  @Test
  void itGetsItsTurnToAskAboutAnEdge() throws Exception {
    database.execute(
        """
        CREATE TABLE stops (id int PRIMARY KEY); INSERT INTO stops VALUES (1), (2);
        CREATE TABLE vans (id int PRIMARY KEY); INSERT INTO vans VALUES (1);
        CREATE TABLE calls (van_id int REFERENCES vans, stop_id int REFERENCES stops,
                            PRIMARY KEY (van_id, stop_id))\
        """);
    Program follower = follow().awaitOutput("Following");
    var own = new EdgeId(new VertexId("vans", 1L), "CALLS", new VertexId("stops", 1L));
    client.commit(Commit.of(new Change.Link(own, Update.setting(Map.of())))).join();
    signal("STOP", follower);
    database.execute("DELETE FROM stops WHERE id = 1");
    try (Workers _ = workersThatLock("calls")) {
      signal("CONT", follower);
      awaitRows(follower, "MATCH (s:stops) RETURN s.id", "[[2]]");
    }
  }

  @Test
  void waitsInAnotherDatabaseDoNotKeepItFromASecondLock() throws Exception {
    database.execute("CREATE DATABASE other");
    try (Workers _ = new Workers("other", 5, "SELECT pg_advisory_xact_lock(1), pg_sleep(0.3)")) {
      Shell.await(() -> !database.value(waitersFor("1 s")).equals("0"));
      try (Workers _ = new Workers("postgres", 4, locking("ONLY trips", 0.015));
          Workers _ = new Workers("postgres", 4, locking("ONLY visits", 0.015))) {
        follow().awaitOutput("Following");
      }
    }
  }

  private void startWhileWorkersLock(String table) throws Exception {
    try (Workers _ = workersThatLock(table)) {
      follow().awaitOutput("Following");
    }
  }

  private Workers workersThatLock(String table) throws Exception {
    Workers workers = new Workers("postgres", 4, locking(table, 0.3));
    awaitWaiters(1);
    return workers;
  }

  private static String locking(String table, double seconds) {
    return "BEGIN; LOCK %s; SELECT pg_sleep(%s); COMMIT".formatted(table, seconds);
  }

  /** Sessions that each repeat a transaction. */
  private final class Workers implements AutoCloseable {
    private final AtomicBoolean isDone = new AtomicBoolean();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    Workers(String databaseName, int count, String sql) {
      for (int i = 0; i < count; i++) {
        var _ =
            threads.submit(() -> {
              try (Connection open = database.connect(databaseName);
                  Statement statement = open.createStatement()) {
                while (!isDone.get()) {
                  statement.execute(sql);
                }
              }
              return null;
            });
      }
    }

    @Override
    public void close() {
      isDone.set(true);
      threads.close();
    }
  }

  @Test
  void whileItLocksPartitionsThatItMayNotName() throws Exception {
    database.execute("ALTER TABLE trips ADD fee numeric"); // The default mapping reads it.
    String asOwner = urlOfOwnerOfNoPartition();
    migrateBehindThreePartitions(() -> shell.abreast("follow", asOwner, url));
  }

  @Test
  void whileItLooksAtAPartitionThatItMayNotName() throws Exception {
    Program follower =
        shell.abreast("follow", urlOfOwnerOfNoPartition(), url).awaitOutput("Following");
    signal("STOP", follower);
    database.execute("VACUUM FULL all_trips");
    migrateBehindThreePartitions(() -> {
      signal("CONT", follower);
      return follower;
    });
  }

  private String urlOfOwnerOfNoPartition() throws Exception {
    database.execute(
        """
        DROP TABLE all_trips; ALTER DATABASE postgres SET deadlock_timeout = '2s';
        CREATE TABLE one PARTITION OF trips FOR VALUES FROM (10) TO (20);
        CREATE TABLE two PARTITION OF trips FOR VALUES FROM (20) TO (30);
        CREATE TABLE all_trips PARTITION OF trips DEFAULT\
        """);
    return urlOfOwner();
  }

  /** Each wait for a partition is short, but together they last until the migration's look. */
  private void migrateBehindThreePartitions(Callable<Program> start) throws Exception {
    try (ExecutorService thread = Executors.newSingleThreadExecutor();
        Connection one = database.connect();
        Connection two = database.connect();
        Connection three = database.connect();
        Statement first = one.createStatement();
        Statement second = two.createStatement();
        Statement migration = three.createStatement()) {
      first.execute("BEGIN; LOCK one");
      second.execute("BEGIN; LOCK two");
      migration.execute("BEGIN; LOCK all_trips; SELECT pg_advisory_lock(7)");
      // The sessions watch within the server, from before the follower's wait, so none can miss it.
      // The advisory lock is only a flag. A wait for it would shorten the follower's own waits.
      String followerWaits =
          """
          EXISTS (SELECT FROM pg_locks WHERE relation = 'one'::regclass
            AND clock_timestamp() - waitstart > '10 ms')\
          """;
      String migrationHasBegun =
          "NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 7))";
      migration.setQueryTimeout(Math.toIntExact(Shell.TIMEOUT_SECONDS));
      first.setQueryTimeout(Math.toIntExact(Shell.TIMEOUT_SECONDS));
      Future<?> outcome =
          thread.submit(() ->
              migration.execute(
                  until(followerWaits)
                      + "SELECT pg_advisory_unlock(7); LOCK ONLY trips; INSERT INTO trips VALUES (1); COMMIT"));
      Program follower = start.call();
      first.execute(until(migrationHasBegun) + "SELECT pg_sleep(0.7); COMMIT");
      second.execute("SELECT pg_sleep(0.8); COMMIT");
      outcome.get();
      awaitRows(follower.awaitOutput("Following"), "MATCH (t:trips) RETURN t.id", "[[1]]");
    }
  }

  private static String until(String condition) {
    return "DO $$ BEGIN WHILE NOT (%s) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$;"
        .formatted(condition);
  }

  /** The killed follower's session waits on for its table, and keeps the draft locked. */
  @Test
  void theDraftOfAnInterruptedCopyRefusesNoUpdateAndGoes() throws Exception {
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("CREATE TABLE bills (id int PRIMARY KEY); INSERT INTO bills VALUES (1)");
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; LOCK ONLY visits IN SHARE MODE");
      Program interrupted = follow("--recopy");
      awaitWaiters(1);
      interrupted.process().destroyForcibly().waitFor();
      database.execute("ALTER TABLE bills DROP CONSTRAINT bills_pkey; UPDATE bills SET id = 2");
      database.execute("INSERT INTO trips VALUES (1)");
      awaitRows(follow(), "MATCH (t:trips) RETURN t.id", "[[1]]");
    }
    Shell.await(() -> database.value(PUBLICATIONS).equals("abreast"));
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
    assertThat(database.value(PUBLICATIONS)).isEqualTo("abreast");
  }

  private String urlOfOwner() throws Exception {
    database.execute(
        """
        CREATE ROLE owner LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO owner;
        ALTER TABLE trips OWNER TO owner; ALTER TABLE visits OWNER TO owner\
        """);
    return database.url.replace("app@", "owner@");
  }

  @Test
  void aPublicationThatCannotBeMadeLeavesTheOldOne() throws Exception {
    String asOwner = urlOfOwner();
    shell
        .abreast("follow", asOwner, url)
        .awaitOutput("Following")
        .process()
        .destroyForcibly()
        .waitFor();
    database.execute("CREATE TABLE wages (id int PRIMARY KEY); INSERT INTO trips VALUES (1)");
    expectStop(shell.abreast("follow", asOwner, url, "--recopy"), "must be owner");
    assertThat(database.value(PUBLICATIONS)).isEqualTo("abreast");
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
    Shell.await(() -> Integer.parseInt(database.value(waitersFor("0.25 s"))) >= count);
  }

  private static String waitersFor(String time) {
    return "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '%s'".formatted(time);
  }

  @Test
  void whileItPublishes() throws Exception {
    migrateAsItStarts("LOCK ONLY visits IN SHARE MODE");
  }

  @Test
  void itSaysWhichLockItWaitsFor() throws Exception {
    database.execute("CREATE TABLE busy (id int PRIMARY KEY)");
    Shell.Program follower;
    try (var open = database.connect();
        var statement = open.createStatement()) {
      statement.execute("BEGIN; LOCK busy");
      follower = follow().awaitOutput("other sessions of PostgreSQL lock public.busy");
    }
    follower.awaitOutput("Following");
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
