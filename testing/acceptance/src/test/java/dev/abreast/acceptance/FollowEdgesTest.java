package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The follower loses no edge in silence, and harms nothing of the user's own. */
class FollowEdgesTest extends WithDatabase {
  private static final String EDGES =
      "MATCH (a)-[e]->(b) RETURN a.id, type(e), b.id ORDER BY a.id, type(e)";
  private static final String FLEET =
      """
      DROP SCHEMA public CASCADE; CREATE SCHEMA public;
      CREATE TABLE depots (id int PRIMARY KEY);
      CREATE TABLE trucks (id int PRIMARY KEY, km int, depot_id int REFERENCES depots ON DELETE SET NULL);
      CREATE TABLE visits (truck_id int REFERENCES trucks ON DELETE CASCADE,
        depot_id int REFERENCES depots ON DELETE CASCADE, PRIMARY KEY (truck_id, depot_id));
      INSERT INTO depots VALUES (1), (2);
      INSERT INTO trucks VALUES (7, 0, 1), (8, 0, NULL);
      INSERT INTO visits VALUES (8, 2)\
      """;
  private static final String LINK_UNMARKED =
      "MATCH (t:trucks {id: 8}), (d:depots {id: 1}) REMOVE t._null_depot_id CREATE (t)-[:DEPOT]->(d)";
  private static final String ALL = "[[7, DEPOT, 1], [8, VISITS, 2]]";

  private static final String IS_WHOLE = "MATCH (b:AbreastFollower) RETURN b.lsn >= 0";

  private static final String SHARE_LABELS =
      "MATCH (b:AbreastFollower) CREATE (:AbreastFollower {id: 'old', lsn: 1, mapping: b.mapping, edited: false, facts: []})";

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
  }

  @Test
  void deletingARowThatOthersStillReferToStopsIt() throws Exception {
    for (String row :
        new String[] {"depots WHERE id = 1", "depots WHERE id = 2", "trucks WHERE id = 8"}) {
      Program follower = followFleet();
      database.execute("SET session_replication_role = replica; DELETE FROM " + row);
      expectStop(follower, "a foreign key does not hold");
      assertThat(rows(EDGES).toString()).isEqualTo(ALL);
    }
  }

  @Test
  void aTransactionThatBreaksAConstraintStopsItUntilThatIsDropped() throws Exception {
    Program follower = followFleet();
    write("CREATE CONSTRAINT one FOR (d:depots) REQUIRE COUNT { (d)<-[:DEPOT]-() } <= 2");
    database.execute("INSERT INTO trucks (id, depot_id) VALUES (9, 1), (10, 1), (11, 1)");
    assertThat(follower.exitCode()).isEqualTo(3);
    assertThat(follower.err()).contains("the constraint \"one\" does not hold");
    assertThat(rows(EDGES).toString()).isEqualTo(ALL);

    write("DROP CONSTRAINT one");
    awaitRows(follow(), "MATCH (t:trucks {id: 11})-->(d) RETURN d.id", "[[1]]");
  }

  @Test
  void deletesWhoseReferencesGoWithThemAreFollowed() throws Exception {
    Program follower = followFleet();
    database.execute(
        "INSERT INTO visits VALUES (7, 2); DELETE FROM depots; INSERT INTO depots VALUES (3); UPDATE trucks SET depot_id = 3");
    awaitRows(follower, EDGES, "[[7, DEPOT, 3], [8, DEPOT, 3]]");
    database.execute("DELETE FROM trucks; DELETE FROM depots");
    awaitRows(follower, EDGES, "[]");
  }

  @Test
  void anUpdateKeepsTheUsersOwnEdgesAndTheirProperties() throws Exception {
    Program follower = followFleet();
    write("MATCH (t:trucks {id: 7})-[e]->() SET e.dock = 4 CREATE (t)-[:DEPOT]->(:Own {id: 9})");
    String ends = "MATCH (t:trucks {id: 7})-[e]->(d) RETURN t.km, d.id, e.dock ORDER BY d.id";

    database.execute("UPDATE trucks SET km = 1");
    awaitRows(follower, ends, "[[1, 1, 4], [1, 9, null]]");
    database.execute("UPDATE trucks SET depot_id = 2");
    awaitRows(follower, ends, "[[1, 2, null], [1, 9, null]]");
  }

  @Test
  void anUpdateRemovesOnlyTheEdgeThatItsForeignKeyGave() throws Exception {
    Program follower = followFleet();
    database.execute("INSERT INTO depots VALUES (3)");
    awaitRows(follower, "MATCH (d:depots) RETURN count(d)", "[[3]]");
    // The one beside the follower's edge gets a key.
    write("MATCH (t:trucks), (d:depots) WHERE d.id < 3 CREATE (t)-[:DEPOT {mine: true}]->(d)");
    String state = "MATCH (t:trucks)-[e:DEPOT]->() RETURN min(t.km), count(e.mine), count(e)";

    database.execute("UPDATE trucks SET km = 1");
    awaitRows(follower, state, "[[1, 4, 5]]");
    database.execute("UPDATE trucks SET km = 2, depot_id = 3");
    awaitRows(follower, state, "[[2, 4, 6]]");
    database.execute("UPDATE trucks SET km = 3, depot_id = NULL");
    awaitRows(follower, state, "[[3, 4, 4]]");
  }

  @Test
  void theOldEdgeIsFoundForEveryTypeOfKey() throws Exception {
    String[][] keys = {
      {"text", "'a'", "'ab'", "'abc'"},
      {"char(4)", "'ab'", "'a'", "'b'"},
      {"text", "repeat('x', 1100)", "repeat('x', 1101)", "''"},
      {"numeric", "1.50", "2.0", "3"},
      {"numeric", "2.0", "1.50", "3"},
      {"float8", "0.1", "1e30", "2"},
      {"date", "'infinity'", "'9999-12-31'", "'2027-01-05'"},
      {"timestamptz", "'2027-01-05 10:00+02'", "'2027-01-06'", "'2027-01-07'"},
      {"int[]", "'{1,2}'", "'{1}'", "'{}'"}
    };
    for (int i = 0; i < keys.length; i++) {
      database.execute(
          """
          CREATE TABLE p%1$d (id %2$s PRIMARY KEY, n int); INSERT INTO p%1$d VALUES (%3$s, 1), (%4$s, 2), (%5$s, 3);
          CREATE TABLE c%1$d (id int PRIMARY KEY, p %2$s REFERENCES p%1$d); INSERT INTO c%1$d VALUES (1, %3$s)\
          """
              .formatted(i, keys[i][0], keys[i][1], keys[i][2], keys[i][3]));
    }
    Program follower = follow().awaitOutput("Following");
    for (int i = 0; i < keys.length; i++) {
      write("MATCH (c:c%d), (p:p%1$d {n: 2}) CREATE (c)-[:P]->(p)".formatted(i));
      database.execute("UPDATE c%d SET p = %s".formatted(i, keys[i][3]));
      awaitRows(follower, "MATCH (:c%d)-->(p) RETURN p.n ORDER BY p.n".formatted(i), "[[2], [3]]");
    }
  }

  @Test
  void anEdgeThatNothingTellsFromItsOwnStopsIt() throws Exception {
    database.execute(FLEET);
    Path mapping =
        Files.writeString(
            shell.folder.resolve("bare.json"),
            """
            {"tables": {"public.depots": {"label": "depots"},
              "public.trucks": {"label": "trucks", "edges": {"depot_id": "DEPOT"}}}}
            """);
    Program follower = follow("--mapping", mapping).awaitOutput("Following");
    write("MATCH (t:trucks {id: 7}), (d:depots) CREATE (t)-[:DEPOT {mine: true}]->(d)");
    String ends = "MATCH ()-[e]->(d) RETURN d.id, e.mine ORDER BY d.id, e.mine";
    database.execute("UPDATE trucks SET depot_id = NULL");
    expectStop(follower, "link them with a key");
    assertThat(rows(ends)).hasToString("[[1, true], [1, null], [2, true]]");

    write("MATCH ()-[e]->(:depots {id: 2}) DELETE e");
    awaitRows(follow(), ends, "[[1, true]]");
  }

  @Test
  void theUsersOnlyEdgeIsNotTakenForThatOfAKeyThatIsNull() throws Exception {
    database.execute(FLEET);
    Path mapping =
        Files.writeString(
            shell.folder.resolve("bare.json"),
            """
            {"tables": {"public.depots": {"label": "depots"},
              "public.trucks": {"label": "trucks", "properties": {"km": "km"}, "edges": {"depot_id": "DEPOT"}}}}
            """);
    Program follower = follow("--mapping", mapping).awaitOutput("Following");
    // The key is NULL since the copy, and then since an update.
    for (int km = 1; km <= 2; km++) {
      write("MATCH (t:trucks {id: 8}), (d:depots {id: 2}) CREATE (t)-[:DEPOT]->(d)");
      database.execute("UPDATE trucks SET km = " + km);
      expectStop(follower, "link it with a key");
      assertThat(rows(EDGES)).hasToString("[[7, DEPOT, 1], [8, DEPOT, 2]]");

      write("MATCH (:trucks {id: 8})-[e]->() DELETE e");
      follower = follow();
      for (String depot : List.of("1", "2", "NULL")) {
        database.execute("UPDATE trucks SET depot_id = %s WHERE id = 8".formatted(depot));
        awaitRows(
            follower,
            "MATCH (:trucks {id: 8})-->(d) RETURN d.id",
            depot.equals("NULL") ? "[]" : "[[" + depot + "]]");
      }
    }
  }

  @Test
  void aKeyInAnotherCaseStopsItAndANewCopyLeavesThatEdgeOut() throws Exception {
    database.execute(
        """
        CREATE EXTENSION citext;
        CREATE TABLE users (id citext PRIMARY KEY); INSERT INTO users VALUES ('ann');
        CREATE TABLE posts (id int PRIMARY KEY, author citext REFERENCES users);
        INSERT INTO posts VALUES (1, 'ann'), (2, NULL)\
        """);
    Program follower = follow();
    awaitRows(follower, EDGES, "[[1, AUTHOR, ann]]");
    database.execute("UPDATE users SET id = 'Ann'");
    expectStop(follower, "spells its key otherwise");

    follower = follow("--recopy").awaitOutput("Following");
    assertThat(follower.err()).contains("No edge: public.posts (author)");
    awaitRows(follower, "MATCH (u:users) RETURN u.id", "[[Ann]]");
  }

  @Test
  void anInterruptedCopyGivesNoRightToOtherLabelsAndLeavesNothingBehind() throws Exception {
    database.execute(FLEET);
    write("CREATE (:Own {id: 9})");
    expectStop(follow("--mapping", depotsAs("Own")), "already has vertices labelled Own");
    // A slot can't be made while a transaction is open, so the copy waits after its claim.
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      interruptAfterClaim();
      expectStop(follow("--mapping", depotsAs("Own")), "already has vertices labelled Own");
      interruptAfterClaim("--in-steps", "--mapping", depotsAs("Mistake"));
      // As a step of that copy.
      Job job = job().orElseThrow();
      Commit step = Commit.of(new Change.Put(new VertexId("Mistake", 1), Update.NONE));
      client.commit(step.withJobSteps(List.of(new JobStep.Check(job.name(), job.token())))).join();
    }
    Program follower = follow("--mapping", depotsAs("Depot")).awaitOutput("Following");
    awaitRows(follower, "MATCH (v:Depot|Mistake|Own) RETURN v.id ORDER BY v.id", "[[1], [2], [9]]");
  }

  @Test
  void aRowInheritsNothingFromOneThatAnEarlierTransactionDeleted() throws Exception {
    followFleet().process().destroyForcibly().waitFor();
    write("MATCH (t:trucks {id: 7}) SET t.own = true CREATE (t)-[:OWN]->(:Own {id: 9})");
    database.execute("DELETE FROM trucks WHERE id = 7");
    database.execute("INSERT INTO trucks VALUES (7, 5, 1)");

    Program follower = follow();

    awaitRows(follower, "MATCH (t:trucks {km: 5}) RETURN t.id", "[[7]]");
    assertThat(rows("MATCH (t:trucks {own: true}) RETURN t.id")).isEmpty();
    assertThat(rows(EDGES).toString()).isEqualTo(ALL);
  }

  @Test
  void itAppliesNothingWhileTheGraphIsHalfLoaded() throws Exception {
    Program follower = followFleet();
    write("CREATE (:_Import {id: 'loading'})");
    database.execute("UPDATE trucks SET depot_id = 2 WHERE id = 7");
    follower.awaitOutput("has not finished").process().destroyForcibly().waitFor();
    follower = follow().awaitOutput("has not finished");
    assertThat(follower.err()).doesNotContain("ready");
    assertThat(rows(EDGES)).hasToString(ALL);

    write("MATCH (m:_Import) DELETE m");
    awaitRows(follower, EDGES, "[[7, DEPOT, 2], [8, VISITS, 2]]");
  }

  @Test
  void noFollowerTakesAnothersLabel() throws Exception {
    Program first = followFleet();
    expectStop(follow("--name", "second", "--recopy"), "the follower abreast has the label");
    database.execute("UPDATE trucks SET km = 1");
    awaitRows(first, "MATCH (t:trucks) RETURN sum(t.km)", "[[2]]");
  }

  @Test
  void anUpdatedJoinRowStillRefersToAParentThatIsReloaded() throws Exception {
    followFleet().process().destroyForcibly().waitFor();
    database.execute("SET session_replication_role = replica; DELETE FROM depots WHERE id = 2");
    database.execute("INSERT INTO depots VALUES (2); UPDATE visits SET depot_id = 2");
    expectStop(follow(), "a foreign key does not hold");
  }

  @Test
  void theUsersOwnEdgesOfAMappedTypeGoWithADeletedRow() throws Exception {
    Program follower = followFleet();
    write(
        """
        MATCH (d:depots {id: 2}), (t:trucks {id: 7})
        CREATE (t)-[:DEPOT]->(d), (t)-[:VISITS]->(d), (:Van:trucks {id: 9})-[:DEPOT]->(d),
          (:trucks {id: 'spare'})-[:DEPOT]->(d)\
        """);
    database.execute("DELETE FROM depots WHERE id = 2");
    awaitRows(follower, EDGES, "[[7, DEPOT, 1]]");
  }

  @Test
  void aStopThatEachStartCanJudgeIsNotKept() throws Exception {
    Program follower = followFleet();
    database.execute("SET session_replication_role = replica; DELETE FROM depots WHERE id = 1");
    expectStop(follower, "a foreign key does not hold");

    database.execute("UPDATE trucks SET depot_id = 2 WHERE id = 7");

    awaitRows(follow(), EDGES, "[[7, DEPOT, 2], [8, VISITS, 2]]");
  }

  @Test
  void theUsersOwnEdgesOutlastAJoinTablesRows() throws Exception {
    String visits =
        "MATCH (t:trucks)-[v:VISITS]->(x) RETURN t.id, x.id, v.mine ORDER BY t.id, x.id";
    for (String removal : List.of("TRUNCATE visits", "DELETE FROM visits")) {
      Program follower = followFleet();
      write("MATCH (t:trucks {id: 8}) CREATE (t)-[:VISITS {mine: true}]->(:Fair {id: 5})");
      database.execute("INSERT INTO visits VALUES (7, 1), (7, 2)");
      awaitRows(follower, "MATCH (:trucks {id: 7})-[v:VISITS]->() RETURN count(v)", "[[2]]");
      write("MATCH (t:trucks {id: 7}), (d:depots {id: 1}) CREATE (t)-[:VISITS {mine: true}]->(d)");
      database.execute(removal);
      awaitRows(follower, visits, "[[7, 1, true], [8, 5, true]]");
      follower.process().destroyForcibly().waitFor();
      write("MATCH (f:Fair) DETACH DELETE f");
      write("MATCH ()-[v {mine: true}]->() DELETE v");
    }
  }

  @Test
  void aTruncateRemovesNothingOfTheUsersOwn() throws Exception {
    Program follower = followFleet();
    database.execute("INSERT INTO depots VALUES (3), (4); DELETE FROM depots WHERE id = 3");
    database.execute("TRUNCATE visits; INSERT INTO visits VALUES (7, 1), (7, 2), (7, 4)");
    database.execute("DELETE FROM depots WHERE id = 1; UPDATE trucks SET km = 1");
    awaitRows(follower, "MATCH (t:trucks) RETURN min(t.km)", "[[1]]");
    write("CREATE (:depots {id: 'pop-up'}), (:depots {id: 404}), (:Yard:depots {id: 405})");
    write("MATCH (t:trucks {id: 8}), (d:depots {id: 4}) CREATE (t)-[:VISITS {mine: true}]->(d)");

    database.execute("TRUNCATE visits");
    expectStop(follower, "1 more edges of the type VISITS");
    write("MATCH ()-[v:VISITS {mine: true}]->() DELETE v");
    database.execute("TRUNCATE depots CASCADE");
    expectStop(follow(), "1 more vertices labelled depots");
    write("MATCH (d:depots {id: 404}) DELETE d");
    awaitRows(
        follow(), "MATCH (d:depots) RETURN d.id ORDER BY toString(d.id)", "[[405], [pop-up]]");
  }

  @Test
  void aJoinRowTakesNoValueFromTheUsersParallelEdge() throws Exception {
    database.execute(
        FLEET
            + "; ALTER TABLE visits ADD note text; UPDATE visits SET note = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)");
    Program follower = follow().awaitOutput("Following");
    write("MATCH (t)-[:VISITS]->(d) CREATE (t)-[:VISITS {note: 'A plan'}]->(d)");
    database.execute("UPDATE visits SET depot_id = 1");
    awaitRows(follower, "MATCH ()-[v:VISITS]->(:depots {id: 1}) RETURN size(v.note)", "[[6400]]");
  }

  @Test
  void aKeyOfAnotherKindOfTimeGivesAnEdgeUnlessItDependsOnTheZone() throws Exception {
    database.execute(
        """
        CREATE TABLE days (id date PRIMARY KEY); INSERT INTO days VALUES ('2027-01-05'), ('2027-01-06');
        CREATE TABLE runs (id timestamp PRIMARY KEY); INSERT INTO runs SELECT id FROM days;
        CREATE TABLE shifts (id int PRIMARY KEY, day timestamp REFERENCES days, run date REFERENCES runs,
          zoned timestamptz REFERENCES days)\
        """);
    Program follower = follow().awaitOutput("Following");
    String edges = "MATCH (:shifts)-[e]->(to) RETURN type(e), to.id ORDER BY type(e)";
    database.execute("INSERT INTO shifts VALUES (1, '2027-01-05', '2027-01-06', '2027-01-05')");
    awaitRows(follower, edges, "[[DAY, 2027-01-05], [RUN, 2027-01-06 00:00:00]]");
    database.execute("UPDATE shifts SET day = '2027-01-06', run = '2027-01-05'");
    awaitRows(follower, edges, "[[DAY, 2027-01-06], [RUN, 2027-01-05 00:00:00]]");
    assertThat(follower.err()).contains("No edge: public.shifts (zoned)");
  }

  @Test
  void aSharedLabelIsNotForgottenWithTheOtherFollower() throws Exception {
    followFleet().process().destroyForcibly().waitFor();
    write(SHARE_LABELS);
    expectStop(follow("--recopy"), "the follower old has the label");
    write("MATCH (b:AbreastFollower {id: 'old'}) DELETE b");
    expectStop(follow(), "an earlier run stopped");

    // This is all that is left if the other's vertex went under release 0.3.0.
    endAsAnEarlierRelease(followFleet(), "proof");
    write("MATCH (t:trucks {id: 7}) SET t.km = 99");
    expectStop(follow(), "the graph lacks rows of public.trucks or has other values");
  }

  @Test
  void rowsThatASharerMayHaveLeftStopItUntilTheyAreGone() throws Exception {
    endAsAnEarlierRelease(followFleet(), "proof");
    write("CREATE (:depots {id: 404})");
    database.execute("INSERT INTO depots (id) VALUES (405)");
    expectStop(follow(), "vertices labelled depots that PostgreSQL lacks");

    write("MATCH (d:depots {id: 404}) DELETE d");
    awaitRows(follow(), "MATCH (d:depots) WHERE d.id > 400 RETURN d.id", "[[405]]");
  }

  @Test
  void aCopyOfAnEarlierReleaseIsComparedOnce() throws Exception {
    endAsAnEarlierRelease(followFleet(), "rows");
    write("CREATE (:depots {id: 404})");
    Program stopped = follow();
    expectStop(stopped, "vertices labelled depots that PostgreSQL lacks");

    commitAsAdvised(stopped);
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    Program follower = follow().awaitOutput("Following");
    assertThat(follower.err()).doesNotContain("Comparing");
    database.execute("TRUNCATE depots CASCADE");
    expectStop(follower, "1 more vertices labelled depots");
    assertThat(rows("MATCH (d:depots) RETURN count(d)")).hasToString("[[3]]");
  }

  @Test
  void aTruncateBeforeTheFirstComparisonWaitsForTheUsersWord() throws Exception {
    endAsAnEarlierRelease(followFleet(), "rows");
    write("MATCH (b:AbreastFollower) SET b.own_vertices = true");
    write("CREATE (:depots {id: 404})");
    database.execute("TRUNCATE visits");
    Program follower = follow();
    expectStop(follower, "edges of the type VISITS");
    assertThat(rows(EDGES)).hasToString(ALL);
    commitAsAdvised(follower);

    // The word holds only for the tables that the message named.
    database.execute("TRUNCATE depots CASCADE; INSERT INTO depots VALUES (1)");
    follower = follow();
    expectStop(follower, "vertices labelled depots");
    String depots = "MATCH (d:depots) RETURN d.id ORDER BY d.id";
    assertThat(rows(depots)).hasToString("[[1], [2], [404]]");

    write("MATCH (d:depots {id: 404}) DELETE d");
    commitAsAdvised(follower);
    awaitRows(follow(), depots, "[[1]]");
  }

  private void commitAsAdvised(Program stopped) throws Exception {
    String body = stopped.err().replaceFirst("(?s).*abreast commit '(.*)'.*", "$1");
    shell.abreast("commit", url, body).result();
  }

  @Test
  void aFollowerCanGiveUpALabelThatItShares() throws Exception {
    followFleet().process().destroyForcibly().waitFor();
    write(SHARE_LABELS);
    expectStop(follow(), "the follower old has the label");
    expectStop(follow(), "an earlier run stopped");

    Program follower = follow("--recopy", "--mapping", depotsAs("Depot"));

    awaitRows(follower, "MATCH (d:Depot|depots) RETURN count(d)", "[[4]]");
    expectStop(follow("--name", "old"), "shared a label with the follower abreast");
  }

  @Test
  void edgesThatAreLinkedWhileAJoinTableIsReloadedStay() throws Exception {
    Program follower = followFleet();
    database.execute("INSERT INTO trucks SELECT generate_series(100, 5099)");
    awaitRows(follower, "MATCH (t:trucks) RETURN count(t)", "[[5002]]");
    database.execute(
        """
        TRUNCATE visits; INSERT INTO depots SELECT generate_series(3, 20000);
        INSERT INTO visits SELECT 7, id FROM depots\
        """);
    var linked = new AtomicInteger();
    Shell.await(() -> {
      // Each truck gets its first such edge at another moment.
      write(
          "MATCH (t:trucks {id: %d}) CREATE (t)-[:VISITS]->(:Fair {id: t.id})"
              .formatted(100 + linked.getAndIncrement()));
      return !follower.process().isAlive()
          || !rows("MATCH (d:depots {id: 3}) RETURN d.id").isEmpty();
    });
    assertThat(rows("MATCH (f:Fair) WHERE NOT EXISTS { (f)<--() } RETURN f.id")).isEmpty();
    awaitRows(follower, "MATCH ()-[v:VISITS]->(:depots) RETURN count(v)", "[[20000]]");
  }

  @Test
  void aTruncateIsFollowedThoughTheEndsAtOneVertexFitNoList() throws Exception {
    database.execute(
        """
        CREATE TABLE lists (id int PRIMARY KEY); CREATE TABLE pages (id text PRIMARY KEY);
        CREATE TABLE members (list_id int REFERENCES lists, page_id text REFERENCES pages,
          PRIMARY KEY (list_id, page_id));
        INSERT INTO lists VALUES (1), (2);
        INSERT INTO pages SELECT rpad(md5(g::text), 500, 'x') FROM generate_series(1, 35000) g;
        INSERT INTO members SELECT 1, id FROM pages UNION ALL SELECT 2, min(id) FROM pages\
        """);
    Program follower = follow("--in-steps").awaitOutput("Following");
    String count = "MATCH ()-[m:MEMBERS]->() RETURN count(m)";
    awaitRows(follower, count, "[[35001]]");
    database.execute("TRUNCATE members");
    awaitRows(follower, count, "[[0]]");
  }

  @Test
  void aFirstCopyKeepsTheVerticesThatCameWhileItWaited() throws Exception {
    database.execute(FLEET);
    Program follower;
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      follower = follow();
      awaitRows(follower, "MATCH (b:AbreastFollower) RETURN count(b)", "[[1]]");
      write("CREATE (:depots {id: 9})");
    }
    follower.awaitOutput("Following");
    assertThat(rows("MATCH (d:depots) RETURN d.id ORDER BY d.id")).hasToString("[[1], [2], [9]]");
  }

  @Test
  void noClientWritesAmongTheRowsOfAnInterruptedCopyInSteps() throws Exception {
    // The last row stops the copy, after some steps.
    database.execute(
        """
        CREATE TABLE scans (id int PRIMARY KEY, note text);
        INSERT INTO scans SELECT g, repeat('x', 10) FROM generate_series(1, 120000) g;
        INSERT INTO scans VALUES (0, repeat('x', 17000000))\
        """);
    expectStop(follow("--in-steps"), "a value takes over");
    expectStop(follow("--in-steps"), "a value takes over");
    for (String statement :
        List.of(
            "CREATE (:scans {id: -1})",
            "CREATE (:Own:scans {id: -1})",
            "MATCH (s:scans {id: 1}) DELETE s",
            "MATCH (s:scans {id: 1}) CREATE (s)-[:OWN]->(:Own {id: 1})")) {
      assertThatThrownBy(() -> write(statement)).hasMessageContaining("--abandon follow-abreast");
    }
    write("CREATE (:Own {id: 9})");
    assertThat(rows(IS_WHOLE)).hasToString("[[false]]");

    database.execute("DELETE FROM scans WHERE id <> 5");
    awaitRows(
        follow("--in-steps").awaitOutput("Following"),
        "MATCH (s) WHERE s:scans OR s:Own RETURN s.id ORDER BY s.id",
        "[[5], [9]]");
    assertThat(rows(IS_WHOLE)).hasToString("[[true]]");
    write("CREATE (:scans {id: -1})");
  }

  @Test
  void aCopyInStepsThatStartsAgainPassesOverASecondLabel() throws Exception {
    // The last row stops the copy, after some steps. Long ids make several pages of deletes.
    database.execute(
        """
        CREATE TABLE scans (id text PRIMARY KEY, note text);
        INSERT INTO scans SELECT g || repeat('x', 100) FROM generate_series(1, 80000) g;
        INSERT INTO scans VALUES ('last', repeat('x', 17000000))\
        """);
    expectStop(follow("--in-steps"), "a value takes over");
    shell.abreast("jobs", url, "--abandon", "follow-abreast").result();
    write("CREATE (:Own:scans {id: '0'})");
    database.execute("TRUNCATE scans; INSERT INTO scans VALUES ('5')");
    Program follower =
        shell.start(
            "env",
            "ABREAST_JAVA_OPTS=-Xmx128m",
            Shell.LAUNCHER,
            "follow",
            database.url,
            url,
            "--in-steps",
            "--recopy",
            "--delete-own-data");
    awaitRows(
        follower.awaitOutput("Following"),
        "MATCH (s:scans) RETURN s.id ORDER BY s.id",
        "[[0], [5]]");
  }

  @Test
  void aCopyInStepsThatIsNoLongerReservedIsReplacedOnlyOnRequest() throws Exception {
    database.execute(FLEET);
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      interruptAfterClaim("--in-steps");
      shell.abreast("jobs", url, "--abandon", "follow-abreast").result();
      write("CREATE (:depots {id: 9}), (:Own:depots {id: 0})");
      expectStop(follow("--in-steps", "--name", "other"), "already has vertices labelled depots");

      expectStop(follow("--in-steps", "--recopy"), "already has vertices labelled depots");
      Program follower = follow("--in-steps", "--recopy", "--delete-own-data");
      Shell.await(() -> job().isPresent());
      endAsAnEarlierRelease(follower);
    }
    expectStop(follow("--in-steps"), "already has vertices labelled depots");
    follow("--in-steps", "--recopy", "--delete-own-data").awaitOutput("Following");
    assertThat(rows("MATCH (d:depots) RETURN d.id ORDER BY d.id")).hasToString("[[0], [1], [2]]");
  }

  @Test
  void anEarlierReleasesBookmarkIsAdoptedOnceAndAClearedGraphIsNotFollowed() throws Exception {
    endAsAnEarlierRelease(followFleet());
    String lsn = rows("MATCH (b:AbreastFollower) RETURN b.lsn").getFirst().getFirst().toString();
    database.execute("UPDATE trucks SET depot_id = 2 WHERE id = 7");
    Program follower = follow();
    awaitRows(follower, EDGES, "[[7, DEPOT, 2], [8, VISITS, 2]]");
    assertThat(follower.err()).doesNotContain("Copied", "Comparing");
    assertThat(rows(IS_WHOLE)).hasToString("[[true]]");
    assertThat(rows("MATCH (b:AbreastFollower {lsn: %s}) RETURN b".formatted(lsn)))
        .as("what the earlier release guards on")
        .isEmpty();

    write("MATCH (v) DETACH DELETE v");
    database.execute("INSERT INTO depots VALUES (3)");
    expectStop(follower, "its job has been abandoned");
    expectStop(follow(), "belongs to another graph");
    assertThat(rows("MATCH (v) RETURN v")).isEmpty();
  }

  @Test
  void aCopyWithoutNullMarksKeepsTheUsersOnlyEdge() throws Exception {
    endAsAnEarlierRelease(followEdgesOnly());
    write(LINK_UNMARKED);
    Program follower = follow().awaitOutput("Following");
    database.execute("UPDATE trucks SET km = 5");
    expectStop(follower, "though its foreign key was NULL");
    assertThat(rows(EDGES)).hasToString("[[7, DEPOT, 1], [8, DEPOT, 1]]");
  }

  /** The new row's mark is one that a release from 0.9.2 on gives to an older copy. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE trucks SET km = 5",
        "UPDATE trucks SET depot_id = 2 WHERE id = 8",
        "UPDATE trucks SET depot_id = 2 WHERE id = 8; UPDATE trucks SET depot_id = 1",
        "DELETE FROM trucks WHERE id = 9; UPDATE trucks SET depot_id = 2 WHERE id = 8; ALTER TABLE trucks ALTER depot_id SET NOT NULL"
      })
  void theFirstBacklogOfACopyWithoutNullMarksRemovesNoEdgeOfTheUser(String backlog)
      throws Exception {
    Program earlier = followEdgesOnly();
    database.execute("INSERT INTO trucks VALUES (9, 0, NULL)");
    awaitRows(earlier, "MATCH (t:trucks {id: 9}) RETURN t._null_depot_id", "[[true]]");
    endAsAnEarlierRelease(earlier);
    write(LINK_UNMARKED);
    database.execute(backlog);
    expectStop(follow(), "(1 of the type DEPOT), such as [\"trucks\",8] to [\"depots\",1]");
    assertThat(rows(EDGES)).hasToString("[[7, DEPOT, 1], [8, DEPOT, 1]]");
  }

  @Test
  void aKeyThatMovesInTheFirstBacklogIsFollowedOnTheUsersWord() throws Exception {
    endAsAnEarlierRelease(followEdgesOnly());
    database.execute("UPDATE trucks SET depot_id = nullif(id - 7, 0)");
    Program stopped = follow();
    expectStop(stopped, "such as [\"trucks\",7]");
    commitAsAdvised(stopped);
    awaitRows(follow(), EDGES, "[[8, DEPOT, 1]]");
  }

  @Test
  void marksThatATakeoverHasAddedProveNothingOfTheCopy() throws Exception {
    endAsAnEarlierRelease(followEdgesOnly());
    write("MATCH (b:AbreastFollower) SET b.added_marks = true");
    database.execute("UPDATE trucks SET depot_id = 2 WHERE id = 7");
    expectStop(follow(), "such as [\"trucks\",7]");
  }

  @Test
  void anAdoptedCopyWithItsNullMarksFollowsAKeyThatBecameNull() throws Exception {
    endAsAnEarlierRelease(followEdgesOnly("INSERT INTO trucks VALUES (9, 0, NULL)"));
    database.execute("UPDATE trucks SET depot_id = nullif(id - 7, 0) WHERE id < 9");
    awaitRows(follow(), EDGES, "[[8, DEPOT, 1]]");
  }

  @Test
  void anAdoptedCopyFollowsAKeyThatWasNeverNull() throws Exception {
    endAsAnEarlierRelease(
        followEdgesOnly(
            "UPDATE trucks SET depot_id = 1", "ALTER TABLE trucks ALTER depot_id SET NOT NULL"));
    database.execute("UPDATE trucks SET depot_id = 2");
    awaitRows(follow(), EDGES, "[[7, DEPOT, 2], [8, DEPOT, 2]]");
  }

  private Program followEdgesOnly(String... beforeCopy) throws Exception {
    database.execute(FLEET);
    for (String statement : beforeCopy) {
      database.execute(statement);
    }
    Path mapping =
        Files.writeString(
            shell.folder.resolve("edges.json"),
            """
            {"tables": {"public.depots": {"label": "depots"},
              "public.trucks": {"label": "trucks", "properties": {"km": "km"}, "edges": {"depot_id": "DEPOT"}}}}\
            """);
    return follow("--mapping", mapping).awaitOutput("Following");
  }

  @Test
  void aCopyReadsEveryCharacterOfAKeyAsTheStreamDoes() throws Exception {
    database.execute(
        """
        CREATE TABLE tags (id text PRIMARY KEY, note text);
        CREATE TABLE posts (id serial PRIMARY KEY, tag text REFERENCES tags);
        INSERT INTO tags SELECT prefix || chr(i) FROM generate_series(1, 127) i, unnest(ARRAY['', chr(92)]) prefix;
        INSERT INTO tags VALUES ('', ''), ('Köln', NULL)\
        """);
    Program follower = follow().awaitOutput("Following");
    database.execute("INSERT INTO posts (tag) SELECT id FROM tags");
    awaitRows(
        follower,
        "MATCH (p:posts)-->(t) WHERE p.tag = t.id RETURN count(t), count(t.note)",
        "[[256, 1]]");
  }

  private void interruptAfterClaim(Object... options) throws Exception {
    var before = job();
    Program follower = follow(options);
    Shell.await(() -> !job().equals(before) || !follower.process().isAlive());
    follower.process().destroyForcibly().waitFor();
  }

  private Path depotsAs(String label) throws Exception {
    return Files.writeString(
        shell.folder.resolve(label + ".json"),
        "{\"tables\":{\"public.depots\":{\"label\":\"%s\"}}}".formatted(label));
  }

  private Program followFleet() throws Exception {
    database.execute(FLEET);
    Program follower = follow("--recopy").awaitOutput("Following");
    awaitRows(follower, EDGES, ALL);
    return follower;
  }
}
