package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that enter or leave a partition outside the stream stop the follower, and no others do. */
class FollowPartitionsTest extends WithDatabase {
  private static final String SCHEMA =
      """
      DROP SCHEMA public CASCADE; CREATE SCHEMA public;
      CREATE TABLE depots (id int PRIMARY KEY, trips int); INSERT INTO depots VALUES (1, 2);
      CREATE TABLE trips (id int PRIMARY KEY DEFAULT 0, km float8 DEFAULT 0, depot_id int DEFAULT 1 REFERENCES depots)
        PARTITION BY RANGE (id);
      CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10);
      CREATE TABLE idle PARTITION OF trips FOR VALUES FROM (90) TO (99);
      CREATE TABLE visits (trip_id int REFERENCES trips, depot_id int REFERENCES depots, hours int,
        PRIMARY KEY (trip_id, depot_id)) PARTITION BY RANGE (trip_id);
      CREATE TABLE all_visits PARTITION OF visits DEFAULT;
      INSERT INTO trips VALUES (1, 1), (2, 1); INSERT INTO visits VALUES (1, 1, 5)\
      """;
  private static final String TRIPS = "MATCH (t:trips) RETURN t.id ORDER BY t.id";
  private static final String LATE = " FOR VALUES FROM (10) TO (20);";
  private static final String MAKE_LATE = "CREATE TABLE late PARTITION OF trips" + LATE;
  private static final String FILL_LATE = "INSERT INTO late VALUES (11, 1, 1);";
  private static final String ATTACH_FILLED =
      "CREATE TABLE late (LIKE trips);"
          + FILL_LATE
          + "ALTER TABLE trips ATTACH PARTITION late"
          + LATE;

  private static final String LARGE =
      "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)";
  private static final String DOCS =
      """
      DROP SCHEMA public CASCADE; CREATE SCHEMA public;
      CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1), (2);
      CREATE TABLE docs (id int PRIMARY KEY, body text, owner_id int REFERENCES owners, state int)
        PARTITION BY RANGE (id);
      CREATE TABLE all_docs PARTITION OF docs DEFAULT;
      INSERT INTO docs SELECT id, %s, 1, 0 FROM generate_series(1, 2) id\
      """
          .formatted(LARGE);
  private static final String DOCS_MAPPING =
      """
      {"tables": {"public.owners": {"label": "owners", "properties": {}}, "public.docs":
        {"label": "docs", "properties": {"body": "body", "state": "state"}, "edges": {"owner_id": "OWNER"}}}}
      """;

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
  }

  @Test
  void changesToAnUnloggedPartitionStopItThoughItIsLoggedAgain() throws Exception {
    for (String change :
        new String[] {
          "UPDATE visits SET hours = 6", "DELETE FROM visits", "INSERT INTO visits VALUES (2, 1)"
        }) {
      whileDown("ALTER TABLE all_visits SET UNLOGGED", change, "ALTER TABLE all_visits SET LOGGED");
      expectStop(follow(), "a partition of public.visits has been rewritten");
    }
  }

  @Test
  void soDoesAPartitionThatIsLoadedBeforeItIsLogged() throws Exception {
    database.execute("CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id)");
    Program follower = follow().awaitOutput("Following");
    database.execute(
        MAKE_LATE.replace("TABLE", "UNLOGGED TABLE")
            + "INSERT INTO trips VALUES (11); ALTER TABLE late SET LOGGED");
    expectStop(follower, "the new partition public.late");
  }

  @Test
  void aLaterUpdateHidesNoLargeValueThatWasWrittenUnlogged() throws Exception {
    String update = "UPDATE docs SET state = 1";
    expectUnseen(unlogged("INSERT INTO docs VALUES (3, " + LARGE + ")"), update);
    expectUnseen(unlogged("UPDATE docs SET body = body || '.'"), update);
  }

  @Test
  void textsWithOneHashCodeDiffer() throws Exception {
    expectUnseen("UPDATE docs SET body = 'AP'", unlogged("UPDATE docs SET body = 'B1'"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2020-01-01", "9999-12-31"})
  void infinityIsNoOtherDate(String day) throws Exception {
    database.execute(
        DOCS + "; ALTER TABLE docs ADD ends date; UPDATE docs SET ends = '" + day + "'");
    Program follower =
        follow(
                "--recopy",
                "--mapping",
                Files.writeString(
                    shell.folder.resolve("ends.json"), DOCS_MAPPING.replace("state", "ends")))
            .awaitOutput("Following");
    database.execute(unlogged("UPDATE docs SET ends = 'infinity'"));
    expectStop(follower, "a partition of public.docs has been rewritten");
  }

  @Test
  void aNewPartitionThatWasDetachedForATimeStopsIt() throws Exception {
    whileDown(
        MAKE_LATE
            + FILL_LATE
            + "ALTER TABLE trips DETACH PARTITION late; UPDATE late SET km = 2; ALTER TABLE trips ATTACH PARTITION late"
            + LATE);
    expectStop(follow(), "public.late of public.trips has been detached");
  }

  @Test
  void aForeignKeyThatIsOnlyAnEdgeIsNotClearedUnseen() throws Exception {
    expectUnseen(unlogged("UPDATE docs SET owner_id = NULL"));
  }

  @Test
  void aLaterInsertHidesNoUnloggedDelete() throws Exception {
    expectUnseen(unlogged("DELETE FROM docs WHERE id = 1"), "INSERT INTO docs VALUES (1, NULL, 2)");
    String insert = "INSERT INTO docs VALUES (3)";
    expectUnseen(insert, unlogged("DELETE FROM docs WHERE id = 3"), insert);
  }

  @Test
  void largeValuesThatStayThroughARewriteAreFollowed() throws Exception {
    Program follower =
        followDocsAfter(
            "INSERT INTO docs VALUES (3, " + LARGE + "), (4, 'short')",
            "UPDATE docs SET state = 1",
            unlogged("SELECT"),
            "UPDATE docs SET id = 5, owner_id = NULL WHERE id = 1",
            "DELETE FROM docs WHERE id = 4; INSERT INTO docs VALUES (1, 'new', 2), (4, 'again', NULL)");
    awaitRows(
        follower,
        "MATCH (d:docs) OPTIONAL MATCH (d)-->(o) RETURN size(d.body), o.id ORDER BY d.id",
        "[[3, 2], [6400, 1], [6400, null], [5, null], [6400, null]]");
  }

  @Test
  void aCrashHidesNoFilledPartition() throws Exception {
    whileDown(ATTACH_FILLED);
    database.crash();
    database.start();
    expectStop(follow(), "the new partition public.late");
    assertThat(rows(TRIPS).toString()).isEqualTo("[[1], [2]]");
  }

  @Test
  void noRevisionFallsBetweenAnAttachAndItsDetach() throws Exception {
    whileDown(
        ATTACH_FILLED
            + "UPDATE depots SET trips = 3; INSERT INTO depots SELECT generate_series(2, 9000)",
        "ALTER TABLE trips DETACH PARTITION late; UPDATE depots SET trips = 2; DELETE FROM depots WHERE id > 2");
    long first = revision();
    awaitRows(follow(), "MATCH (d:depots) RETURN d.trips", "[[2], [2]]");
    var stored = Map.of("n", new Member("MATCH (d:depots {id: 1}) RETURN d.trips"));
    for (long at = first; at <= revision(); at++) {
      assertThat(client.query(stored, new Freshness.Exactly(at)).join().rows("n"))
          .hasToString("[[2]]");
    }
  }

  @Test
  void ordinaryWorkOnPartitionsIsFollowed() throws Exception {
    whileDown(
        MAKE_LATE + FILL_LATE,
        "UPDATE trips SET id = 12 WHERE id = 2",
        "VACUUM FULL",
        "ALTER TABLE visits ADD luck float8 DEFAULT random()",
        "UPDATE trips SET km = 2 WHERE id = 11");
    Program follower = follow();
    awaitRows(follower, TRIPS, "[[1], [11], [12]]");

    database.execute(
        "TRUNCATE trips CASCADE; CREATE TABLE last PARTITION OF trips FOR VALUES FROM (20) TO (30);"
            + "INSERT INTO trips VALUES (21)");
    awaitRows(follower, TRIPS, "[[21]]");
  }

  @Test
  void aKeyThatItsPartitionsLackIsNoKey() throws Exception {
    database.execute(
        """
        CREATE TABLE depots (id int PRIMARY KEY);
        CREATE TABLE events (id int NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF events DEFAULT; INSERT INTO events VALUES (1), (1);
        ALTER TABLE ONLY events ADD PRIMARY KEY (id)\
        """);
    Program follower = follow().awaitOutput("Following");
    database.execute("UPDATE events SET id = 2");
    assertThat(follower.err()).contains("Left out: public.events");
  }

  private static String unlogged(String change) {
    return "ALTER TABLE all_docs SET UNLOGGED;" + change + "; ALTER TABLE all_docs SET LOGGED";
  }

  private void expectUnseen(String... transactions) throws Exception {
    expectStop(followDocsAfter(transactions), "a partition of public.docs has been rewritten");
  }

  private Program followDocsAfter(String... transactions) throws Exception {
    database.execute(DOCS);
    Path mapping = Files.writeString(shell.folder.resolve("docs.json"), DOCS_MAPPING);
    follow("--recopy", "--mapping", mapping)
        .awaitOutput("Following")
        .process()
        .destroyForcibly()
        .waitFor();
    for (String transaction : transactions) {
      database.execute(transaction);
    }
    return follow();
  }

  private void whileDown(String... transactions) throws Exception {
    database.execute(SCHEMA);
    follow("--recopy").awaitOutput("Following").process().destroyForcibly().waitFor();
    for (String transaction : transactions) {
      database.execute(transaction);
    }
  }
}
