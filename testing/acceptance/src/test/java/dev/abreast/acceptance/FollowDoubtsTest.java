package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** States in a backlog that the follower can't vouch for never become revisions. */
class FollowDoubtsTest extends WithDatabase {
  private static final String SCHEMA =
      """
      CREATE TABLE notes (id int PRIMARY KEY, body text);
      CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0);
      CREATE TABLE trips (id int PRIMARY KEY, km int) PARTITION BY RANGE (id);
      CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10);
      INSERT INTO trips VALUES (1, 0), (2, 0)\
      """;
  private static final String TOTAL = "MATCH (t:totals) RETURN t.n";
  private static final String ATTACH =
      """
      CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (11, 5);
      ALTER TABLE trips ATTACH PARTITION late DEFAULT; UPDATE totals SET n = 1;\
      """;
  private static final String DROP = "DROP TABLE late; UPDATE totals SET n = 2";

  /** It has no key, and so is not followed. */
  private static final String LOGS =
      "CREATE TABLE logs (day int) PARTITION BY RANGE (day); CREATE TABLE old_logs PARTITION OF logs DEFAULT";

  /** In a heap of 96 MiB, the first is more than a usual batch, and the second more than any. */
  private static final int SOME_MIB = 8;

  private static final int MANY_MIB = 48;

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(SCHEMA);
  }

  @Test
  void aPartitionThatCameAndWent() throws Exception {
    long first = copy();
    database.execute(ATTACH);
    writeNotes(SOME_MIB);
    database.execute(DROP);
    expectNoTotalOfOne(first);
  }

  @Test
  void withoutTrackCountsItStopsUntilTheyAreBack() throws Exception {
    long first = copy();
    database.execute("ALTER DATABASE postgres SET track_counts = off");
    database.execute(ATTACH);
    writeNotes(SOME_MIB);
    database.execute(DROP);
    expectStop(follow(), "needs track_counts = on");

    database.execute("ALTER DATABASE postgres RESET track_counts");
    expectNoTotalOfOne(first);
  }

  @Test
  void aBacklogThatIsInDoubtAndTooLargeStopsIt() throws Exception {
    copy();
    database.execute(ATTACH);
    writeNotes(MANY_MIB);
    database.execute(DROP);
    expectStop(followInSmallHeap(), "a partition has come and gone");
    assertThat(rows(TOTAL)).hasToString("[[0]]");
  }

  @Test
  void aPartitionThatLeftBeforeTheCopyHidesNoOther() throws Exception {
    long first = copyAfter("CREATE TABLE old PARTITION OF trips DEFAULT; DROP TABLE old");
    database.execute(ATTACH);
    writeNotes(SOME_MIB);
    database.execute(DROP);
    expectNoTotalOfOne(first);
  }

  @Test
  void aPartitionThatLeftBeforeTheCopyAndAgain() throws Exception {
    String attach = "ALTER TABLE trips ATTACH PARTITION late DEFAULT;";
    String detach = "ALTER TABLE trips DETACH PARTITION late;";
    database.execute("CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (11, 5);" + attach);
    long first = copyAfter(detach);
    database.execute(attach + "UPDATE totals SET n = 1");
    writeNotes(SOME_MIB);
    database.execute(detach + "UPDATE totals SET n = 2");
    expectNoTotalOfOne(first);
  }

  @Test
  void anOpenMigrationHidesNoPartitionThatCameAndWent() throws Exception {
    long first = copy();
    database.execute(ATTACH);
    writeNotes(SOME_MIB);
    database.execute(DROP);
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; LOCK ONLY trips IN SHARE UPDATE EXCLUSIVE MODE");
      expectNoTotalOfOne(first);
    }
  }

  @Test
  void anOldDepartureAndOneFromAnotherTableLeaveNoDoubt() throws Exception {
    database.execute(LOGS);
    database.execute("SELECT pg_create_logical_replication_slot('other', 'pgoutput')");
    database.execute("CREATE TABLE old PARTITION OF trips DEFAULT; DROP TABLE old");
    copy();
    database.execute("DROP TABLE old_logs");
    writeNotes(MANY_MIB);
    database.execute("UPDATE totals SET n = 2");
    awaitRows(followInSmallHeap(), TOTAL, "[[2]]");
  }

  @Test
  void aDoubtThatAMigrationMayEndIsWaitedOut() throws Exception {
    database.execute(LOGS);
    copy();
    database.execute("DROP TABLE old_logs; CREATE TABLE last (LIKE trips)");
    writeNotes(MANY_MIB);
    database.execute("UPDATE totals SET n = 2");
    Program follower;
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; ALTER TABLE trips ATTACH PARTITION last DEFAULT");
      follower = followInSmallHeap().awaitOutput("a migration must end");
      statement.execute("COMMIT");
    }
    awaitRows(follower, TOTAL, "[[2]]");
  }

  @Test
  void anUnloggedChangeInAPartitionThatWasWhollyOverwritten() throws Exception {
    long first = copy();
    database.execute(
        "ALTER TABLE early SET UNLOGGED; UPDATE trips SET km = 1; ALTER TABLE early SET LOGGED; UPDATE totals SET n = 1");
    writeNotes(SOME_MIB);
    database.execute("UPDATE trips SET km = 2; UPDATE totals SET n = 2");
    expectNoTotalOfOne(first);
  }

  @Test
  void aPartitionThatBeganUnloggedAndWasTruncated() throws Exception {
    long first = copy();
    database.execute(
        """
        CREATE UNLOGGED TABLE late PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (11, 5);
        ALTER TABLE late SET LOGGED; UPDATE totals SET n = 1\
        """);
    writeNotes(SOME_MIB);
    database.execute("TRUNCATE trips; UPDATE totals SET n = 2");
    expectNoTotalOfOne(first);
  }

  @Test
  void ordinaryWorkOnPartitionsLeavesNoDoubt() throws Exception {
    copy();
    database.execute("BEGIN; CREATE TABLE late PARTITION OF trips DEFAULT; ROLLBACK");
    database.execute("CREATE TABLE late PARTITION OF trips FOR VALUES FROM (10) TO (20)");
    database.execute("VACUUM FULL early");
    database.execute("TRUNCATE trips");
    database.execute("TRUNCATE trips; INSERT INTO trips VALUES (1), (11)");
    database.execute("CREATE TABLE last (LIKE trips)");
    writeNotes(MANY_MIB);
    database.execute("UPDATE totals SET n = 2");
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; ALTER TABLE trips ATTACH PARTITION last DEFAULT");
      awaitRows(followInSmallHeap(), TOTAL, "[[2]]");
    }
  }

  @Test
  void anUnloggedChangeThatWasOverwritten() throws Exception {
    long first = copy();
    database.execute(
        "ALTER TABLE early SET UNLOGGED; UPDATE trips SET km = 1 WHERE id = 1; ALTER TABLE early SET LOGGED; UPDATE totals SET n = 1");
    writeNotes(SOME_MIB);
    database.execute("UPDATE trips SET km = 2 WHERE id = 1; UPDATE totals SET n = 2");
    expectNoTotalOfOne(first);
  }

  @Test
  void aLentNameWhoseValuesWereOverwritten() throws Exception {
    database.execute(
        """
        CREATE TABLE fees (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, price int);
        INSERT INTO fees (id, price) VALUES (1, 10)\
        """);
    long first = copy();
    database.execute(
        """
        ALTER TABLE fees DROP twice; ALTER TABLE fees RENAME price TO old; ALTER TABLE fees ADD price int;
        UPDATE fees SET price = 1; UPDATE totals SET n = 1\
        """);
    writeNotes(SOME_MIB);
    database.execute(
        """
        ALTER TABLE fees DROP price; ALTER TABLE fees RENAME old TO price;
        UPDATE fees SET price = 20; UPDATE totals SET n = 2\
        """);
    expectNoTotalOfOne(first);
  }

  @Test
  void aForeignKeyThatWasBrokenAndMended() throws Exception {
    database.execute(
        """
        CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
        CREATE TABLE vans (id int PRIMARY KEY, depot_id int REFERENCES depots); INSERT INTO vans VALUES (1, 1)\
        """);
    long first = copy();
    database.execute("SET session_replication_role = replica; DELETE FROM depots");
    database.execute("INSERT INTO depots VALUES (1); UPDATE totals SET n = 1");
    writeNotes(SOME_MIB);
    database.execute("UPDATE vans SET depot_id = NULL; UPDATE totals SET n = 2");
    expectNoTotalOfOne(first);
  }

  private long copy() throws Exception {
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    return revision();
  }

  /** A reader keeps PostgreSQL from clearing away what the migration left, until the copy ends. */
  private long copyAfter(String migration) throws Exception {
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE totals");
      database.execute(migration);
      return copy();
    }
  }

  private void writeNotes(int mebibytes) throws Exception {
    for (int i = 0; i < mebibytes; i++) {
      database.execute(
          "INSERT INTO notes SELECT %d * 64 + i, repeat('x', 16 << 10) FROM generate_series(1, 64) i"
              .formatted(i));
    }
  }

  private Program followInSmallHeap() throws Exception {
    return shell.start(
        "env", "ABREAST_JAVA_OPTS=-Xmx96m", Shell.LAUNCHER, "follow", database.url, url);
  }

  /** While the total was 1, PostgreSQL had something that it never sent. */
  private void expectNoTotalOfOne(long first) throws Exception {
    awaitRows(followInSmallHeap(), TOTAL, "[[2]]");
    var total = Map.of("n", new Member(TOTAL));
    for (long at = first; at <= revision(); at++) {
      assertThat(client.query(total, new Freshness.Exactly(at)).join().rows("n").toString())
          .isIn("[[0]]", "[[2]]");
    }
  }
}
