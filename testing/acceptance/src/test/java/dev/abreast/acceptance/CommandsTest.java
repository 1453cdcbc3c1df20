package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The command line, on real clusters. */
class CommandsTest extends InShell {
  private static final String TRUCKS = "trucks=MATCH (t:Truck) RETURN t.id AS id, t.name AS name";

  @Test
  void errorsAndTheLogSpellOutTheControlCharactersThatTheyQuote() throws Exception {
    var node = shell.loneVoter("data", port).awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    String create = "CREATE (:Load {id: 'a\\u001b[2K\\rcommitted'})";
    shell.abreast("commit", url, "--cypher", create).result();

    var again = shell.abreast("commit", url, "--cypher", create);
    assertThat(again.exitCode()).isNotZero();
    assertThat(again.err()).contains("a\\u001b[2K\\u000dcommitted");

    String runaway =
        "/* \033[8m */ UNWIND range(1, 99999) AS a UNWIND range(1, 99999) AS b RETURN count(a + b)";
    assertThat(shell.abreast("query", url, runaway).exitCode()).isNotZero();
    node.awaitOutput("/* \\u001b[8m */");
  }

  @Test
  void commitQueryWatchAndExplain() throws Exception {
    shell.cluster(port, "--voters", 1);
    var watch =
        shell.abreast("watch", url, "--json", "--count", 2, TRUCKS).awaitOutput("\"rows\":[]");
    assertThat(putTruck(17, "Zoë\\u001b[2J")).contains("revision 1");
    assertThat(
            json(watch.result().lines().toList().getLast()).at("/members/trucks/rows/0/0").asInt())
        .isEqualTo(17);
    assertThat(shell.abreast("query", url, TRUCKS).result())
        .contains("trucks: 1 row", "17  Zoë\\u001b[2J")
        .doesNotContain("\033");
    assertThat(shell.abreast("query", url, "--at", 0, TRUCKS).result()).contains("0 rows");
    assertThat(
            shell
                .abreast("query", url, "-p", "id=\"17\"", "MATCH (t:Truck {id: $id}) RETURN t")
                .result())
        .contains("0 rows");
    assertThat(shell.abreast("query", url, "-p", "ids=[\n17,\n]", "RETURN $ids").exitCode())
        .isEqualTo(2);
    assertThat(shell.abreast("explain", url, TRUCKS).result()).contains("Truck");
    assertThat(shell.abreast("views", url).result()).contains("MATCH (t:Truck)");

    assertThat(shell.abreast("query", url, "RETURN 1 / 0").exitCode()).isEqualTo(1);
    assertThat(shell.abreast("query", url, "MATCH (").exitCode()).isEqualTo(2);
    assertThat(
            shell
                .abreast("commit", url, "{\"if\":[{\"absent\":[\"Truck\",17]}],\"do\":[]}")
                .exitCode())
        .isEqualTo(3);
    assertThat(
            shell
                .abreast("query", "--url", "127.0.0.1:" + (port + 19), "--timeout", 1, TRUCKS)
                .exitCode())
        .isEqualTo(4);
  }

  @Test
  void aCommitThatMayHaveAppliedHasAnExitCodeOfItsOwn() throws Exception {
    shell.cluster(port, "--voters", 1);
    String commit = "{\"do\":[{\"put\":[\"A\",1],\"set\":{\"s\":\"" + "x".repeat(50_000) + "\"}}]}";
    try (var link = new HoldingLink(port, bytes -> bytes > 20_000)) {
      var command = shell.abreast("commit", link.url(), "--timeout", 15, commit);
      assertThat(command.awaitOutput("unknown_outcome").exitCode()).isEqualTo(6);
    }
  }

  @Test
  void aPlainParameterKeepsItsQuotes() throws Exception {
    shell.cluster(port, "--voters", 1);
    for (String text : new String[] {"5\" pipe", "x\\\"\\\"\"'=1"}) {
      String answer =
          shell.abreast("query", url, "--json", "-p", "s=" + text, "q=RETURN $s").result();
      assertThat(Wire.json(answer).at("/members/q/rows/0/0").asString()).isEqualTo(text);
    }
  }

  @Test
  void aCommandFailsIfItsOutputIsLost() throws Exception {
    shell.cluster(port, "--voters", 1);
    for (String command :
        new String[] {"status", "watch 'RETURN 1'", "commit --cypher 'CREATE (:A)'"}) {
      String full = "exec \"$0\" " + command + " \"$1\" >/dev/full";
      var run = shell.start("bash", "-c", full, Shell.LAUNCHER, url);
      assertThat(run.awaitOutput("cannot write").exitCode()).isEqualTo(1);
    }
  }

  @Test
  void aBackupGoesWhereALinkLeads() throws Exception {
    shell.cluster(port, "--voters", 1);
    Path target = Files.createDirectory(shell.folder.resolve("volume")).resolve("backup");
    Files.createSymbolicLink(shell.folder.resolve("latest"), target);
    for (int id = 1; id <= 2; id++) {
      putTruck(id, "Ada");
      shell.abreast("backup", url, "latest").result();
      assertThat(shell.abreast("export", "--backup", target).result()).contains(id + "]");
    }
  }

  @Test
  void argumentsAreUtf8UnderAnyLocale() throws Exception {
    shell.cluster(port, "--voters", 1);
    String put =
        "LC_ALL=C exec \"$0\" commit \"$1\" \"$(printf '{\"do\":[{\"put\":[\"City\",\"Z%srich\"]}]}')\"";
    shell.start("bash", "-c", put.formatted("\\303\\274"), Shell.LAUNCHER, url).result();
    var latin1 = shell.start("bash", "-c", put.formatted("\\374"), Shell.LAUNCHER, url);
    assertThat(latin1.awaitOutput("not UTF-8").exitCode()).isEqualTo(2);
    assertThat(shell.abreast("query", url, "MATCH (c:City) RETURN c.id").result())
        .contains("1 row", "Zürich");
  }

  @Test
  void aBodysClaimsAndPageAreNotDroppedInSilence() throws Exception {
    for (String field : List.of("\"as\":{\"sub\":\"ann\"}", "\"page\":{\"from\":0,\"rows\":1}")) {
      Files.writeString(
          shell.folder.resolve("body.json"),
          "{%s,\"members\":{\"m\":{\"query\":\"RETURN 1\"}}}".formatted(field));
      var query = shell.abreast("query", url, "--file", "body.json");
      assertThat(query.exitCode()).isEqualTo(2);
      assertThat(query.err()).contains("POST /v1/query");
    }
  }

  @Test
  void aBodysRevisionAndClusterCount() throws Exception {
    shell.cluster(port, "--voters", 1);
    putTruck(1, "new");
    String cluster = json(http(port, "/v1/status", null).body()).path("cluster").asString();
    Files.writeString(
        shell.folder.resolve("then.json"),
        "{\"at\":0,\"cluster\":\"%s\",\"members\":{\"m\":{\"query\":\"MATCH (t) RETURN t\"}}}"
            .formatted(cluster));
    assertThat(shell.abreast("query", url, "--file", "then.json").result())
        .contains("revision 0", "0 rows");
    assertThat(shell.abreast("watch", url, "--file", "then.json").exitCode()).isEqualTo(2);
    assertThat(shell.abreast("watch", url, "--count", 1, "@misspelt").exitCode()).isEqualTo(1);

    String commit = "{\"cluster\":\"%s\",\"do\":[]}";
    var elsewhere = shell.abreast("commit", url, commit.formatted("another"));
    assertThat(elsewhere.awaitOutput("wrong_cluster").exitCode()).isEqualTo(2);
    assertThat(shell.abreast("commit", url, commit.formatted(cluster)).result())
        .contains("revision 2");

    String toFullDisk = "exec \"$0\" query \"$1\" 'RETURN 1' > /dev/full";
    assertThat(shell.start("bash", "-c", toFullDisk, Shell.LAUNCHER, url).exitCode()).isEqualTo(1);
  }

  @Test
  void aNodeThatIsNotReadySaysSoToEveryProbeAndIsPassedOver() throws Exception {
    shell.cluster(port, "--voters", 1);
    String lonely = at(1);
    shell.node("lonely", port(1), List.of(port(2))).awaitOutput("serves clients");
    for (String method : List.of("GET", "HEAD", "OPTIONS")) {
      assertThat(Wire.probe(port, method)).as(method).isEqualTo(200);
      assertThat(Wire.probe(port + 3, method)).as(method).isEqualTo(503);
    }
    assertThat(shell.abreast("backup", "--url", lonely + ",ws://127.0.0.1:" + port, "b").result())
        .contains("revision 0");
  }

  @Test
  void aClusterReopensItsDataAndRefusesASecondUser() throws Exception {
    var cluster = shell.cluster(port);
    putTruck(1, "kept");
    assertThat(shell.abreast("cluster", "--dir", "data").awaitOutput("in use").exitCode())
        .isEqualTo(1);
    var samePorts = shell.abreast("cluster", "--dir", "other", "--port", port);
    assertThat(samePorts.awaitOutput("another --port").exitCode()).isEqualTo(1);
    var oneNode = shell.abreast("cluster", "--dir", "data/voter-1", "--port", port + 9);
    assertThat(oneNode.awaitOutput("one node's data").exitCode()).isEqualTo(2);
    cluster.process().destroy();
    cluster.exitCode();
    assertThat(shell.abreast("cluster", "--dir", "data", "--voters", 5).exitCode()).isEqualTo(2);
    shell.abreast("cluster", "--dir", "data").awaitOutput("ready");
    assertThat(shell.abreast("query", url, TRUCKS).result()).contains("kept");
  }

  @Test
  void aStoppingNodeSendsItsConsolesAwayAndComesBackByItsCommand() throws Exception {
    shell.cluster(port);
    JsonNode node = shell.clusterNodes().get(0);
    try (Wire console = new Wire(port)) {
      console.expect("hello");
      ProcessHandle process = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
      process.destroy();
      assertThat(console.expect("closed").path("status").asInt()).isEqualTo(1001);
      process.onExit().join();
    }
    shell
        .start(node.path("command").valueStream().map(JsonNode::asString).toArray())
        .awaitOutput("serves clients");
    Shell.await(() -> http(port, "/readyz", null).statusCode() == 200);
    assertThat(putTruck(2, "back")).contains("revision 1");
  }

  @Test
  void votersAreAddedAndRemovedThroughAnyNode() throws Exception {
    shell.cluster(port);
    putTruck(1, "before");
    String fourth = at(3);
    shell
        .node("fourth", port(3), List.of(port(0), port(1), port(2), port(3)))
        .awaitOutput("serves clients");
    assertThat(shell.abreast("voters", url, "add", fourth).result()).contains(fourth);
    assertThat(shell.abreast("voters", url, "remove", "127.0.0.1:" + (port + 3)).result())
        .contains(fourth)
        .doesNotContain(":" + (port + 3));
    assertThat(shell.abreast("query", "--url", fourth, TRUCKS).result()).contains("before");
  }

  @Test
  void recoverComparesFoldersAndSummariesAndStartsANewCluster() throws Exception {
    var cluster = shell.cluster(port);
    putTruck(1, "saved");
    shell.abreast("query", url, TRUCKS).result();
    shell.abreast("query", "--url", Shell.address(port + 3), TRUCKS).result();
    String before = json(http(port, "/v1/status", null).body()).path("cluster").asString();
    cluster.process().destroy();
    cluster.exitCode();
    String summary = shell.abreast("recover", "--data", "data/voter-2", "--summary").result();
    Files.writeString(shell.folder.resolve("b.json"), summary);
    Files.writeString(shell.folder.resolve("cut.json"), summary.substring(0, summary.length() / 2));
    Files.createDirectory(shell.folder.resolve("empty"));
    assertThat(shell.abreast("recover", "--data", "data/voter-1", "--with", "cut.json").exitCode())
        .isEqualTo(2);
    assertThat(shell.abreast("recover", "--data", "empty", "--with", "b.json").exitCode())
        .isEqualTo(3);
    assertThat(
            shell
                .abreast("recover", "--data", "data/voter-1", "data/voter-3", "--with", "b.json")
                .result())
        .contains("data/voter-1 now starts", "at revision 1", "b.json:data/voter-2")
        .doesNotContain(before);
    shell.start("cp", "-a", "data/voter-3", "data/voter-2/set-aside-1").result();
    var alone = shell.abreast("recover", "--data", "data/voter-2");
    assertThat(alone.result()).contains("Compared");
    assertThat(alone.err()).contains("no other node's folder");
    shell.loneVoter("data/voter-1", port).awaitOutput("serves clients");
    assertThat(shell.abreast("query", url, "--timeout", 60, TRUCKS).result()).contains("saved");
  }

  @Test
  void benchChecksAFreightRun() throws Exception {
    shell.cluster(port, "--replicas", 1);
    shell
        .abreast(
            "workload",
            "freight",
            "--edges",
            20_000,
            "--consoles",
            40,
            "--commits",
            1000,
            "--seed",
            1,
            "--out",
            "freight")
        .result();
    shell
        .abreast(
            "bench",
            url + ",http://127.0.0.1:" + (port + 9),
            "--workload",
            "freight",
            "--rate",
            100,
            "--seconds",
            8,
            "--report",
            "report.json")
        .exitCode();
    JsonNode report = json(Files.readString(shell.folder.resolve("report.json")));
    assertThat(report.path("violations").asInt(-1)).isZero();
    assertThat(report.path("consoles").asInt()).isEqualTo(40);
    assertThat(report.path("checked").asInt()).isPositive();
  }

  private String putTruck(int id, String name) throws Exception {
    Path file =
        Files.writeString(
            shell.folder.resolve("commit.json"),
            "{\"do\":[{\"put\":[\"Truck\",%d],\"set\":{\"name\":\"%s\"}}]}".formatted(id, name));
    return shell.abreast("commit", url, "--file", file).result();
  }
}
