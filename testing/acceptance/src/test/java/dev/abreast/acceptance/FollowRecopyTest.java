package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new copy over an earlier one, beside the user's own data. */
final class FollowRecopyTest extends WithDatabase {
  private static final String EDGES =
      "MATCH (a)-[e]->(b) RETURN a.id, type(e), b.id, properties(e) ORDER BY a.id, type(e), b.id";

  @BeforeEach
  void copyOnce() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        """
        CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2), (3);
        CREATE TABLE bikes (id int PRIMARY KEY, fault text, pin int, dock_id int REFERENCES docks);
        INSERT INTO bikes VALUES (7, 'flat', 1234, 1), (8, NULL, NULL, 3);
        CREATE TABLE visits (bike_id int REFERENCES bikes, dock_id int REFERENCES docks, n int,
          PRIMARY KEY (bike_id, dock_id));
        INSERT INTO visits VALUES (7, 1, 5), (7, 2, 6)\
        """);
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    write(
        """
        MATCH (b:bikes {id: 7})-[v:VISITS]->(:docks {id: 1}) SET b.note = 'own', v.note = 'own'
        CREATE (:Ticket {id: 0})-[:ABOUT]->(b), (b)-[:DOCK]->(:Shed {id: 9})\
        """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--name=abreast", "--in-steps"})
  void itMendsTheRowsAndLeavesTheUsersData(String option) throws Exception {
    database.execute(
        """
        DELETE FROM bikes WHERE id = 8; DELETE FROM docks WHERE id = 3;
        UPDATE bikes SET fault = NULL, dock_id = 2; ALTER TABLE bikes DROP pin;
        DELETE FROM visits WHERE dock_id = 2; UPDATE visits SET n = NULL;
        CREATE TABLE racks (id int PRIMARY KEY)\
        """);
    // An attempt that is interrupted must not make the next one forget the column pin.
    try (Connection open = database.connect();
        Statement statement = open.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      Program interrupted = follow("--recopy", option);
      awaitRows(interrupted, "MATCH (f:AbreastFollower) RETURN f.lsn", "[[-1]]");
      interrupted.process().destroyForcibly().waitFor();
    }
    assertThat(job().orElseThrow().closesGraph()).isEqualTo(option.equals("--in-steps"));
    assertThatThrownBy(() -> write("CREATE (:racks {id: 1})")).hasMessageContaining("reserved");

    follow(option).awaitOutput("Following");

    assertThat(job().orElseThrow().closesGraph()).isFalse();
    assertThat(rows("MATCH (b:bikes) RETURN b.id, b.note, b.dock_id, size(keys(b))"))
        .hasToString("[[7, own, 2, 3]]");
    assertThat(rows("MATCH (d:docks) RETURN d.id")).hasToString("[[1], [2]]");
    assertThat(rows(EDGES))
        .hasToString(
            "[[0, ABOUT, 7, {}], [7, DOCK, 2, {}], [7, DOCK, 9, {}], [7, VISITS, 1, {note=own}]]");
  }

  @Test
  void itDeletesTheUsersDataOnlyOnRequest() throws Exception {
    List<List<Object>> edges = rows(EDGES);
    Path renamed = shell.folder.resolve("renamed.json");
    Files.writeString(renamed, follow("--print-mapping").result().replace("\"bikes\"", "\"Bike\""));
    expectStop(follow("--recopy", "--mapping", renamed), "lacks the label bikes");
    database.execute("ALTER TABLE bikes ADD note text");
    expectStop(follow("--recopy"), "your own property note");
    write("CREATE (:docks {id: 'on order'})");
    expectStop(follow("--recopy"), "1 more vertices labelled docks");
    database.execute("CREATE TABLE \"Ticket\" (id int PRIMARY KEY)");
    expectStop(follow("--recopy"), "already has vertices labelled Ticket");
    assertThat(rows(EDGES)).isEqualTo(edges);
    assertThat(job().orElseThrow().position()).isPositive();

    follow("--recopy", "--delete-own-data").awaitOutput("Following");

    assertThat(rows("MATCH (v:Ticket|docks) RETURN v.id")).hasToString("[[1], [2], [3]]");
  }

  @Test
  void theUsersDataAtEdgesGoesOnlyOnRequest() throws Exception {
    database.execute("ALTER TABLE docks RENAME TO stations");
    expectStop(follow("--recopy"), "VISITS from bikes to docks have your own property note");
    write("MATCH (t:Ticket), (d:docks {id: 1}) CREATE (t)-[:DOCK]->(d)");
    expectStop(follow("--recopy"), "lacks the label docks");
    database.execute("ALTER TABLE stations RENAME TO docks; ALTER TABLE visits RENAME TO stays");
    expectStop(follow("--recopy"), "note, which a new copy would delete");
    database.execute("ALTER TABLE stays RENAME TO visits; ALTER TABLE visits ADD note text");
    expectStop(follow("--recopy"), "note, which a new copy would overwrite");
    database.execute("ALTER TABLE bikes ADD note text");

    follow("--recopy", "--delete-own-data").awaitOutput("Following");

    assertThat(rows("MATCH (b:bikes)-[v:VISITS]->(:docks {id: 1}) RETURN b.note, v.note"))
        .hasToString("[[null, null]]");
  }

  @Test
  void edgesToATableWhoseNameAnotherHasTakenGo() throws Exception {
    database.execute("DROP TABLE visits; CREATE TABLE docks_old (id int PRIMARY KEY)");
    Program follower = follow("--recopy", "--delete-own-data").awaitOutput("Following");
    follower.process().destroyForcibly().waitFor();
    database.execute(
        """
        DROP TABLE docks_old; ALTER TABLE docks RENAME TO docks_old;
        CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2), (3);
        ALTER TABLE bikes DROP CONSTRAINT bikes_dock_id_fkey, ADD FOREIGN KEY (dock_id) REFERENCES docks;
        UPDATE bikes SET dock_id = 2\
        """);

    follow("--recopy").awaitOutput("Following");

    assertThat(rows("MATCH (b:bikes)-[:DOCK]->(d:docks) RETURN b.id, d.id"))
        .hasToString("[[7, 2], [8, 2]]");
  }

  @Test
  void theOptionIsSpentByOneCopy() throws Exception {
    Program follower = follow("--recopy").awaitOutput("Following");
    write("MATCH (f:AbreastFollower) DELETE f");
    database.execute("UPDATE bikes SET pin = 1");
    expectStop(follower, "its vertex");

    follower = follow("--recopy").awaitOutput("Following");
    shell.abreast("jobs", url, "--abandon", "follow-abreast").result();
    database.execute("UPDATE bikes SET pin = 2");
    expectStop(follower, "its job has been abandoned");

    expectStop(follow("--recopy"), "--delete-own-data");
    follow("--recopy", "--delete-own-data").awaitOutput("Following");
    assertThat(rows("MATCH (:Ticket)-->(b) RETURN b.note, b.pin")).hasToString("[[own, 2]]");
  }

  @Test
  void anExportThatIsImportedOverAnOlderOneNeedsANewCopy() throws Exception {
    shell.abreast("export", "graph.jsonl", url).result();
    write("MATCH (d:docks {id: 1}), (b:bikes {id: 8}) CREATE (b)-[:DOCK]->(d)");

    var offline = shell.abreast("import", "graph.jsonl", "graph.jsonl", "--data", "other");
    expectStop(offline, "only the newest export");
    assertThat(shell.abreast("import", "graph.jsonl", url).exitCode()).isZero();

    expectStop(follow(), "an export was imported");
    follow("--recopy").awaitOutput("Following");
    assertThat(rows("MATCH (:bikes {id: 8})-->(d) RETURN d.id")).hasToString("[[3]]");
  }
}
