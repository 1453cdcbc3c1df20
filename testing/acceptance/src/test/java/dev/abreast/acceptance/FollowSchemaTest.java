package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No transaction reaches the graph after a change of schema that has altered rows. */
class FollowSchemaTest extends WithDatabase {
  private static final String SCHEMA =
      """
      DROP SCHEMA public CASCADE; CREATE SCHEMA public;
      CREATE TYPE mood AS ENUM ('calm', 'cross');
      CREATE TYPE size AS (width int, height int);
      CREATE TABLE steps (id int PRIMARY KEY, step int);
      CREATE TABLE depots (id int PRIMARY KEY);
      CREATE TABLE trucks (id int PRIMARY KEY, km int, plate varchar(9), moods mood[], size size,
        depot_id int REFERENCES depots);
      CREATE TABLE trips (id int PRIMARY KEY, km int) PARTITION BY RANGE (id);
      CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10);
      INSERT INTO steps VALUES (1, 0);
      INSERT INTO trucks VALUES (1, 5, 'B-1', '{calm}', (2, 3));
      INSERT INTO trips VALUES (1, 100)\
      """;
  private static final String STEP = "UPDATE steps SET step = step + 1";
  private static final String STEPS = "MATCH (s:steps) RETURN s.step";
  private static final String LATE = "CREATE TABLE late (LIKE trips)";
  private static final String MAKE_LATE =
      "CREATE TABLE late PARTITION OF trips FOR VALUES FROM (10) TO (20)";
  private static final String ATTACH_LATE =
      "ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (10) TO (20)";
  private static final String FILL_LATE = "INSERT INTO late VALUES (11, 1)";

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
  }

  @Test
  void aChangeStopsTheFollowerBeforeItsOwnTransactionApplies() throws Exception {
    expectStopAt("DROP TABLE trucks", "the table public.trucks has been dropped");
    expectStopAt("ALTER TABLE trips ALTER km TYPE int USING km * 2", "public.trips.km has been");
    expectStopAt("ALTER TYPE mood RENAME VALUE 'calm' TO 'mild'", "'calm' of public.trucks.moods");
    expectStopAt("ALTER TYPE size DROP ATTRIBUTE width", "composite type of public.trucks.size");
    expectStopAt(String.join(";", LATE, FILL_LATE, ATTACH_LATE), "new partition public.late");
    expectStopAt("ALTER TABLE early SET UNLOGGED", "a partition of public.trips");
    expectStopAt("ALTER PUBLICATION abreast SET (publish = 'update')", "the publication has been");
  }

  @Test
  void soDoesOneThatOnlyTurnsTheSignOfZero() throws Exception {
    database.execute(
        "CREATE SCHEMA lab; CREATE TABLE lab.gauges (id int PRIMARY KEY, level float8); INSERT INTO lab.gauges VALUES (1, 0)");
    expectStopAt(
        "ALTER TABLE lab.gauges ALTER level TYPE float8 USING -level", "gauges.level has been");
  }

  @Test
  void soDoesAChangeOfKeyOrOfSchemaName() throws Exception {
    expectStopAt(
        "ALTER TABLE steps REPLICA IDENTITY FULL, DROP CONSTRAINT steps_pkey; ALTER TABLE steps ADD PRIMARY KEY (id)",
        "the key of public.steps");
    expectStopAt(
        "ALTER TABLE trucks ALTER km SET NOT NULL; CREATE UNIQUE INDEX by_km ON trucks (km); ALTER TABLE trucks REPLICA IDENTITY USING INDEX by_km",
        "the key of public.trucks");
    database.execute("CREATE SCHEMA shop; CREATE TABLE shop.prices (id int PRIMARY KEY)");
    expectStopAt("ALTER SCHEMA shop RENAME TO old", "the table shop.prices");
  }

  @Test
  void aStopOutlastsItsCause() throws Exception {
    expectStopAt(
        MAKE_LATE.replace("TABLE", "UNLOGGED TABLE") + ";" + FILL_LATE,
        "new partition public.late");
    database.execute("ALTER TABLE late SET LOGGED");
    expectStop(follow(), "an earlier run stopped, since the new partition public.late");
  }

  @Test
  void aDatabaseWithoutTheSlotIsNotTheOneThatAStopIsKeptFor() throws Exception {
    followAnew().process().destroyForcibly().waitFor();
    Shell.await(() -> database.value("SELECT active FROM pg_replication_slots").equals("f"));
    database.execute("SELECT pg_drop_replication_slot('abreast'); DROP TABLE trucks");
    expectStop(follow(), "the table public.trucks");
    assertThat(job().orElseThrow().state()).doesNotContainKey("stop");
  }

  @Test
  void aChangeThatWasUndoneWhileTheFollowerWasAwayStopsIt() throws Exception {
    expectStopAfter("public.late is a partition", MAKE_LATE, FILL_LATE, "DROP TABLE late");
    expectStopAfter(
        "a partition of public.trips",
        "ALTER TABLE trips DETACH PARTITION early; DELETE FROM early",
        "ALTER TABLE trips ATTACH PARTITION early FOR VALUES FROM (0) TO (10)");
    expectStopAfter(
        "'sad' of public.trucks.moods",
        "ALTER TYPE mood ADD VALUE 'sad'",
        "UPDATE trucks SET moods = '{calm,sad}'",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    database.execute("ALTER TYPE mood ADD VALUE 'sad'");
    expectStop(follow(), "an earlier run stopped");
  }

  @Test
  void anEnumsNameThatHasPassedToAnotherValueStopsItAndNewValuesDoNot() throws Exception {
    String add = "ALTER TYPE mood ADD VALUE 'sad'";
    String use = "UPDATE trucks SET moods = '{sad}'";
    expectStopAfter(
        "public.trucks.moods has been renamed to 'blue'",
        add,
        use,
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
        add);

    followAnew().process().destroyForcibly().waitFor();
    for (String change :
        List.of(add, use, add.replace("sad", "blue"), add.replace("sad", "glad"), STEP)) {
      database.execute(change);
    }
    awaitRows(follow(), STEPS, "[[1]]");
  }

  @Test
  void theOrderInWhichTransactionsBeganSaysNothingAboutAnEnum() throws Exception {
    String add = "ALTER TYPE mood ADD VALUE 'sad';";
    String use = "UPDATE trucks SET moods = '{sad}';";
    followAnew().process().destroyForcibly().waitFor();
    around(STEP, use, add + add.replace("sad", "glad"));
    awaitRows(follow(), "MATCH (t:trucks) RETURN t.moods", "[[[sad]]]");
  }

  @Test
  void anEnumsNameThatAnEarlierTransactionPassesOnStopsIt() throws Exception {
    String add = "ALTER TYPE mood ADD VALUE 'sad';";
    followAnew().process().destroyForcibly().waitFor();
    around(
        STEP,
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue';" + add,
        add,
        "UPDATE trucks SET moods = '{sad}'");
    expectStop(follow(), "public.trucks.moods has been renamed to 'blue'");
  }

  @Test
  void anOpenTransactionDoesNotBringAnEnumsOldName() throws Exception {
    String add = "ALTER TYPE mood ADD VALUE 'sad';";
    followAnew().process().destroyForcibly().waitFor();
    database.execute(add);
    Program follower;
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; UPDATE trucks SET moods = '{sad}'");
      database.execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue';" + STEP);
      follower = follow();
      awaitRows(follower, STEPS, "[[1]]");
      database.execute(add);
      statement.execute("COMMIT");
    }
    expectStop(follower, "public.trucks.moods has been renamed to 'blue'");
    assertThat(rows("MATCH (t:trucks) RETURN t.moods")).hasToString("[[[calm]]]");

    follower = follow("--recopy").awaitOutput("Following");
    database.execute(add.replace("sad", "glad") + STEP);
    awaitRows(follower, STEPS, "[[2]]");
  }

  @Test
  void anEnumsOldNameDoesNotHideInAComposite() throws Exception {
    database.execute(
        "CREATE TYPE mood AS ENUM (); CREATE TYPE crew AS (driver mood); CREATE TABLE vans (id int PRIMARY KEY, crew crew)");
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("ALTER TYPE mood ADD VALUE 'sad'");
    database.execute("INSERT INTO vans VALUES (1, '(sad)')");
    database.execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    expectStop(follow(), "public.vans.crew has been renamed to 'blue'");
  }

  @Test
  void anEnumsOldNameDoesNotHideInAMultirange() throws Exception {
    database.execute(
        """
        CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE moods AS RANGE (subtype = mood);
        CREATE TABLE vans (id int PRIMARY KEY, crew moods_multirange)\
        """);
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("ALTER TYPE mood ADD VALUE 'sad'");
    database.execute("INSERT INTO vans VALUES (1, '{[calm,sad]}')");
    database.execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    expectStop(follow(), "public.vans.crew has been renamed to 'blue'");
  }

  /** An audit would keep the backlog's keys in memory, and here it would wait for the lock. */
  @Test
  void ordinaryMigrationsNeedNoAudit() throws Exception {
    database.execute(SCHEMA);
    database.execute(
        "CREATE TABLE vans (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, mood mood)");
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("ALTER TYPE mood ADD VALUE 'sad'; ALTER TYPE mood ADD VALUE 'glad'");
    database.execute("ALTER TABLE vans DROP twice, ALTER mood SET NOT NULL");
    database.execute("INSERT INTO vans VALUES (1, 'sad');" + STEP);
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; LOCK vans");
      awaitRows(follow(), STEPS, "[[1]]");
    }
  }

  @Test
  void aGeneratedOrDroppedColumnHidesNoLentName() throws Exception {
    for (String first : List.of("", "ALTER TABLE fees DROP twice;")) {
      followFeesAndStop();
      database.execute(
          first + "ALTER TABLE fees RENAME price TO old; ALTER TABLE fees ADD price int");
      database.execute("UPDATE fees SET price = old * 100");
      database.execute("ALTER TABLE fees DROP price; ALTER TABLE fees RENAME old TO price");
      expectStop(follow(), "public.fees.price has");
    }
  }

  @Test
  void aLargeValueThatWasNotSentHidesNoLentName() throws Exception {
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, raw text, body text);
        INSERT INTO docs SELECT 1, string_agg(md5(i::text), ''), 'old' FROM generate_series(1, 200) i\
        """);
    Files.writeString(
        shell.folder.resolve("docs.json"),
        "{\"tables\":{\"public.docs\":{\"label\":\"docs\",\"properties\":{\"body\":\"body\"}}}}");
    follow("--mapping", "docs.json").awaitOutput("Following").process().destroyForcibly().waitFor();
    String swap =
        "ALTER TABLE docs RENAME body TO t; ALTER TABLE docs RENAME raw TO body; ALTER TABLE docs RENAME t TO raw";
    for (String change : List.of(swap, "UPDATE docs SET raw = 'new'", swap)) {
      database.execute(change);
    }
    expectStop(follow(), "public.docs has other values");
  }

  @Test
  void aColumnThatIsNoLongerGeneratedIsHarmless() throws Exception {
    followFeesAndStop();
    database.execute("UPDATE fees SET price = 11");
    database.execute("ALTER TABLE fees ALTER twice DROP EXPRESSION, ALTER price SET NOT NULL");
    database.execute("INSERT INTO fees VALUES (2, 0, 12)");
    awaitRows(follow(), "MATCH (f:fees) RETURN f.price ORDER BY f.id", "[[11], [12]]");
  }

  @Test
  void aColumnsNameThatWasLentToAnotherStopsItAndADroppedNeighbourDoesNot() throws Exception {
    expectStopAfter(
        "the column public.trips.km has been",
        "ALTER TABLE trips ADD metres int; ALTER TABLE trips RENAME km TO old; ALTER TABLE trips RENAME metres TO km",
        "UPDATE trips SET km = old * 1000",
        "ALTER TABLE trips RENAME km TO metres; ALTER TABLE trips RENAME old TO km");

    database.execute(
        "CREATE TABLE fees (twice int GENERATED ALWAYS AS (2 * id) STORED, id int PRIMARY KEY)");
    follow("--recopy").awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("INSERT INTO fees (id) VALUES (1)");
    database.execute("ALTER TABLE fees DROP twice, ALTER id SET DEFAULT 2");
    database.execute("INSERT INTO fees DEFAULT VALUES");
    awaitRows(follow(), "MATCH (f:fees) RETURN count(f)", "[[2]]");
  }

  @Test
  void migrationsThatChangeNoValueAreFollowed() throws Exception {
    String anew =
        "ALTER TABLE trucks DROP CONSTRAINT trucks_depot_id_fkey; %s; ALTER TABLE trucks ADD FOREIGN KEY (depot_id) REFERENCES %s";
    Program follower = followAnew();
    database.execute("INSERT INTO depots VALUES (1); UPDATE trucks SET depot_id = 1");
    int steps = 0;
    for (String change :
        List.of(
            "ALTER TABLE trucks ALTER plate TYPE text",
            anew.formatted("SELECT 1", "depots ON DELETE CASCADE"),
            "ALTER TABLE trips ALTER km TYPE bigint",
            "ALTER TABLE depots ALTER id TYPE bigint; ALTER TABLE trucks ALTER depot_id TYPE bigint",
            "ALTER TABLE trucks ALTER km TYPE int USING km + 0")) {
      database.execute(change + "; UPDATE trucks SET km = km + 1;" + STEP);
      awaitRows(follower, STEPS, "[[" + ++steps + "]]");
    }
    follower.process().destroyForcibly().waitFor();
    database.execute("UPDATE trucks SET km = km + 1");
    database.execute("ALTER TABLE trucks ALTER km TYPE bigint, ALTER plate TYPE varchar");
    database.execute("UPDATE trucks SET km = km + 5000000000");
    follower = follow();
    awaitRows(
        follower, "MATCH (t:trucks)-->(d) RETURN t.km, t.plate, d.id", "[[5000000011, B-1, 1]]");

    String refill = "TRUNCATE depots; INSERT INTO depots VALUES (1), (2)";
    database.execute(anew.formatted(refill, "depots"));
    awaitRows(follower, "MATCH (d:depots) RETURN COUNT { (d)<--() } ORDER BY d.id", "[[1], [0]]");
    follower.process().destroyForcibly().waitFor();
    expectStopAt(anew.formatted("SELECT 1", "steps"), "key on public.trucks.depot_id");
    expectStopAt("ALTER TABLE trips ALTER km TYPE bigint USING km + 1", "public.trips.km has been");
    expectStopAt(
        "ALTER TABLE trucks ALTER id TYPE bigint USING id + 1", "public.trucks.id has been");
    expectStopAt("ALTER TABLE trucks ALTER km TYPE float8", "public.trucks.km has been");
  }

  @Test
  void harmlessChangesAreFollowedAndRememberedOverARestart() throws Exception {
    Program follower = followAnew();
    int steps = 0;
    for (String change :
        List.of(
            "ALTER TABLE trucks ALTER km SET NOT NULL, ALTER plate TYPE varchar(20)",
            "VACUUM FULL",
            "CREATE INDEX ON trucks (km); ALTER TABLE trucks ADD luck float8 DEFAULT random()",
            "ALTER TYPE mood ADD VALUE 'very glad' BEFORE 'cross'",
            "UPDATE trucks SET moods = '{{very glad},{NULL}}'",
            MAKE_LATE + ";" + FILL_LATE,
            "CREATE TABLE last (LIKE trips); ALTER TABLE trips ATTACH PARTITION last DEFAULT",
            "INSERT INTO trips VALUES (21, 2); ALTER TABLE late RENAME TO later")) {
      database.execute(change);
      database.execute(STEP);
      awaitRows(follower, STEPS, "[[" + ++steps + "]]");
    }
    follower.process().destroyForcibly().waitFor();
    database.execute("INSERT INTO trips VALUES (12, 3)");
    follower = follow();
    awaitRows(follower, "MATCH (t:trips) RETURN t.id ORDER BY t.id", "[[1], [11], [12], [21]]");

    database.execute("DROP TABLE later;" + STEP);
    expectStop(follower, "a partition of public.trips has been dropped");
    assertThat(rows(STEPS).toString()).isEqualTo("[[" + steps + "]]");
  }

  /** A commit that waits for a standby is in the stream, but not yet in the catalog. */
  @Test
  void aTransactionThatPostgresDoesNotShowYetIsHeldBack() throws Exception {
    Program follower = followAnew();
    database.execute("ALTER SYSTEM SET synchronous_standby_names = '*'");
    database.crash();
    database.start();
    var waiting = commitInBackground("DROP TABLE trucks;" + STEP);
    expectStop(follower, "synchronous_standby_names");
    assertThat(waiting).isNotDone();
    assertThat(rows(STEPS).toString()).isEqualTo("[[0]]");
  }

  /**
   * A new slot waits for two generations of open transactions, and then shows what has committed.
   */
  @Test
  void norDoesTheFirstCopyShowIt() throws Exception {
    database.execute(SCHEMA);
    database.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    database.execute("ALTER SYSTEM SET synchronous_commit = local");
    database.crash();
    database.start();
    Program follower;
    try (Connection first = database.connect();
        Connection second = database.connect()) {
      String awaited = begin(first);
      follower = follow();
      awaitSession(awaited);
      awaited = begin(second);
      first.commit();
      awaitSession(awaited);
      var _ = commitInBackground("SET synchronous_commit = on;" + STEP);
      awaitSession("pg_stat_activity WHERE wait_event = 'SyncRep'");
      second.commit();
    }
    awaitSession("pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL");
    Thread.sleep(5000);
    assertThat(rows(STEPS)).isEmpty();
    database.execute(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    awaitRows(follower, STEPS, "[[1]]");
  }

  /** Returns where a session shows that waits for this transaction. */
  private static String begin(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT txid_current()")) {
      row.next();
      return "pg_locks WHERE NOT granted AND transactionid::text = '" + row.getString(1) + "'";
    }
  }

  private void awaitSession(String source) throws Exception {
    Shell.await(() -> !database.value("SELECT count(*) FROM " + source).equals("0"));
  }

  private CompletableFuture<Void> commitInBackground(String sql) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            database.execute(sql);
          } catch (SQLException _) {
            // The server is stopped at the end of the test.
          }
        },
        Thread::startVirtualThread);
  }

  private Program followAnew() throws Exception {
    database.execute(SCHEMA);
    Program follower = follow("--recopy").awaitOutput("Following");
    awaitRows(follower, STEPS, "[[0]]");
    return follower;
  }

  private void followFeesAndStop() throws Exception {
    database.execute(
        """
        DROP TABLE IF EXISTS fees;
        CREATE TABLE fees (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, price int);
        INSERT INTO fees (id, price) VALUES (1, 10)\
        """);
    follow("--recopy").awaitOutput("Following").process().destroyForcibly().waitFor();
  }

  /** Runs other transactions between the first and the last statement of one. */
  private void around(String first, String last, String... others) throws SQLException {
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN;" + first);
      for (String other : others) {
        database.execute(other);
      }
      statement.execute(last + "COMMIT");
    }
  }

  private void expectStopAt(String change, String cause) throws Exception {
    Program follower = followAnew();
    // From here on, PostgreSQL has no reason to describe this table again.
    database.execute(STEP);
    awaitRows(follower, STEPS, "[[1]]");
    database.execute(change + ";" + STEP);
    expectStop(follower, cause);
    assertThat(rows(STEPS).toString()).isEqualTo("[[1]]");
  }

  private void expectStopAfter(String cause, String... changes) throws Exception {
    followAnew().process().destroyForcibly().waitFor();
    for (String change : changes) {
      database.execute(change);
    }
    database.execute(STEP);
    expectStop(follow(), cause);
    assertThat(rows(STEPS).toString()).isEqualTo("[[0]]");
  }
}
