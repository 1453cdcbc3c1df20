package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class BulkUpdateTest extends InShell {
  private static final String COUNT_UP = "SET t.n = coalesce(t.n, 0) + 1";
  private static final String PASSED = "MATCH (b:_Update) RETURN sum(b.passed)";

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
      long enough = (Long) row(PASSED).getFirst() + 20_000;
      List<Program> rivals =
          List.of(update("MATCH (t:Truck)", COUNT_UP), update("MATCH (t:Truck)", COUNT_UP));
      Shell.await(() -> (Long) row(PASSED).getFirst() > enough);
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
