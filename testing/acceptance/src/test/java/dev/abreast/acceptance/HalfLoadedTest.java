package dev.abreast.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Consoles get nothing from a graph that holds a part of a backup or an export. */
class HalfLoadedTest extends WithTenants {
  private static final String WEIGH = "{'name':'weigh','params':{'id':1,'kg':1}}";
  private static final String SUBSCRIBE = "{'op':'subscribe','id':1," + MINE + "}";

  private String ann;

  @BeforeEach
  void fill() throws Exception {
    start(0);
    ann = token("console", "ann", "carrier=bolt");
    commit(eachScan("{'put':['Scan',%d],'set':{'n':%<d}}"));
  }

  private static String eachScan(String change) {
    return IntStream.range(0, 20_000).mapToObj(change::formatted).collect(joining(","));
  }

  @ParameterizedTest
  @CsvSource({"backup,restore", "export,import"})
  void anInterruptedLoadKeepsConsolesOutUntilItIsFinished(String save, String load)
      throws Exception {
    saveAndWipe(save);
    try (Wire early = connect(port, ann);
        var link = new HoldingLink(port, bytes -> bytes > 200_000)) {
      send(early, SUBSCRIBE).next(m -> m.has("members"));
      var run = shell.abreast(load, link.url(), "--token", admin, "saved");
      Shell.await(() -> read("MATCH (l:Load) RETURN count(l)").equals("[[2]]"));
      run.process().destroyForcibly().waitFor();
      JsonNode message = early.next(m -> m.has("code") || m.path("members").has("m"));
      assertThat(code(message)).isEqualTo("unavailable");
    }
    assertClosed();
    Files.writeString(
        shell.folder.resolve("adds"), quoted("{'do':[{'put':['Scan',19999],'add':{'n':1}}]}"));
    assertThat(run("import", "adds").awaitOutput("only partly loaded").exitCode()).isEqualTo(2);
    var update = run("update", "MATCH (s:Scan) SET s.n = s.n + 1");
    assertThat(update.awaitOutput("only partly loaded").exitCode()).isEqualTo(2);

    run(load, "saved").result();
    assertOpen();
  }

  @Test
  void aRefusedExportOpensOnceItIsCorrectedAndNotAfterAnotherOne() throws Exception {
    saveAndWipe("export");
    run("export", "empty").result();
    commit("{'cypher':'CREATE CONSTRAINT one FOR (s:Scan) REQUIRE s.n IS UNIQUE'}");
    commit("{'put':['Scan',-1],'set':{'n':5}}");
    assertThat(run("import", "saved").exitCode()).isEqualTo(3);
    assertThat(code(post(port, ann, "/v1/query", "{" + MINE + "}")))
        .as("with nothing loaded")
        .isEqualTo("ok");

    commit("{'put':['Scan',-1],'set':{'n':15000}}");
    assertThat(run("import", "saved").exitCode()).isEqualTo(3);
    assertThat(run("import", "empty").awaitOutput("only partly loaded").exitCode()).isEqualTo(1);
    assertClosed();

    Path saved = shell.folder.resolve("saved");
    Files.writeString(saved, Files.readString(saved).replace(":15000}", ":-15000}"));
    run("import", "saved").result();
    assertOpen();
  }

  @Test
  void anExportThatGoesOnAtAGuardStaysClosedMeanwhile() throws Exception {
    saveAndWipe("export");
    Path saved = shell.folder.resolve("saved");
    List<String> lines = new ArrayList<>(Files.readAllLines(saved));
    String guarded =
        "{'if':[{'some':'MATCH (n {go: true}) RETURN n, $pad','params':{'pad':'%s'}}],'do':[]}"
            .formatted("x".repeat(50_000));
    lines.add(3, quoted(guarded));
    lines.add(3, quoted("{'do':[{'put':['Scan',0],'add':{'runs':1}}]}"));
    Files.write(saved, lines);
    assertThat(run("import", "saved").exitCode()).isEqualTo(3);
    commit("{'put':['Scan',0],'set':{'go':true}}");
    try (var link = new HoldingLink(port, bytes -> bytes > 20_000)) {
      var killed = shell.abreast("import", link.url(), "--token", admin, "saved");
      Shell.await(() -> link.heldBytes() > 0);
      killed.process().destroyForcibly().waitFor();
    }
    assertClosed();

    run("import", "saved").result();
    assertOpen();
  }

  @Test
  void aFileBeforeAnExportMayAskForAnEmptyGraph() throws Exception {
    saveAndWipe("export");
    Files.writeString(
        shell.folder.resolve("empty"), quoted("{'if':[{'none':'MATCH (n) RETURN n'}],'do':[]}"));
    shell.abreast("import", url, "--token", admin, "empty", "saved").result();
    assertOpen();
  }

  @Test
  void aNewerExportFailsWhileAKilledOneKeepsTheGraphClosed() throws Exception {
    run("export", "newer").result();
    commit("{'put':['Scan',0],'set':{'n':-1}}");
    saveAndWipe("export");
    try (var link = new HoldingLink(port, bytes -> bytes > 200_000)) {
      var killed = shell.abreast("import", link.url(), "--token", admin, "saved");
      Shell.await(() -> read("MATCH (l:Load) RETURN count(l)").equals("[[2]]"));
      killed.process().destroyForcibly().waitFor();
    }
    Files.write(shell.folder.resolve("saved"), Files.readAllBytes(shell.folder.resolve("newer")));
    for (String file : List.of("newer", "saved")) {
      var later = run("import", file);
      assertThat(later.exitCode()).isEqualTo(1);
      assertThat(later.err()).contains("stays closed", "--abandon " + closingJob());
      assertClosed();
    }
    shell.abreast("jobs", url, "--token", admin, "--abandon", closingJob()).result();
    assertOpen();
  }

  @Test
  void aRestoreRefusesAQueryForConsolesThatTheBackupLacks() throws Exception {
    saveAndWipe("backup");
    define("{'notes':{'sees':'all','query':'MATCH (l:Load) RETURN l.note'}}");
    var refused = run("restore", "saved");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains("\"notes\"");
    assertThat(read("MATCH (v) RETURN count(v)")).isEqualTo("[[0]]");
  }

  @Test
  void everyCommandThatCarriesAClosedGraphSaysSo() throws Exception {
    commit("{'put':['_Import','loading'],'set':{'abandoned':''}}");
    run("backup", "closed").result();
    commit("{'delete':['_Import','loading']}");
    saveAndWipe("backup");
    var restore = run("restore", "closed");
    assertThat(restore.exitCode()).isEqualTo(1);
    assertThat(restore.err()).contains("stays closed");
    for (var other :
        List.of(run("export", "text"), shell.abreast("restore", "closed", "--data", "new"))) {
      other.result();
      assertThat(other.err()).contains("half loaded");
    }
  }

  @Test
  void aMovingImportThatOpensNothingDoesNotHideAnAbandonedLoad() throws Exception {
    run("export", "saved").result();
    commit("{'put':['_Import','loading'],'set':{'abandoned':''}}");
    var load = run("import", "saved");
    var position = new AtomicLong();
    Shell.await(() -> {
      post(
          port,
          admin,
          "/v1/commit",
          "{'jobs':[{'put':'load-rows','token':'t','position':%d}]}"
              .formatted(position.incrementAndGet()));
      return !load.process().isAlive();
    });
    assertThat(load.exitCode()).isEqualTo(1);
    assertThat(load.err()).contains("stays closed");
  }

  @ParameterizedTest
  @CsvSource({"backup,restore", "export,import"})
  void aLoadThatAnEarlierReleaseBeganIsFinished(String save, String load) throws Exception {
    saveAndWipe(save);
    try (var link = new HoldingLink(port, bytes -> bytes > 200_000)) {
      var killed = shell.abreast(load, link.url(), "--token", admin, "saved");
      Shell.await(() -> read("MATCH (l:Load) RETURN count(l)").equals("[[2]]"));
      killed.process().destroyForcibly().waitFor();
    }
    // That release has the same id for the input, and keeps it in vertices.
    String name = closingJob();
    shell.abreast("jobs", url, "--token", admin, "--abandon", name).result();
    commit(
        "{'put':['_Import','%s'],'set':{'batches':1,'files':[],'line':0,'run':'r'}},{'put':['_Import','loading'],'set':{'%<s':''}}"
            .formatted(name.substring("load-".length())));
    assertClosed();
    run(load, "saved").result();
    assertOpen();
    assertThat(read("MATCH (s:Scan) RETURN count(s)")).isEqualTo("[[20000]]");
  }

  @Test
  void aConsoleNeitherListsJobsNorChangesThem() throws Exception {
    assertThat(code(post(port, ann, "/v1/query", "{'members':{'m':{'query':'SHOW JOBS'}}}")))
        .isEqualTo("forbidden");
    String closing = "{'jobs':[{'put':'j','token':'t','closes_graph':true}]," + WEIGH.substring(1);
    assertThat(code(post(port, ann, "/v1/commit", closing))).isEqualTo("forbidden");
    assertOpen();
  }

  private String closingJob() throws Exception {
    return Wire.json(read("SHOW JOBS")).at("/0/0").asString();
  }

  private void saveAndWipe(String command) throws Exception {
    run(command, "saved").result();
    commit(eachScan("{'delete':['Scan',%d]}"));
    commit("{'delete':['Load',1]},{'delete':['Load',2]},{'delete':['User','ann']}");
    assertThat(read("MATCH (v) RETURN count(v)")).isEqualTo("[[0]]");
  }

  private void assertClosed() throws Exception {
    try (Wire late = connect(port, ann)) {
      for (JsonNode answer :
          List.of(
              send(late, SUBSCRIBE).expect("error"),
              post(port, ann, "/v1/query", "{" + MINE + "}"),
              post(port, ann, "/v1/commit", WEIGH))) {
        assertThat(code(answer)).as(answer.toString()).isEqualTo("unavailable");
      }
    }
  }

  private void assertOpen() throws Exception {
    assertThat(rows(post(port, ann, "/v1/query", "{" + MINE + "}"))).isEqualTo("[[1]]");
    assertThat(rows(post(port, ann, "/v1/commit", WEIGH))).isEqualTo("[[1]]");
    assertThat(read("MATCH (v:_Import) RETURN v")).isEqualTo("[]");
    assertThat(read("SHOW JOBS")).isEqualTo("[]");
  }

  private Shell.Program run(String command, String file) throws Exception {
    return shell.abreast(command, url, "--token", admin, file);
  }

  private String read(String query) throws Exception {
    return rows(post(port, admin, "/v1/query", "{'members':{'m':{'query':'" + query + "'}}}"));
  }
}
