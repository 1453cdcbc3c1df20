package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The follower gets past connections that are slow, cancelled or silently dead. */
class FollowLinkTest extends WithDatabase {
  private static final String NOTES = "MATCH (n:notes) RETURN n.body";
  private static final String READ_NOTES = "FROM ONLY public.notes";
  private static final String COPY_NOTES = READ_NOTES + ") TO STDOUT";
  private static final String LARGE_VALUE =
      "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n";
  private static final Pattern LOGGED_READ =
      Pattern.compile(
          "(?m)^(?<time>\\S+ \\S+) \\S+ \\[(?<session>\\d+)] (?<kind>LOG|STATEMENT):  (statement: )?COPY ");

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'old')");
  }

  @Test
  void aStreamThatDiesInSilenceIsReplaced() throws Exception {
    try (DatabaseLink link = link("nothing stalls")) {
      Program follower = shell.abreast("follow", link.url, url).awaitOutput("Following");
      link.forgetStreams();
      expectFollowing(follower);
    }
  }

  @Test
  void aSessionThatHasFallenSilentLosesTheLock() throws Exception {
    database.execute("ALTER ROLE app SET wal_sender_timeout = '10s'");
    Program silent = follow().awaitOutput("Following");
    signal("STOP", silent);
    try {
      expectFollowing(follow());
    } finally {
      silent.process().destroyForcibly();
    }
  }

  @Test
  void aPauseWithinAMessageIsNotItsEnd() throws Exception {
    try (DatabaseLink link = link("dolor")) {
      Program follower =
          shell.abreast("follow", link.url + "?socketTimeout=30", url).awaitOutput("Following");
      database.execute("UPDATE notes SET body = 'lorem ipsum dolor sit amet'");
      link.awaitStall();
      Thread.sleep(2500);
      link.resume();
      awaitRows(follower, NOTES, "[[lorem ipsum dolor sit amet]]");
      assertThat(follower.err()).doesNotContain("Waiting");
    }
  }

  /** A vacuum may take such a lock, which a reader can neither take in advance nor safely await. */
  @Test
  void aCopyGoesOnAfterALockOnLargeValues() throws Exception {
    database.execute(
        """
        INSERT INTO notes SELECT generate_series(2, 3000);
        INSERT INTO notes SELECT 0, string_agg(md5(i::text), '') FROM generate_series(1, 300) i;
        INSERT INTO notes SELECT generate_series(3001, 3999)\
        """);
    try (DatabaseLink link = link(READ_NOTES);
        Connection locking = database.connect();
        Statement statement = locking.createStatement()) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      statement.execute(lockOfLargeValues("notes"));
      link.resume();
      Shell.await(() -> database.log().contains("COPY (SELECT"));
      statement.execute("ROLLBACK");
      follower.awaitOutput("Following");
      assertThat(follower.err()).contains("Copied 4,000 rows").doesNotContain("lock timeout");
      assertThat(rows("MATCH (n:notes) RETURN count(n), count(n.body)")).hasToString("[[4000, 2]]");
    }
  }

  @Test
  void aCopyDoesNotReadAgainTheRowsBeforeALock() throws Exception {
    database.execute(
        """
        CREATE TABLE trips (id int PRIMARY KEY, route text) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF trips FOR VALUES FROM (1) TO (1000);
        CREATE TABLE middle PARTITION OF trips FOR VALUES FROM (1000) TO (2000);
        CREATE TABLE late PARTITION OF trips DEFAULT;
        INSERT INTO trips SELECT i, CASE WHEN i %% 1000 = 500 THEN (%s) END FROM generate_series(1, 3000) i\
        """
            .formatted(LARGE_VALUE));
    try (DatabaseLink link = link("FROM public.trips) TO STDOUT");
        Connection ahead = database.connect();
        Connection behind = database.connect();
        Statement lockingAhead = ahead.createStatement();
        Statement lockingBehind = behind.createStatement()) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      lockingAhead.execute(lockOfLargeValues("middle"));
      link.resume();
      Shell.await(() -> database.log().contains("COPY (SELECT"));
      lockingBehind.execute(lockOfLargeValues("early"));
      lockingAhead.execute("ROLLBACK");
      awaitRows(follower, "MATCH (t:trips) RETURN count(t), count(t.route)", "[[3000, 3]]");
      assertThat(follower.err()).doesNotContain("lock timeout", "another order");
    }
  }

  @Test
  void aCopyOutlastsALockWhileAnUnrelatedSessionWaitsForIt() throws Exception {
    database.execute("UPDATE notes SET body = (%s)".formatted(LARGE_VALUE));
    database.execute("CREATE UNLOGGED TABLE scratch (n int)");
    database.execute("ALTER ROLE app SET log_statement = 'all'");
    try (DatabaseLink link = link(COPY_NOTES);
        Connection locking = database.connect();
        Statement statement = locking.createStatement()) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      Future<?> index = startWaiting("CREATE INDEX CONCURRENTLY ON scratch (n)");
      statement.execute(lockOfLargeValues("notes"));
      link.resume();
      Shell.await(() -> failedReads().size() > 1 || follower.err().contains("lock timeout"));
      statement.execute("ROLLBACK");
      index.get();
      assertThat(follower.awaitOutput("Following").err()).doesNotContain("lock timeout");
    }
  }

  @Test
  void aCopyOutlastsALockOnTheCatalog() throws Exception {
    try (DatabaseLink link = link("WHERE relfilenode <> pg_relation_filenode(oid)");
        Connection locking = database.connect();
        Statement statement = locking.createStatement()) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      statement.execute("BEGIN; LOCK pg_enum");
      link.resume();
      Shell.await(() -> database.log().contains("lock timeout"));
      statement.execute("ROLLBACK");
      assertThat(follower.awaitOutput("Following").err()).doesNotContain("lock timeout");
    }
  }

  /** PostgreSQL would abort the migration if it looked for a deadlock while the copy waited. */
  @Test
  void aCopyDoesNotWaitForLargeValuesAndGivesWayToAMigrationThatHasThem() throws Exception {
    database.execute("UPDATE notes SET body = (%s)".formatted(LARGE_VALUE));
    database.execute("ALTER ROLE app SET log_statement = 'all'");
    try (DatabaseLink link = link(COPY_NOTES);
        Connection migrating = database.connect();
        Statement migration = migrating.createStatement()) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      migration.execute("SET deadlock_timeout = '1h'");
      migration.execute(lockOfLargeValues("notes"));
      link.resume();
      // On a busy machine any read may take long, but one that waits always does.
      Shell.await(() -> failedReads().stream().anyMatch(read -> read.toMillis() < 50));
      migration.execute("LOCK notes; COMMIT");
      assertThat(failedReads()).as("it gave way before its last try").hasSizeLessThan(200);
      expectFollowing(follower);
    }
  }

  /** An audit waits for the table, and a look at the catalog for the partition or for itself. */
  @ParameterizedTest
  @ValueSource(strings = {"ONLY trips", "rest", "pg_enum"})
  void aCancelAndALockAreWaitedOut(String locked) throws Exception {
    database.execute(
        """
        CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF trips DEFAULT\
        """);
    Program follower = follow().awaitOutput("Following");
    try (Connection locking = database.connect();
        Statement statement = locking.createStatement()) {
      statement.execute("ALTER ROLE app SET lock_timeout = '10ms'");
      signal("STOP", follower);
      database.execute("VACUUM FULL rest"); // So that it must read the table.
      statement.execute("BEGIN; LOCK " + locked);
      signal("CONT", follower);
      database.execute("SELECT pg_cancel_backend(active_pid) FROM pg_replication_slots");
      // It must still be waiting, or be waiting again, a second after it first did.
      String waiting = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";
      for (int waits = 0; waits < 2; waits++) {
        Thread.sleep(1000);
        Shell.await(() -> database.value(waiting).equals("t") || !follower.process().isAlive());
      }
      if (!locked.equals("pg_enum")) {
        // Here it holds no other lock, so it keeps its place in the queue.
        String unbroken = waiting + " AND waitstart < now() - interval '1 second'";
        Shell.await(() -> database.value(unbroken).equals("t") || !follower.process().isAlive());
      }
    }
    expectFollowing(follower);
    assertThat(follower.err()).doesNotContain("lock timeout");
  }

  @Test
  void aSlowCopyKeepsItsLock() throws Exception {
    database.execute("ALTER ROLE app SET idle_session_timeout = '2s'");
    try (DatabaseLink link = link(READ_NOTES)) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      Thread.sleep(3000);
      assertThat(database.value("SELECT pg_try_advisory_lock(hashtext('abreast'))")).isEqualTo("f");
      link.resume();
      expectFollowing(follower);
    }
  }

  @Test
  void aSlowCopyKeepsItsStage() throws Exception {
    database.execute(
        """
        CREATE TABLE large (id int PRIMARY KEY, pad text);
        INSERT INTO large SELECT generate_series(1, 2000), repeat('x', 1000)\
        """);
    try (DatabaseLink link = link(READ_NOTES)) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      // The claim and the one full part take a revision each.
      Shell.await(() -> revision() > 2);
      link.resume();
      awaitRows(follower, "MATCH (l:large) RETURN count(l)", "[[2000]]");
    }
  }

  @Test
  void aMigrationDuringTheCopyIsNeverHalfInIt() throws Exception {
    database.execute(
        """
        CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE early (id int PRIMARY KEY, mood mood); INSERT INTO early VALUES (1, 'calm');
        CREATE TABLE period (id int PRIMARY KEY, mood mood); INSERT INTO period VALUES (1, 'calm')\
        """);
    try (DatabaseLink link = link(READ_NOTES)) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      database.execute("ALTER TYPE mood RENAME VALUE 'calm' TO 'mild'");
      link.resume();
      awaitRows(follower, "MATCH (e:early), (p:period) RETURN e.mood, p.mood", "[[mild, mild]]");
    }
  }

  private DatabaseLink link(String stallAt) throws Exception {
    return new DatabaseLink(database, port + 18, stallAt);
  }

  /** Begins a transaction that holds it. */
  private String lockOfLargeValues(String table) throws Exception {
    return "BEGIN; REINDEX TABLE "
        + database.value(
            "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = '%s'".formatted(table));
  }

  /** Returns once the statement waits for a lock. */
  private Future<?> startWaiting(String sql) throws Exception {
    var work =
        new FutureTask<>(() -> {
          database.execute(sql);
          return true;
        });
    Thread.startVirtualThread(work);
    Shell.await(() -> database.value("SELECT bool_and(granted) FROM pg_locks").equals("f"));
    return work;
  }

  /** How long each read of a table took that failed, by the log of all statements. */
  private List<Duration> failedReads() throws Exception {
    Map<String, LocalDateTime> starts = new HashMap<>();
    List<Duration> reads = new ArrayList<>();
    for (Matcher line = LOGGED_READ.matcher(database.log()); line.find(); ) {
      var time = LocalDateTime.parse(line.group("time").replace(' ', 'T'));
      if (line.group("kind").equals("LOG")) {
        starts.put(line.group("session"), time);
      } else {
        reads.add(Duration.between(starts.get(line.group("session")), time));
      }
    }
    return reads;
  }

  private void expectFollowing(Program follower) throws Exception {
    database.execute("UPDATE notes SET body = 'new'");
    awaitRows(follower, NOTES, "[[new]]");
  }
}
