package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Work that is too much for one commit, or for the follower to read ahead. */
class FollowLargeTest extends WithDatabase {
  private static final String DOCS = "MATCH (d:docs) RETURN count(d)";

  @Test
  void deletesThatRemoveTooMuchTogetherGoInSmallerCommits() throws Exception {
    shell
        .start("env", "ABREAST_JAVA_OPTS=-Xmx2g", Shell.LAUNCHER, "sandbox", "--port", port)
        .awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs SELECT generate_series(1, 270), repeat('x', 1 << 20)\
        """);
    follow("--in-steps").awaitOutput("Following").process().destroyForcibly().waitFor();
    Program follower = follow("--recopy", "--in-steps").awaitOutput("Following");
    awaitRows(follower, DOCS, "[[270]]");
    follower.process().destroyForcibly().waitFor();

    database.execute(
        "DO $$ BEGIN FOR i IN 1..270 LOOP DELETE FROM docs WHERE id = i; COMMIT; END LOOP; END $$");
    awaitRows(follow(), DOCS, "[[0]]");
  }

  @Test
  void aFullGraphKeepsAStop() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF docs FOR VALUES FROM (0) TO (1)\
        """);
    Program follower = follow("--timeout=180").awaitOutput("Following");

    database.execute("INSERT INTO docs VALUES (0)");
    awaitRows(follower, DOCS, "[[1]]");
    follower.process().destroyForcibly().waitFor();
    FullGraphTest.fill(port);
    database.execute(
        """
        CREATE TABLE late (LIKE docs INCLUDING ALL); INSERT INTO late VALUES (1);
        ALTER TABLE docs ATTACH PARTITION late DEFAULT\
        """);
    expectStop(follow(), "--recopy");
    database.execute("DROP TABLE late");
    expectStop(follow(), "an earlier run stopped");
  }

  @Test
  void aCopyOfAnEarlierReleaseTakesDeletesInAFullGraph() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    database.execute("CREATE TABLE docs (id int PRIMARY KEY)");
    Program follower = follow("--timeout=180").awaitOutput("Following");
    database.execute("INSERT INTO docs SELECT generate_series(1, 100)");
    awaitRows(follower, DOCS, "[[100]]");
    endAsAnEarlierRelease(follower, "rows");
    FullGraphTest.fill(port);

    database.execute("DELETE FROM docs WHERE id > 1");
    follower = follow();
    awaitRows(follower, DOCS, "[[1]]");
    assertThat(job().orElseThrow().state().get("rows")).endsWith(",1]");
  }

  @Test
  void aCopyOfAnEarlierReleaseWaitsForDeletesInAFullGraph() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    database.execute("CREATE TABLE docs (id int PRIMARY KEY)");
    Program follower = follow("--timeout=180").awaitOutput("Following");
    database.execute("INSERT INTO docs SELECT generate_series(1, 100)");
    awaitRows(follower, DOCS, "[[100]]");
    endAsAnEarlierRelease(follower, "rows");
    FullGraphTest.fill(port);

    follower = follow().awaitOutput("Following");
    assertThat(follower.process().waitFor(2, TimeUnit.SECONDS)).as(follower.err()).isFalse();
    database.execute("DELETE FROM docs WHERE id > 1");
    awaitRows(follower, DOCS, "[[1]]");
    assertThat(job().orElseThrow().state().get("rows")).endsWith(",1]");
  }

  @Test
  void longArraysOfOneRowAreReadBack() throws Exception {
    shell
        .start("env", "ABREAST_JAVA_OPTS=-Xmx4g", Shell.LAUNCHER, "sandbox", "--port", port)
        .awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, a int[], b int[]);
        INSERT INTO docs VALUES (1, array_fill(1, '{1100000}'), array_fill(1, '{1100001}'))\
        """);
    Program follower = follow("--timeout=180").awaitOutput("Following");
    database.execute("UPDATE docs SET id = 2");
    awaitRows(
        follower, "MATCH (d:docs) RETURN d.id, size(d.a), size(d.b)", "[[2, 1100000, 1100001]]");
  }

  @Test
  void rowsThatTakeMuchOfANodesMemoryAreComparedInSmallerPages() throws Exception {
    shell
        .start("env", "ABREAST_JAVA_OPTS=-Xmx512m", Shell.LAUNCHER, "sandbox", "--port", port)
        .awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, minutes int[]);
        INSERT INTO docs SELECT generate_series(1, 1400), array_fill(0, '{1440}')\
        """);
    endAsAnEarlierRelease(follow().awaitOutput("Following"), "rows");
    database.execute("DELETE FROM docs WHERE id = 1");
    Program follower = follow();
    awaitRows(follower, DOCS, "[[1399]]");

    endAsAnEarlierRelease(follower, "rows");
    write("MATCH (d:docs {id: 1400}) SET d.minutes = [1]");
    expectStop(follow(), "has other values");
  }

  @Test
  void moreColumnsThanAQueryMayHaveAreCompared() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    StringBuilder table = new StringBuilder("CREATE TABLE docs (id int PRIMARY KEY");
    for (int i = 1; i <= 1100; i++) {
      table.append(", c%d int DEFAULT %d".formatted(i, i));
    }
    database.execute(table + "); INSERT INTO docs (id) VALUES (1), (2)");
    endAsAnEarlierRelease(follow().awaitOutput("Following"), "rows");
    database.execute("DELETE FROM docs WHERE id = 1");
    Program follower = follow();
    awaitRows(follower, DOCS, "[[1]]");

    endAsAnEarlierRelease(follower, "rows");
    write("MATCH (d:docs) SET d.c1100 = 0");
    expectStop(follow(), "has other values");
  }

  @Test
  void wideRowsAreCopiedInASmallHeap() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs SELECT generate_series(1, 400), repeat('x', 200000)\
        """);
    awaitRows(followInSmallHeap(), DOCS, "[[400]]");
  }

  @Test
  void aNewCopyReplacesManyIdsThatBeginAlike() throws Exception {
    shell
        .start("env", "ABREAST_JAVA_OPTS=-Xmx3g", Shell.LAUNCHER, "sandbox", "--port", port)
        .awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id text PRIMARY KEY);
        INSERT INTO docs SELECT repeat('p', 1000) || i FROM generate_series(1, 160000) i\
        """);
    follow("--in-steps").awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("TRUNCATE docs; INSERT INTO docs VALUES ('new')");
    awaitRows(follow("--recopy", "--in-steps", "--timeout=180"), DOCS, "[[1]]");
  }

  @Test
  void narrowRowsAfterAWideOneAreFetchedManyAtOnce() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs VALUES (0, repeat('x', 5000000)); INSERT INTO docs SELECT generate_series(1, 10000)\
        """);
    try (DatabaseLink link = new DatabaseLink(database, port + 18, "nothing stalls")) {
      awaitRows(shell.abreast("follow", link.url, url), DOCS, "[[10001]]");
      assertThat(link.mostRequestsOnAConnection()).isLessThan(5000);
    }
  }

  /** With the values that it leaves alone, the update would pass the limit of a stage. */
  @Test
  void anUpdateDoesNotWriteOtherLargeValuesAgain() throws Exception {
    shell
        .start("env", "ABREAST_JAVA_OPTS=-Xmx2g", Shell.LAUNCHER, "sandbox", "--port", port)
        .awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, scan text, body text);
        INSERT INTO docs SELECT generate_series(1, 20), repeat('x', 7 << 20)\
        """);
    Program follower = follow("--in-steps").awaitOutput("Following");
    database.execute("UPDATE docs SET body = repeat('y', 600000)");
    awaitRows(follower, "MATCH (d:docs) RETURN count(d.body)", "[[20]]");
  }

  /** A lock holds the audit back until the node is paused, so that its count is the slow read. */
  @Test
  void theCountOfATableMayOutlastTheTimeout() throws Exception {
    Program node = shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF docs DEFAULT\
        """);
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute("VACUUM FULL rest");
    Program follower;
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; LOCK ONLY docs");
      follower = follow();
      String waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
      Shell.await(() -> !database.value(waiting).equals("0"));
      signal("STOP", node);
    }
    try {
      String said = follower.err();
      Thread.sleep(13_000);
      assertThat(follower.err()).isEqualTo(said);
    } finally {
      signal("CONT", node);
    }
    database.execute("INSERT INTO docs VALUES (1)");
    awaitRows(follower, DOCS, "[[1]]");
  }

  @Test
  void postgresHearsFromAFollowerThatWaitsForTheGraph() throws Exception {
    Program node = shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, body text);
        ALTER ROLE app SET wal_sender_timeout = '8s'\
        """);
    Program follower = follow("--timeout=180").awaitOutput("Following");
    String sender = "SELECT active_pid FROM pg_replication_slots";
    Shell.await(() -> database.value(sender) != null);
    String first = database.value(sender);
    signal("STOP", node);
    try {
      database.execute(
          "TRUNCATE docs; INSERT INTO docs SELECT generate_series(1, 6000), repeat('x', 1000)");
      String hasOutlastedTheTimeout =
          "SELECT count(*) FROM pg_stat_replication WHERE pid = %s AND reply_time > '%s'"
              .formatted(first, database.value("SELECT now() + interval '11 s'"));
      Shell.await(() ->
          database.value(hasOutlastedTheTimeout).equals("1")
              || !first.equals(database.value(sender)));
      assertThat(database.value(sender)).isEqualTo(first);
    } finally {
      signal("CONT", node);
    }
    awaitRows(follower, DOCS, "[[6000]]");
  }

  @Test
  void wideRowsAfterNarrowOnesFitASmallHeap() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs SELECT generate_series(1, 1023), 'x';
        INSERT INTO docs SELECT generate_series(1024, 1400), repeat('x', 200000)\
        """);
    awaitRows(followInSmallHeap(), DOCS, "[[1400]]");
  }

  @Test
  void aBacklogWithTooManyKeysToCompareStopsItUnlessATruncateEndsThem() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docs (id text PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF docs DEFAULT\
        """);
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    for (int i = 0; i < 80; i++) {
      database.execute(
          "INSERT INTO docs SELECT i || repeat('x', 900) || %d FROM generate_series(1, 1000) i; DELETE FROM docs"
              .formatted(i));
    }
    database.execute("VACUUM FULL rest");
    expectStop(followInSmallHeap(), "too many rows of public.docs");
    database.execute("TRUNCATE docs; INSERT INTO docs VALUES ('last')");
    followInSmallHeap().awaitOutput("Following").process().destroyForcibly().waitFor();
    awaitRows(follow(), "MATCH (d:docs) RETURN d.id", "[[last]]");
  }

  @Test
  void newsOfTheSchemaWaitForDeletesInAFullGraph() throws Exception {
    shell.loneVoter("data", port, "--graph-mib", 1).awaitOutput("serves clients");
    database.execute("CREATE TABLE docs (id int PRIMARY KEY)");
    Program follower = follow("--timeout=180").awaitOutput("Following");
    database.execute("INSERT INTO docs SELECT generate_series(1, 100)");
    awaitRows(follower, DOCS, "[[100]]");
    FullGraphTest.fill(port);

    database.execute("VACUUM FULL docs");
    assertThat(follower.process().waitFor(3, TimeUnit.SECONDS)).as(follower.err()).isFalse();
    database.execute("DELETE FROM docs WHERE id > 1");
    awaitRows(follower, DOCS, "[[1]]");
  }

  private Program followInSmallHeap() throws Exception {
    return shell.start(
        "env",
        "ABREAST_JAVA_OPTS=-Xmx64m",
        Shell.LAUNCHER,
        "follow",
        database.url,
        url,
        "--in-steps");
  }
}
