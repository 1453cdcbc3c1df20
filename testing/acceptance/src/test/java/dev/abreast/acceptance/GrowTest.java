package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A lone voter becomes a new cluster, and nothing that is left of the old one passes for it. */
class GrowTest extends InShell {
  private static final int WRITERS = 4;
  private static final String COUNT = "{\"members\":{\"n\":{\"name\":\"count\"}}}";

  private final List<Integer> three = List.of(port(0), port(1), port(2));
  private String[] headers = {};

  @Test
  void aBusyVoterIsStoppedAndEveryCommitAndOutcomeIsCarried() throws Exception {
    Files.writeString(shell.folder.resolve("secret"), "the secret of the lone voter");
    Program lone = shell.loneVoter("old", port, "--secret-file", "secret");
    useSecret("secret");
    defineCount();
    List<Future<List<JsonNode>>> writers = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < WRITERS; i++) {
        String writer = "writer-" + i;
        writers.add(threads.submit(() -> addUntilRefused(writer)));
      }
      try {
        Shell.await(() -> count(port) > 20);
        assertThat(grow("new", three).result()).contains("now starts cluster");
        assertThat(lone.exitCode()).isEqualTo(143);
      } finally {
        lone.process().destroyForcibly();
      }
    }
    expectRefusal(shell.node("new", port, three, "--secret-file", "secret"), "new/new-secret");

    start("new", three, "--secret-file", "new/new-secret");
    assertThat(Wire.http(port, "/v1/query", COUNT, headers).statusCode()).isEqualTo(401);
    useSecret("new/new-secret");
    long commits = 0;
    for (int i = 0; i < WRITERS; i++) {
      List<JsonNode> outcomes = writers.get(i).get();
      for (int seq = Math.max(1, outcomes.size() - 20); seq <= outcomes.size(); seq++) {
        assertThat(add(port(1), "writer-" + i, seq)).isEqualTo(outcomes.get(seq - 1));
      }
      // The one that was under way applies once, whether or not it had been logged.
      add(port(2), "writer-" + i, outcomes.size() + 1);
      commits += outcomes.size() + 1;
    }
    assertThat(count(port(2))).isEqualTo(commits);
  }

  @Test
  void aKilledVoterGrowsToFiveAndRevisionsGoOn() throws Exception {
    JsonNode last = killedAfterACommit();
    List<Integer> five = List.of(port(0), port(1), port(2), port(3), port(4));
    assertThat(grow("new", five).result()).contains("at revision " + last.path("revision"));
    start("new", five);
    assertThat(add(port(4), "w", 1)).isEqualTo(last);
    assertThat(add(port(3), "w", 2).path("revision").asLong())
        .isEqualTo(last.path("revision").asLong() + 1);
    assertThat(count(port(1))).isEqualTo(2);
  }

  @Test
  void theOldFolderServesNothingUntilTheGrowthIsUndone() throws Exception {
    killedAfterACommit();
    Files.createDirectory(shell.folder.resolve("old/set-aside-1"));
    Program growth = grow("new", three);
    growth.result();
    assertThat(growth.err()).contains("old/set-aside-1 is not carried");
    String mark = "is from before 'abreast grow'";
    expectRefusal(shell.loneVoter("old", port), mark);
    expectRefusal(shell.abreast("recover", "--data", "old"), mark);
    expectRefusal(grow("second", three), mark);
    expectRefusal(shell.abreast("grow", "--data", "old", "--undo"), "move that folder away");

    Files.move(shell.folder.resolve("new"), shell.folder.resolve("given-up"));
    shell.abreast("grow", "--data", "old", "--undo").result();
    shell.loneVoter("old", port);
    awaitReady(port);
    assertThat(count(port)).isEqualTo(1);
  }

  @Test
  void aGrowthThatWasCutShortIsFinishedByTheNext() throws Exception {
    killedAfterACommit();
    shell.start("cp", "-a", "old", "unmarked").result();
    grow("new", three).result();
    // As if it had ended just before it marked the old folder, and then just after.
    shell.start("bash", "-c", "touch new/restoring && rm -r old && mv unmarked old").result();
    Program lone = shell.loneVoter("old", port);
    awaitReady(port);
    add(port, "w", 2);
    grow("new", three).result();
    lone.exitCode();
    Files.createFile(shell.folder.resolve("new/restoring"));
    expectRefusal(shell.node("new", port, three), "cut short");
    assertThat(grow("new", three).result()).contains("An earlier run");

    start("new", three);
    add(port, "w", 3);
    assertThat(grow("new", three).result()).contains("An earlier run");
    assertThat(count(port(1))).isEqualTo(3);
  }

  @Test
  void noCopyFromBeforeTheStartLeadsOrJoinsTheNewCluster() throws Exception {
    killedAfterACommit();
    shell.start("cp", "-a", "old", "old-copy").result();
    grow("new", three).result();
    Program first = start("new", three);
    add(port, "w", 2);
    first.process().destroyForcibly().waitFor();

    Program copy = shell.node("old-copy", port, three).awaitOutput("belongs to cluster");
    copy.awaitOutput("serves clients");
    assertThat(Wire.probe(port, "GET")).isEqualTo(503);
    copy.process().destroyForcibly().waitFor();
    shell.loneVoter("old-copy", port);
    awaitReady(port);
    add(port, "lost", 1);
    add(port, "lost", 2);
    assertThat(count(port(1))).isEqualTo(2);
  }

  @Test
  void theNewFolderNeverLeadsAlone() throws Exception {
    killedAfterACommit();
    grow("new", three).result();
    shell
        .loneVoter("new", port)
        .awaitOutput("serves clients")
        .awaitOutput("or else to hear from " + at(1));
    assertThat(Wire.probe(port, "GET")).isEqualTo(503);
  }

  @Test
  void aLogWithAHoleIsRefused() throws Exception {
    killedAfterACommit();
    shell.start("bash", "-c", "rm old/raft/*.segment").result();
    expectRefusal(grow("new", three), "may lack acknowledged commits");
    assertThat(shell.abreast("grow", "--data", "old", "--undo").result()).contains("no mark");
  }

  @Test
  void aMistakeStopsNoNode() throws Exception {
    Program lone = shell.loneVoter("old", port);
    Program replica = shell.node("replica", port(1), List.of(port));
    awaitReady(port(1));
    expectRefusal(grow("new", List.of(port, port(1))), "three or five");
    expectRefusal(grow("old/new", three), "within the other");
    expectRefusal(grow("replica", three), "in use");
    expectRefusal(grow("replica", "new", three), "only voter");
    assertThat(List.of(lone, replica)).allMatch(node -> node.process().isAlive());
    add(port(1), "w", 1);
  }

  @Test
  void oneOfSeveralVotersIsRefused() throws Exception {
    Program first = start("old", three);
    expectRefusal(grow("new", three), "only voter");
    assertThat(first.process().isAlive()).isTrue();
    first.process().destroyForcibly().waitFor();
    expectRefusal(grow("new", three), "only voter");
    shell.node("old", port, three);
    awaitReady(port);
  }

  private JsonNode killedAfterACommit() throws Exception {
    Program lone = shell.loneVoter("old", port);
    defineCount();
    JsonNode outcome = add(port, "w", 1);
    lone.process().destroyForcibly().waitFor();
    return outcome;
  }

  private void defineCount() throws Exception {
    awaitReady(port);
    post(
        port,
        "/v1/definitions",
        "{\"count\":{\"console\":false,\"query\":\"MATCH (c:C) RETURN sum(c.n)\"}}");
  }

  private Program grow(String to, List<Integer> voters) throws IOException {
    return grow("old", to, voters);
  }

  private Program grow(String from, String to, List<Integer> voters) throws IOException {
    String list = String.join(",", voters.stream().map(Shell::address).toList());
    return shell.abreast("grow", "--data", from, "--to", to, "--voters", list);
  }

  /** Starts the first voter on this folder and the others on empty ones, and returns the first. */
  private Program start(String folder, List<Integer> voters, Object... options) throws Exception {
    Program first = shell.node(folder, port, voters, options);
    for (int voter : voters.subList(1, voters.size())) {
      shell.node("voter-" + voter, voter, voters, options);
    }
    for (int voter : voters) {
      awaitReady(voter);
    }
    return first;
  }

  private static void awaitReady(int node) throws Exception {
    Shell.await(() -> {
      try {
        return Wire.probe(node, "GET") == 200;
      } catch (IOException notListening) {
        return false;
      }
    });
  }

  private void useSecret(String file) throws Exception {
    String token =
        shell
            .abreast("token", "--secret-file", file, "--role", "admin", "--subject", "operator")
            .result();
    headers = new String[] {"Authorization", "Bearer " + token.strip()};
  }

  private List<JsonNode> addUntilRefused(String writer) throws InterruptedException {
    List<JsonNode> outcomes = new ArrayList<>();
    try {
      while (true) {
        HttpResponse<String> answer =
            Wire.http(port, "/v1/commit", adding(writer, outcomes.size() + 1), headers);
        if (answer.statusCode() != 200) {
          return outcomes;
        }
        outcomes.add(json(answer.body()));
      }
    } catch (IOException stopped) {
      return outcomes;
    }
  }

  private JsonNode add(int node, String writer, int seq) throws Exception {
    return post(node, "/v1/commit", adding(writer, seq));
  }

  private static String adding(String writer, int seq) {
    return "{\"writer\":\"%s\",\"seq\":%d,\"do\":[{\"put\":[\"C\",1],\"add\":{\"n\":1}}]}"
        .formatted(writer, seq);
  }

  private long count(int node) throws Exception {
    return post(node, "/v1/query", COUNT).at("/members/n/rows/0/0").asLong();
  }

  private JsonNode post(int node, String path, String body) throws Exception {
    HttpResponse<String> answer = Wire.http(node, path, body, headers);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return json(answer.body());
  }

  private static void expectRefusal(Program program, String cause) throws Exception {
    assertThat(program.exitCode()).isIn(1, 2);
    assertThat(program.err()).contains(cause).doesNotContain("\tat ");
  }
}
