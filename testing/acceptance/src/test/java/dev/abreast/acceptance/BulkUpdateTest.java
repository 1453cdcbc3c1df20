package dev.abreast.acceptance;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.model.Job;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.BulkUpdate;
import dev.abreast.transfer.JobRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BulkUpdateTest extends InShell {
  private static final String COUNT_UP = "SET t.n = coalesce(t.n, 0) + 1";

  @AutoClose
  private final Client client =
      Client.builder(List.of(at(0), at(1), at(2)))
          .timeout(Duration.ofSeconds(Shell.TIMEOUT_SECONDS))
          .connect();

  @Test
  void theManualsUpdatesDoWhatTheySay() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run(
        "UNWIND range(1, 300) AS i CREATE (:Truck {id: i, miles: 1000}), (:Load {carrier: i % 3}), (:Scan {id: -i, at: i})");
    run(
        "CREATE (:Van:Truck {id: 1, miles: 1000}), (:Truck {id: '', miles: 1000}), (:Truck {id: 'new'})");

    shell
        .script(
            Document.read("docs/bulk-updates.md", port, port).examples().getFirst().text(),
            at(0),
            "")
        .result();

    assertThat(row("MATCH (t:Truck) RETURN count(t.km), min(t.km), max(t.km), count(t.miles)"))
        .containsExactly(302L, 1609.0, 1609.0, 0L);
    assertThat(row("MATCH ()-[b:BY]->(c) RETURN count(b), count(DISTINCT c)"))
        .containsExactly(300L, 3L);
    assertThat(row("MATCH (s:Scan) RETURN count(s), min(s.at)")).containsExactly(201L, 100L);

    update("MATCH (t)", COUNT_UP).result();
    assertThat(row("MATCH (t) RETURN collect(DISTINCT [t.n])"))
        .containsExactly(List.of(List.of(1L)));
    update("MATCH ()-[t:BY]->()", COUNT_UP).result();
    assertThat(row("MATCH ()-[t]->() RETURN sum(t.n), max(t.n)")).containsExactly(300L, 1L);
    update(
            "MATCH (s:Scan) CALL { WITH s MATCH (c:Carrier {id: 0}) SET c.n = c.n + 1 SET s.number = c.n } IN TRANSACTIONS")
        .result();
    assertThat(row("MATCH (s:Scan) RETURN count(DISTINCT s.number)")).containsExactly(201L);
    update("MATCH (n) CALL (n) { DETACH DELETE n } IN TRANSACTIONS").result();
    assertThat(row("MATCH (n) RETURN count(n)")).containsExactly(0L);
  }

  @Test
  void itCountsEachVertexOnceWhateverIdsAndLabelsTheyShare() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run(
        "UNWIND range(1, 100) AS i CREATE (:Truck {id: i}), (:Van:Truck {id: i, small: true}), (:Cart:Truck {id: i, small: true})");

    assertThat(update("MATCH (t:Truck)", COUNT_UP).result()).contains("for 300 vertices");
    assertThat(update("MATCH (t:Truck) WHERE t.small", COUNT_UP).result())
        .contains("for 200 vertices");
    assertThat(update("MATCH (t) WHERE t.small", COUNT_UP).result()).contains("for 200 vertices");
    assertThat(row("MATCH (t) RETURN sum(t.n)")).containsExactly(700L);
  }

  @Test
  void itStopsBeforeAVertexThatIsRefusedAndGoesOnWithACorrectedStatement() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("UNWIND range(1, 500) AS i CREATE (:Truck {id: i, axles: 333 - i})");

    Program refused = update("MATCH (t:Truck)", COUNT_UP + ", t.load = 40 / t.axles");

    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains("at the id 333");
    assertThat(row("MATCH (t:Truck) RETURN sum(t.n)")).containsExactly(332L);
    String name = refused.err().replaceAll("(?s).*--name ", "").strip();
    assertThat(update("MATCH (t:Truck)", COUNT_UP, "--name", name).result())
        .contains("500 vertices");
    assertThat(row("MATCH (t) RETURN count(t), sum(t.n), max(t.n)"))
        .containsExactly(500L, 500L, 1L);
  }

  @Test
  void noStatementMeetsItsPlaceAndAfterAnEmptiedGraphItAsks() throws Exception {
    shell.loneVoter("data", port);
    String trucks = "UNWIND range(1, 200) AS i CREATE (t:Truck {id: i, axles: 120 - i})-[:IN]->(t)";
    String[] counting = {"MATCH (t:Truck)", COUNT_UP + ", t.load = 40 / t.axles"};
    run(trucks);
    assertRefused("at the id 120", counting);
    run("MATCH (n) DETACH DELETE n");
    run(trucks);
    String job = JobRecords.readAll(client).getFirst().name();
    assertRefused("--abandon " + job, counting);
    shell.abreast("jobs", url, "--abandon", job).result();
    assertRefused("at the id 120", counting);
    assertThat(row("MATCH (t) RETURN sum(t.n), max(t.n)")).containsExactly(119L, 1L);

    run("MATCH (n) DETACH DELETE n");
    run(trucks + " SET t.n = CASE WHEN i < 120 THEN 1 END");
    Program asking = update(counting);
    assertThat(asking.exitCode()).isEqualTo(2);
    String goOn = asking.err().replaceFirst("(?s).*abreast commit '(.*)'.*", "$1");
    shell.abreast("commit", url, goOn).result();

    run("MATCH (n) WHERE NOT (n)--() DELETE n");
    run("MATCH (t:Truck) SET t.axles = 2");
    assertThatThrownBy(() -> run("CREATE (:_Update {id: 'of an earlier release'})"))
        .hasMessageContaining("reserved");
    update(counting).result();

    assertThat(row("MATCH (t) RETURN sum(t.n), max(t.n)")).containsExactly(200L, 1L);
    assertThat(JobRecords.readAll(client)).isEmpty();
  }

  @Test
  void aRunThatGoesOnTakesAFurtherLabelForNoSignThatAVertexIsDone() throws Exception {
    shell.loneVoter("data", port);
    run(
        "UNWIND range(1, 20) AS i CREATE (:Car {id: i, axles: 12 - i})-[:BY]->(:Driver {id: i}), (:Van:Car {id: i, axles: 2})-[:BY]->(:Driver {id: -i})");
    String[] paying = {
      "MATCH (v)-[:BY]->(t:Driver)", "SET v.load = 40 / v.axles, t.n = coalesce(t.n, 0) + 1"
    };
    assertRefused("at the id 12", paying);
    run("MATCH (c:Car) SET c.axles = 2");

    update(paying).result();

    assertThat(row("MATCH (t:Driver) RETURN sum(t.n), max(t.n)")).containsExactly(40L, 1L);
  }

  @Test
  void aRunThatBeganBeforeAnotherEndedChangesNothing() throws Exception {
    shell.loneVoter("data", port);
    run("CREATE (:Truck {id: 1})");
    long beganMillis = System.currentTimeMillis();
    update("MATCH (t:Truck)", COUNT_UP).result();

    var statement = BulkStatement.parse("MATCH (t:Truck)\n" + COUNT_UP);
    var late = new BulkUpdate(client, statement, Map.of(), null, _ -> {});
    assertThatThrownBy(() -> late.run(beganMillis, _ -> {})).hasMessageContaining("has ended");

    update("MATCH (t:Truck)", COUNT_UP).result();
    assertThat(row("MATCH (t) RETURN t.n")).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MATCH", "OPTIONAL MATCH"})
  void aVertexThatAnotherWriterMovesIsChangedOnce(String clause) throws Exception {
    shell.loneVoter("data", port);
    run("UNWIND range(1, 300) AS i CREATE (:Truck {id: i})<-[:DRIVES]-(:Driver {id: i, pay: 0})");
    String link = "MATCH (d:Driver {id: %d}), (t:Truck {id: %d}) CREATE (d)-[:DRIVES]->(t)";
    String unlink = "MATCH (:Driver {id: %d})-[e]->() DELETE e";
    var hasMoved = new AtomicBoolean();
    HoldingLink.Moment move =
        _ -> {
          if (batches() > 0 && !hasMoved.getAndSet(true)) {
            // From a truck that is done, between two that are not, and to a second one.
            List.of(unlink.formatted(1), link.formatted(1, 300)).forEach(this::run);
            List.of(unlink.formatted(299), link.formatted(299, 298)).forEach(this::run);
            List.of(link.formatted(2, 297), link.formatted(296, 295)).forEach(this::run);
          }
          return false;
        };
    try (var way = new HoldingLink(port, move)) {
      Program update =
          shell.abreast(
              "update",
              way.url(),
              "MATCH (t:Truck) " + clause + " (t)<-[:DRIVES]-(d:Driver)",
              "CALL (t, d) { SET t.paid = true, d.pay = d.pay + 100 } IN TRANSACTIONS OF 5 ROWS");
      update.result();
      assertThat(update.err()).contains("Left out 3 rows");
    }

    assertThat(row("MATCH (d:Driver) RETURN min(d.pay), max(d.pay)")).containsExactly(100L, 100L);
    assertThat(row("MATCH (t:Truck) WHERE t.id <> 299 RETURN count(t.paid)")).containsExactly(299L);
  }

  @Test
  void aCorrectedStatementMustGoThroughTheSameVertices() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("UNWIND range(1, 200) AS i CREATE (t:Truck:Asset {id: i})-[:TOWS]->(t)");
    String match = "MATCH (t:Asset)-->(u:Asset)";
    assertThat(update("--name=n", match, COUNT_UP + ", t.a = 1 / (t.id - 120)").exitCode()).isOne();

    assertRefused("goes through", "--name=n", "MATCH (t:Asset&!Scrapped)", COUNT_UP);
    assertRefused("goes through", "--name=n", "MATCH (u:Asset)<--(t:Asset)", "SET u.n = 5");

    update("--name=n", match + " WHERE NOT t:Scrapped", COUNT_UP).result();
    assertThat(row("MATCH (t) RETURN sum(t.n), max(t.n)")).containsExactly(200L, 1L);
  }

  @Test
  void aBookmarkOfTheFirstFormatServesOnlyWhereItsPlaceIsClear() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("UNWIND range(1, 10) AS i CREATE (:Truck {id: i}), (:Cart:Truck {id: i})");
    run(
        "CREATE (:_Update {id: 'n', format: 1, run: 'r', place: ['Truck', 4], passed: 4, matched: 4, finished: false})");

    assertRefused("0.9.0", "--name=n", "MATCH (t)", COUNT_UP);
    assertRefused("0.9.0", "--name=n", "MATCH (t:Truck)", COUNT_UP);

    run("MATCH (c:Cart) DELETE c");
    update("--name=n", "MATCH (t:Truck)", COUNT_UP).result();
    assertThat(row("MATCH (t {n: 1}) RETURN count(t), min(t.id)")).containsExactly(6L, 5L);
  }

  @Test
  void theGraphDecidesWhetherTwoVerticesMayBeOne() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("UNWIND range(1, 60) AS i CREATE (:Folder {id: i})-[:IN]->(:Folder {id: 1000 + i})");
    String deleteEmpty =
        "MATCH (f:Folder) OPTIONAL MATCH (f)<-[:IN]-(child) WITH f, child WHERE child IS NULL DETACH DELETE f";

    assertRefused("two updates", deleteEmpty);
    assertThat(row("MATCH (v) RETURN count(v)")).containsExactly(120L);

    run("MATCH ()-[r:IN]->(f) DELETE r CREATE (:File)-[:IN]->(f)");
    update(deleteEmpty).result();
    assertThat(row("MATCH (f:Folder) RETURN count(f), min(f.id)")).containsExactly(60L, 1001L);
  }

  @Test
  void itAsksAboutMoreVerticesThanOneReadCanHold() throws Exception {
    shell
        .start(
            "env",
            "ABREAST_JAVA_OPTS=-Xmx256m",
            Shell.LAUNCHER,
            "node",
            "--data",
            "data",
            "--listen",
            "127.0.0.1:" + port,
            "--voters",
            "127.0.0.1:" + port)
        .awaitOutput("serves clients");
    for (int first = 0; first < 500_000; first += 2000) {
      run(
          "UNWIND range(%d, %d) AS i CREATE (:Order {id: i})-[:HAS]->(:Item {id: i})"
              .formatted(first, first + 1999));
    }
    String archive =
        "MATCH (o:Order) WHERE o.id % 1000 = 0 OPTIONAL MATCH (o)-[:HAS]->(i:Item) CREATE (:Archive {item: i.id}) DETACH DELETE o, i";

    // It has the same id as the last vertex of a page.
    run("CREATE (:Order {id: 'a'})-[:HAS]->(:Kit:Item {id: 9999})<-[:HAS]-(:Order {id: 'b'})");
    assertRefused("two updates", archive);

    run("MATCH (k:Kit)<--(o) DETACH DELETE k, o");
    assertThat(update(archive).result()).contains("for 500 vertices");
    assertThat(row("MATCH (i:Item) RETURN count(i)")).containsExactly(499_500L);
  }

  @Test
  void aRefusalTellsOfAQuestionThatFailed() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("CREATE (:Order {id: 0})");

    assertRefused(
        "a read that was to check it failed",
        "MATCH (o:Order) UNWIND range(0, 1 / o.id) AS n CALL (n) { MATCH (p:Part) WHERE p.n > n SET p.n = n } IN TRANSACTIONS");
  }

  @Test
  void itMatchesADeletedVertexAsOneCommitDoes() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("CREATE (:Truck {id: 1})-[:HAS]->(:Slot {id: 1})");

    update("MATCH (t:Truck)-[:HAS]->(s:Slot) DETACH DELETE t WITH t, s MATCH (t) SET s.n = 1")
        .result();

    assertThat(row("MATCH (v) RETURN count(v), count(v.n)")).containsExactly(1L, 0L);
  }

  @Test
  void itsOwnNamesDoNotMeetThoseOfTheStatement() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    run("CREATE (:Truck {id: 1})");

    update(
            "-pthe ids=3",
            "-pthe label=4",
            "MATCH (`the vertex`) UNWIND [2] AS `the id` UNWIND [1] AS `its id`",
            "SET `the vertex`.n = [`its id`, `the id`, $`the ids`, $`the label`]")
        .result();

    assertThat(row("MATCH (t) RETURN t.n")).containsExactly(List.of(1L, 2L, 3L, 4L));
  }

  @Test
  void itDeletesFromAFullGraph() throws Exception {
    Program node = shell.loneVoter("data", port);
    for (int first = 0; first < 40_000; first += 2000) {
      run("UNWIND range(1, 2000) AS i CREATE (:Scan {id: %d + i, at: i})".formatted(first));
    }
    node.process().destroyForcibly().waitFor();
    shell.loneVoter("data", port, "--graph-mib", 1);
    assertRefused("graph_full", "MATCH (t:Scan)", COUNT_UP);

    assertThat(update("MATCH (s:Scan {at: 0}) DELETE s").result()).contains("for 0 vertices");
    update("MATCH (s:Scan) WHERE s.at <= 60 CALL (s) { DELETE s } IN TRANSACTIONS OF 1 ROW")
        .result();

    assertThat(row("MATCH (s) RETURN count(s), min(s.at)")).containsExactly(38_800L, 61L);
  }

  @Test
  void whatDependsOnTheOrderOfRowsTakesThemInOrder() throws Exception {
    shell.loneVoter("data", port);
    run("CREATE (d:Depot {id: 1}), (:Truck {id: 1})-[:AT]->(d), (:Truck {id: 2})-[:AT]->(d)");
    update("MATCH (t:Truck)-[:AT]->(d:Depot) SET t.seen = true, d.last = t.id").result();
    assertThat(row("MATCH (v) RETURN count(v.seen), max(v.last)")).containsExactly(2L, 2L);
  }

  @Test
  void itEndsOnlyOnceItsJobHas() throws Exception {
    Program node = shell.loneVoter("data", port);
    run("CREATE (:Truck {id: 1})");
    CountDownLatch hasFailed = new CountDownLatch(1);
    try (Client hasty = Client.builder(List.of(at(0))).timeout(Duration.ofSeconds(10)).connect()) {
      var statement = BulkStatement.parse("MATCH (t:Truck) " + COUNT_UP);
      var update =
          new BulkUpdate(
              hasty,
              statement,
              Map.of(),
              null,
              line -> {
                if (line.contains("has yet to end")) {
                  hasFailed.countDown();
                }
              });
      var running =
          new FutureTask<>(() -> {
            update.run(0, _ -> node.process().destroyForcibly().onExit().join());
            return true;
          });
      Thread.startVirtualThread(running);
      assertThat(hasFailed.await(Shell.TIMEOUT_SECONDS, SECONDS)).isTrue();
      shell.loneVoter("data", port);
      running.get(Shell.TIMEOUT_SECONDS, SECONDS);
    }

    assertThat(row("MATCH (v) RETURN count(v), sum(v.n)")).containsExactly(1L, 1L);
  }

  @Test
  void eachVertexComesOnceThoughRunsRaceAndTheyAndTheLeaderAreKilled() throws Exception {
    long trucks = 400_000;
    shell.cluster(port, "--voters", 3, "--replicas", 0);
    for (long id = 0; id < trucks; ) {
      CommitBuilder some = new CommitBuilder();
      for (int i = 0; i < 20_000; i++, id++) {
        some.put(new VertexId("Truck", id % 2 == 0 ? id : "t" + id));
      }
      client.commit(some.build()).join();
    }
    for (int round = 0; round < 3; round++) {
      long enough = batches() + 400;
      List<Program> rivals =
          List.of(update("MATCH (t:Truck)", COUNT_UP), update("MATCH (t:Truck)", COUNT_UP));
      Shell.await(() -> batches() > enough);
      if (round == 1) {
        killLeader();
      }
      for (Program rival : rivals) {
        rival.process().destroyForcibly().waitFor();
      }
    }

    Program last = update("MATCH (t:Truck)", COUNT_UP);

    assertThat(last.result()).contains("400,000 vertices");
    assertThat(last.err()).contains("Going on");
    assertThat(row("MATCH (t) RETURN count(t), sum(t.n), max(t.n)"))
        .containsExactly(trucks, trucks, 1L);
  }

  private long batches() {
    return JobRecords.readAll(client).stream().mapToLong(Job::position).sum();
  }

  private void killLeader() throws Exception {
    Shell.await(() -> {
      for (int node = 0; node < 3; node++) {
        if (Wire.json(Wire.http(port(node), "/v1/status", null).body())
            .path("role")
            .asString()
            .equals("leader")) {
          shell.killClusterNode(node);
          return true;
        }
      }
      return false;
    });
  }

  private void assertRefused(String reason, String... arguments) throws Exception {
    Program refused = update(arguments);
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains(reason);
  }

  private Program update(String... arguments) throws Exception {
    List<Object> all =
        new ArrayList<>(
            List.of(
                "update",
                "--timeout",
                Shell.TIMEOUT_SECONDS,
                "--url",
                String.join(",", at(0), at(1), at(2))));
    all.addAll(List.of(arguments));
    return shell.abreast(all.toArray());
  }

  private void run(String statement) {
    client.commit(new CommitBuilder().cypher(statement, Map.of()).build()).join();
  }

  private List<Object> row(String query) {
    return client.query(Map.of("m", new Member(query))).join().rows("m").getFirst();
  }
}
