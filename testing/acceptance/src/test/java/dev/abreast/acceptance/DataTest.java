package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.json;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Export;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Import, export, backup, restore and the change feed, on real clusters. */
class DataTest extends InShell {
  private static final int ACCOUNTS = 20_000;
  private static final int TRUCKS = 600_000;
  private static final String COUNT = quoted("{'do':[{'put':['Counter',1],'add':{'n':1}}]}");

  @Test
  void anImportAppliesEachLineOnceThroughItsOwnDeathAndALeaders() throws Exception {
    shell.cluster(port);
    int lines = 40_000;
    write(
        "counts.jsonl",
        lines,
        i ->
            "{%s\"do\":[{\"put\":[\"Counter\",1],\"add\":{\"n\":1}}]}"
                .formatted(
                    i == 0
                        ? ""
                        : "\"if\":[{\"exists\":[\"Counter\",1],\"with\":{\"n\":" + i + "}}],"));
    String all = url + ",127.0.0.1:" + (port + 3) + ",127.0.0.1:" + (port + 6);
    var first = shell.abreast("import", all, "counts.jsonl");
    Shell.await(() -> status(port).path("revision").asLong() > 500);
    first.process().destroyForcibly().waitFor();
    long stoppedAt = status(port).path("revision").asLong();

    write("edited/counts.jsonl", 1, _ -> COUNT);
    var edited = shell.abreast("import", all, "edited/counts.jsonl");
    assertThat(edited.awaitOutput("has not finished").exitCode()).isEqualTo(2);

    var second = shell.abreast("import", all, "--timeout", 60, "counts.jsonl");
    Shell.await(() -> status(port).path("revision").asLong() > stoppedAt + 500);
    int leader = 0;
    while (!status(port + 3 * leader).path("role").asString().equals("leader")) {
      leader++;
    }
    shell.killClusterNode(leader);

    second.result();
    assertThat(second.err()).contains("Going on");
    assertThat(rows(port + 3 * ((leader + 1) % 3), "MATCH (v) RETURN v.n"))
        .isEqualTo("[[" + lines + "]]");
  }

  @Test
  void anImportFindsADanglingEdgeFirstAndKeepsIdTypesApart() throws Exception {
    shell.cluster(port, "--voters", 1);
    write("trucks.csv", 4, i -> i == 0 ? "id" : Integer.toString(i));
    write("tows.csv", 4, i -> List.of("from,to", "1,2", "2,9", "2,3").get(i));
    var refused = shell.abreast("import", url, "--nodes=Truck=trucks.csv", "--edges=TOWS=tows.csv");
    assertThat(refused.exitCode()).isEqualTo(3);
    assertThat(refused.err()).contains("tows.csv, line 3: [\"Truck\",9] is neither");
    assertThat(rows(port, "MATCH (v) RETURN v")).isEqualTo("[]");
    shell.abreast("import", url, "--nodes=Truck=trucks.csv").result();
    String header = "--header=rows.csv=:START_ID(Truck),:END_ID(Truck)";
    write("rows.csv", 2, i -> List.of("2,9", "1,2").get(i));
    shell.abreast("import", url, "--edges=TOWS=rows.csv", header, "--skip-dangling-edges").result();
    assertThat(rows(port, "MATCH (v) OPTIONAL MATCH (v)-->(w) RETURN v.id, w.id"))
        .isEqualTo("[[1,2],[2,null],[3,null]]");

    shell.abreast("import", url, "--nodes=Van=trucks.csv", "--id-type=string").result();
    var twins = shell.abreast("import", url, "--nodes=Van=trucks.csv");
    assertThat(twins.exitCode()).isEqualTo(2);
    assertThat(twins.err()).contains("--id-type Van=string");
  }

  @Test
  void anImportThatIsRunAgainAfterARefusalAppliesNoLineTwice() throws Exception {
    shell.cluster(port, "--voters", 1);
    String dangling = quoted("{'do':[{'link':[['Counter',1],'R',['Counter',9]]}]}");
    String counter = "MATCH (c:Counter) RETURN c.n";
    write("counters.csv", 2, i -> i == 0 ? "id,n" : "1,100");
    write("a.jsonl", 3000, i -> i == 1500 || i == 2000 ? dangling : COUNT);
    Object[] command = {"import", url, "--nodes=Counter=counters.csv", "a.jsonl"};
    for (int run = 0; run < 2; run++) {
      assertThat(shell.abreast(command).awaitOutput("line 1501: ").exitCode()).isEqualTo(3);
      assertThat(rows(port, counter)).isEqualTo("[[1600]]");
    }

    write("a.jsonl", 3000, i -> i == 0 ? "" : COUNT);
    write("copy.jsonl", 3000, _ -> COUNT);
    for (Object[] changed : List.of(command, new Object[] {"import", url, "copy.jsonl"})) {
      assertThat(shell.abreast(changed).awaitOutput("could apply twice").exitCode()).isEqualTo(2);
    }

    write("a.jsonl", 3000, i -> i == 2000 ? dangling : COUNT);
    assertThat(shell.abreast(command).awaitOutput("line 2001: ").exitCode()).isEqualTo(3);
    write("a.jsonl", 3000, _ -> COUNT);
    shell.abreast(command).result();
    assertThat(rows(port, "MATCH (v) RETURN v.n")).isEqualTo("[[3100]]");
  }

  @Test
  void anOfflineImportStartsAClusterOnceItsFilesKeepItsConstraints() throws Exception {
    write("trucks.csv", 4, i -> i == 0 ? "id,plate" : i + ",P" + Math.min(i, 2));
    write("tows.jsonl", 1, _ -> quoted("{'do':[{'link':[['Truck',1],'TOWS',['Truck',3]]}]}"));
    Object[] command = {
      "import",
      "--data=new/voter-1",
      "--nodes=Truck=trucks.csv",
      "--constraint=CREATE CONSTRAINT plates FOR (t:Truck) REQUIRE t.plate IS UNIQUE",
      "tows.jsonl"
    };
    var refused = shell.abreast(command).awaitOutput("trucks.csv, line 3; trucks.csv, line 4");
    assertThat(refused.exitCode()).isEqualTo(3);

    write("trucks.csv", 4, i -> i == 0 ? "id,plate" : i + ",P" + i);
    assertThat(shell.abreast(command).result()).contains("3 vertices and 1 edges");
    assertThat(shell.abreast(command).awaitOutput("an empty folder").exitCode()).isEqualTo(1);

    startCluster("new", 2);
    assertThat(rows(port(1), "MATCH (a)-[:TOWS]->(b) RETURN a.plate, b.plate"))
        .isEqualTo(quoted("[['P1','P3']]"));
    String twin = quoted("{'do':[{'put':['Truck',4],'set':{'plate':'P1'}}]}");
    assertThat(shell.abreast("commit", url, twin).awaitOutput("plates").exitCode()).isEqualTo(3);
  }

  @Test
  void backupsAndExportsHoldOneRevisionAndAreRestored() throws Exception {
    var cluster = shell.cluster(port, "--replicas", 1);
    write("accounts.csv", ACCOUNTS + 1, i -> i == 0 ? "id,balance" : i + ",100");
    write("knows.csv", ACCOUNTS, i -> i == 0 ? "from,to,w" : i + ",1," + i);
    shell
        .abreast("import", url, "--nodes=Account=accounts.csv", "--edges=KNOWS=knows.csv")
        .result();
    String oldCluster = status(port).path("cluster").asString();

    AtomicBoolean transferring = new AtomicBoolean(true);
    var transfers = CompletableFuture.runAsync(() -> transferWhile(transferring));
    String saved = shell.abreast("backup", "--url=127.0.0.1:" + (port + 9), "saved").result();
    shell.abreast("export", url, "graph.jsonl.gz").result();
    transferring.set(false);
    transfers.join();
    assertThat(shell.abreast("restore", url, "saved").awaitOutput("empty").exitCode()).isEqualTo(2);
    cluster.process().destroy();
    cluster.exitCode();

    byte[] bytes = Files.readAllBytes(shell.folder.resolve("saved"));
    Files.write(shell.folder.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(shell.abreast("restore", "cut", "--data=x").awaitOutput("cut short").exitCode())
        .isEqualTo(1);

    var overCluster = shell.abreast("restore", "saved", "--data=data");
    assertThat(overCluster.awaitOutput("whole cluster's folder").exitCode()).isEqualTo(2);

    shell.abreast("restore", "saved", "--data=restored/voter-1").result();
    cluster = startCluster("restored", 3);
    assertThat(saved).contains("revision " + status(port + 3).path("revision") + ",");
    assertThat(status(port).path("cluster").asString()).isNotEqualTo(oldCluster);
    assertBalanced(cluster);

    for (String[] command : new String[][] {{"restore", "saved"}, {"import", "graph.jsonl.gz"}}) {
      cluster = startCluster(command[0] + "-target", 1);
      shell.abreast(command[0], url, command[1]).result();
      assertBalanced(cluster);
    }
  }

  @Test
  void aRestoreGoesOnOnlyFromTheFileThatItBeganWith() throws Exception {
    for (int i = 0; i < 2; i++) {
      // The same vertices, in another order.
      var cluster = startCluster("source-" + i, 1);
      int step = i == 0 ? 1 : 7919;
      write("trucks.csv", TRUCKS + 1, n -> n == 0 ? "id" : Long.toString((long) n * step % TRUCKS));
      shell.abreast("import", url, "--nodes=Truck=trucks.csv").result();
      shell.abreast("backup", url, "backup-" + i).result();
      cluster.process().destroy();
      cluster.exitCode();
    }
    startCluster("target", 1);
    var first = shell.abreast("restore", url, "backup-0");
    // The first commit only claims the bookmark.
    Shell.await(() -> status(port).path("revision").asLong() > 1);
    first.process().destroyForcibly().waitFor();
    assertThat(shell.abreast("restore", url, "backup-1").awaitOutput("very file").exitCode())
        .isEqualTo(2);
    // It is the bytes that count, even where they can be read only once.
    String piped = "cat \"$2\" | \"$0\" restore \"$1\" /dev/stdin";
    var other = shell.start("bash", "-c", piped, Shell.LAUNCHER, url, "backup-1");
    assertThat(other.awaitOutput("very file").exitCode()).isEqualTo(2);
    shell.start("bash", "-c", piped, Shell.LAUNCHER, url, "backup-0").result();
    assertThat(rows(port, "MATCH (v) RETURN count(v)")).isEqualTo("[[" + TRUCKS + "]]");
  }

  @Test
  void aRestoreCarriesDefinitionsAndGoesOnOnceAFullClusterHasRoom() throws Exception {
    var cluster = startCluster("source", 1);
    write("trucks.csv", 40_001, i -> i == 0 ? "id,note" : i + "," + "x".repeat(200));
    shell.abreast("import", url, "--nodes=Truck=trucks.csv").result();
    write("names.json", 1, _ -> quoted("{'one':{'query':'RETURN 1'},'add':" + COUNT + "}"));
    shell.abreast("define", url, "names.json").result();
    String defined = shell.abreast("define", url, "--json").result();
    shell.abreast("backup", url, "saved").result();
    stop(cluster);

    var node = startTarget(4);
    write("other.json", 1, _ -> quoted("{'one':{'query':'RETURN 2'}}"));
    shell.abreast("define", url, "other.json").result();
    assertThat(shell.abreast("restore", url, "saved").awaitOutput("otherwise").exitCode())
        .isEqualTo(2);
    write("other.json", 1, _ -> quoted("{'one':null}"));
    shell.abreast("define", url, "other.json").result();
    assertThat(shell.abreast("restore", url, "saved").awaitOutput("graph_full").exitCode())
        .isEqualTo(3);
    stop(node);

    startTarget(100);
    shell.abreast("restore", url, "saved").result();
    assertThat(rows(port, "MATCH (v) RETURN count(v)")).isEqualTo("[[40000]]");
    assertThat(shell.abreast("define", url, "--json").result()).isEqualTo(defined);
  }

  @Test
  void aValueThatFilledARequestIsImportedFromAnExport() throws Exception {
    var cluster = startCluster("source", 1);
    String commit = quoted("{'do':[{'put':['Scan',1],'set':{'image':'%s'}}]}");
    int length = Limits.REQUEST_BYTES - commit.formatted("").length();
    Wire.http(port, "/v1/commit", commit.formatted("x".repeat(length)));
    shell.abreast("export", url, "graph.jsonl").result();
    stop(cluster);

    startCluster("target", 1);
    shell.abreast("import", url, "graph.jsonl").result();
    assertThat(rows(port, "MATCH (v) RETURN size(v.image)")).isEqualTo("[[" + length + "]]");
  }

  @Test
  void aValueThatFitsOnlyAsItsClientSpeltItIsRefused() throws Exception {
    shell
        .start("env", "ABREAST_JAVA_OPTS=-Xmx2g", Shell.LAUNCHER, "sandbox", "--port", port)
        .awaitOutput("http://");
    String commit = quoted("{'do':[{'put':['Log',1],'set':{'all':['%s',{'$duration':'P99W'}]}}]}");
    String full =
        commit.formatted("x".repeat(Limits.REQUEST_BYTES - commit.formatted("").length()));
    assertThat(Wire.http(port, "/v1/commit", full).body())
        .contains("too_large", "as an export spells it");
  }

  @Test
  void emptyNamesOutlastAnExportAndARestore() throws Exception {
    try (Graph old = new Graph();
        var out = Files.newOutputStream(shell.folder.resolve("old.jsonl"))) {
      VertexId vertex = new VertexId("", 1);
      Update nameless = Update.setting(Map.of("", 7L));
      old.apply(
          0,
          Commit.of(
              new Change.Put(vertex, nameless),
              new Change.Link(new EdgeId(vertex, "", vertex), nameless)));
      new Export(old, _ -> {}).writeTo(out);
    }
    String exported = Files.readString(shell.folder.resolve("old.jsonl"));
    assertThat(exported).contains(quoted("{'put':['',1],'set':{'':7}}"), "link");
    var cluster = startCluster("imported", 1);
    shell.abreast("import", url, "old.jsonl").result();
    shell.abreast("backup", url, "saved").result();
    stop(cluster);

    startCluster("restored", 1);
    shell.abreast("restore", url, "saved").result();
    assertThat(shell.abreast("export", url).result()).isEqualToIgnoringNewLines(exported);
  }

  @Test
  void theChangeFeedGivesEveryRevisionAndResumesOnAnotherNode() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 1);
    for (String changes :
        List.of(
            "{'put':['A',1],'set':{'x':1}},{'put':['A',2]},{'link':[['A',1],'R',['A',2]]}",
            "{'put':['A',1],'replace':true,'add':{'n':5}},{'unlink':[null,'R',['A',2]]}",
            "{'put':['A',2]}")) {
      Wire.http(port, "/v1/commit", quoted("{'do':[" + changes + "]}"));
    }
    try (Wire consumer = new Wire(port + 3)) {
      consumer.expect("hello");
      consumer.send(quoted("{'op':'changes','id':1,'after':1}")).expect("subscribed");
      Wire.http(port, "/v1/commit", quoted("{'do':[{'delete':['A',1]}]}"));
      List<String> seen = new ArrayList<>();
      List<Long> marks = new ArrayList<>();
      while (seen.size() < 3) {
        for (JsonNode revision : consumer.expect("changed").path("revisions")) {
          marks.add(revision.path("mark").asLong());
          seen.add(
              revision.path("revision") + " " + revision.path("do").toString().replace('"', '\''));
        }
      }
      assertThat(seen)
          .containsExactly(
              "2 [{'put':['A',1],'set':{'n':5,'x':null}},{'unlink':[['A',1],'R',['A',2],'']}]",
              "3 []",
              "4 [{'delete':['A',1]}]");
      consumer.send(quoted("{'op':'unsubscribe','id':1}")).expect("unsubscribed");
      JsonNode early = consumer.send(quoted("{'op':'changes','id':2,'after':99}")).expect("error");
      assertThat(early.path("code").asString()).isEqualTo("bad_request");

      String resume = quoted("{'op':'changes','id':3,'after':2,'mark':%d}");
      JsonNode foreign = consumer.send(resume.formatted(marks.get(1))).expect("error");
      assertThat(foreign.path("code").asString()).isEqualTo("bad_request");
      consumer.send(resume.formatted(marks.getFirst())).expect("subscribed");
    }
  }

  private void transferWhile(AtomicBoolean transferring) {
    try (Client client = Client.connect("http://127.0.0.1:" + port)) {
      for (int i = 0; transferring.get(); i++) {
        client
            .commit(
                new CommitBuilder()
                    .put(new VertexId("Account", 1 + i % 100), a -> a.add("balance", -1))
                    .put(new VertexId("Account", ACCOUNTS - i % 100), a -> a.add("balance", 1))
                    .build())
            .join();
      }
    }
  }

  private Shell.Program startCluster(String folder, int voters) throws Exception {
    return shell
        .abreast("cluster", "--dir", folder, "--port", port, "--voters", voters)
        .awaitOutput("The cluster is ready");
  }

  private Shell.Program startTarget(int graphMib) throws Exception {
    String self = "127.0.0.1:" + port;
    var node =
        shell.abreast(
            "node", "--data=target", "--listen", self, "--voters", self, "--graph-mib", graphMib);
    node.awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
    return node;
  }

  private static void stop(Shell.Program program) throws Exception {
    program.process().destroy();
    program.exitCode();
  }

  /** Checks the accounts, and stops the cluster. */
  private void assertBalanced(Shell.Program cluster) throws Exception {
    assertThat(rows(port, "MATCH (a) RETURN count(a), sum(a.balance), min(a.balance) < 100"))
        .isEqualTo("[[%d,%d,true]]".formatted(ACCOUNTS, ACCOUNTS * 100));
    assertThat(rows(port, "MATCH (a)-[k:KNOWS]->({id: 1}) WHERE k.w = a.id RETURN count(k)"))
        .isEqualTo("[[%d]]".formatted(ACCOUNTS - 1));
    stop(cluster);
  }

  private void write(String name, int lines, IntFunction<String> line) throws IOException {
    Files.createDirectories(shell.folder.resolve(name).getParent());
    Files.writeString(
        shell.folder.resolve(name),
        IntStream.range(0, lines).mapToObj(line).collect(joining("\n")));
  }

  private static JsonNode status(int port) throws Exception {
    return json(Wire.http(port, "/v1/status", null).body());
  }

  private static String rows(int port, String query) throws Exception {
    String body = "{\"members\":{\"q\":{\"query\":\"" + query + "\"}}}";
    JsonNode answer = json(Wire.http(port, "/v1/query", body).body());
    return answer.at("/members/q/rows").isMissingNode()
        ? answer.toString()
        : answer.at("/members/q/rows").toString();
  }

  private static String quoted(String json) {
    return json.replace('\'', '"');
  }
}
