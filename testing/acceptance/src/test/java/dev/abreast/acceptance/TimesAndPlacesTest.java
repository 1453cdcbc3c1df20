package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Member;
import dev.abreast.model.Point;
import dev.abreast.model.Update;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * Dates, times, durations, points and second labels, from a client through a real cluster and back.
 */
class TimesAndPlacesTest extends InShell {
  private static final VertexId LOAD = new VertexId("Load", 1);
  private static final Instant PACKED = Instant.parse("2027-01-05T14:30:00.123456789Z");
  private static final Map<String, Object> VALUES =
      Map.of(
          "packed", DateTime.of(PACKED),
          "zoned", DateTime.parse("2027-07-05T14:30+02:00[Europe/Berlin]"),
          "local", LocalDateTime.parse("2027-01-05T14:30"),
          "days", List.of(LocalDate.parse("2027-01-05"), LocalDate.parse("-0044-03-15")),
          "opens", OffsetTime.parse("08:00-03:30"),
          "closes", LocalTime.parse("17:00"),
          "takes", IsoDuration.parse("P1M2DT-0.5S"),
          "at", Point.geographic(52.5, 13.4));

  private static final List<String> LABELS = List.of("Cooled", "Urgent");

  record Packed(Instant packed) {}

  @Test
  void theyGoThroughCommitsIndexesTheFeedBackupsAndExports() throws Exception {
    var cluster = shell.cluster(port);
    try (Client client = Client.connect("127.0.0.1:" + (port + 3))) {
      var fed = new CompletableFuture<List<Change>>();
      client.changes(
          0,
          revision -> {
            if (!revision.changes().isEmpty()) {
              fed.complete(revision.changes());
            }
          });
      Commit put =
          new Commit(
              List.of(),
              List.of(new Change.Put(LOAD, Update.setting(VALUES).addingLabels(LABELS))));
      client.commit(put).join();
      assertThat(fed.get(60, TimeUnit.SECONDS)).isEqualTo(put.changes());
      client.commit(new CommitBuilder().ifExists(LOAD, Map.of("packed", PACKED)).build()).join();
    }
    assertStored();
    shell.abreast("backup", url, "saved").result();
    shell.abreast("export", url, "graph.jsonl").result();

    for (String[] command : new String[][] {{"restore", "saved"}, {"import", "graph.jsonl"}}) {
      cluster.process().destroy();
      cluster.exitCode();
      cluster =
          shell
              .abreast("cluster", "--dir", command[0], "--port", port, "--voters", 1)
              .awaitOutput("The cluster is ready");
      shell.abreast(command[0], url, command[1]).result();
      assertStored();
    }
  }

  @Test
  void aLoadTurnsLateWithNoWrite() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Client client = Client.connect("127.0.0.1:" + port)) {
      long now = client.commit(new CommitBuilder().build()).join().timeMillis();
      Instant due = Instant.ofEpochMilli(now + 3000);
      client.commit(new CommitBuilder().put(LOAD, load -> load.set("due", due)).build()).join();

      var lateAt = new CompletableFuture<Long>();
      client.watch(
          Map.of("late", new Member("MATCH (l:Load) WHERE l.due < datetime() RETURN l.id")),
          state -> {
            if (!state.rows("late").isEmpty()) {
              lateAt.complete(state.timeMillis());
            }
          });
      assertThat(lateAt.get(60, TimeUnit.SECONDS)).isGreaterThan(due.toEpochMilli());
    }
  }

  @Test
  void aWatchFollowsALabelFromItsFirstUse() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Client client = Client.connect("127.0.0.1:" + port)) {
      client.commit(new CommitBuilder().put(LOAD).build()).join();
      var urgent =
          client.watch(Map.of("m", new Member("MATCH (l:Urgent) RETURN labels(l)")), _ -> {});
      assertThat(urgent.sync().join().rows("m")).isEmpty();

      client.commit(new CommitBuilder().put(LOAD, load -> load.addLabel("Urgent")).build()).join();
      assertThat(urgent.sync().join().rows("m"))
          .containsExactly(List.of(List.of("Load", "Urgent")));

      client
          .commit(new CommitBuilder().put(LOAD, load -> load.removeLabel("Urgent")).build())
          .join();
      assertThat(urgent.sync().join().rows("m")).isEmpty();
    }
  }

  private void assertStored() {
    try (Client client = Client.connect("127.0.0.1:" + port)) {
      Map<String, Object> given = Map.of("packed", PACKED);
      var state =
          client
              .query(
                  Map.of(
                      "whole", new Member("MATCH (l:Load {packed: $packed}) RETURN l", given),
                      "one", new Member("MATCH (l:Urgent) RETURN l.packed")))
              .join();
      assertThat(state.rows("whole")).containsExactly(List.of(new Vertex(LOAD, VALUES, LABELS)));
      assertThat(state.records("one", Packed.class)).containsExactly(new Packed(PACKED));
    }
  }
}
