package dev.abreast.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.abreast.client.Client;
import dev.abreast.model.Job;
import dev.abreast.model.Limits;
import dev.abreast.transfer.JobRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** An import that is stopped at a chosen moment, and run again. */
class ImportRerunTest extends InShell {
  private static final int LINES = 20_000;
  private static final String PAY = "{'do':[{'put':['Account',%d],'add':{'balance':10}}]}";
  private static final String BALANCES = "MATCH (a) RETURN a.balance, count(a)";
  private static final String PAID_ONCE = "[[10," + LINES + "]]";

  private static final String PAYMENTS = "MATCH ()-[p:PAID]->() RETURN count(p)";

  private Shell.Program node;

  @BeforeEach
  void startNode() throws Exception {
    startNode("first");
    write("pay.jsonl", LINES, PAY::formatted);
  }

  @Test
  void anImportIsLoadedAnewOnlyOnceItsUserHasSeenItFinish() throws Exception {
    var unseen =
        shell.start("bash", "-c", "\"$0\" import \"$1\" pay.jsonl >/dev/full", Shell.LAUNCHER, url);
    assertThat(unseen.exitCode()).isNotZero();
    assertThat(load("pay.jsonl").result()).contains("Loaded 0 changes");
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
    load("pay.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo("[[20," + LINES + "]]");
  }

  @Test
  void whatADeadRunHasInFlightNeverApplies() throws Exception {
    try (var link = new HoldingLink(port, bytes -> bytes > 4000)) {
      killOnceHeld(link, 200_000, "pay.jsonl");
      load("pay.jsonl").result();
      link.deliver();
      // A refusal leaves no trace to wait for.
      Thread.sleep(2000);
      assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRerunLoadsNothingIfTheEarlierRunEndsBeforeItsClaim(boolean hadBegun) throws Exception {
    if (hadBegun) {
      interrupt("pay.jsonl");
    }
    var rerun = new CompletableFuture<Shell.Program>();
    var hasEnded = new AtomicBoolean();
    // The earlier run is played by one that goes through just as the rerun has checked its files.
    HoldingLink.Moment checked =
        _ -> {
          if (rerun.join().out().contains("commits with") && !hasEnded.getAndSet(true)) {
            load("pay.jsonl").result();
          }
          return false;
        };
    try (var link = new HoldingLink(port, checked)) {
      rerun.complete(loadThrough(link.url(), "pay.jsonl", "--timeout=300"));
      assertThat(rerun.join().awaitOutput("has ended since").exitCode()).isEqualTo(2);
    }
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void norIfTheEarlierRunEndsBeforeItHasConnected() throws Exception {
    interrupt("pay.jsonl");
    var earlier = new FutureTask<>(() -> load("pay.jsonl").result());
    HoldingLink.Moment connecting =
        _ -> {
          earlier.run();
          return earlier.get().isEmpty();
        };
    try (var link = new HoldingLink(port, connecting)) {
      var rerun = loadThrough(link.url(), "pay.jsonl", "--timeout=300");
      assertThat(rerun.awaitOutput("has ended since").exitCode()).isEqualTo(2);
    }
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void norIfTheEarlierRunIsRefusedAtALineWhileItsClaimIsOnTheWay() throws Exception {
    String refused = "{'if':[{'exists':['Go',1]}],'do':[]}";
    String name = "x".repeat(240) + ".jsonl";
    write(name, 2, i -> i == 0 ? PAY.formatted(1) : refused);
    var hasEnded = new AtomicBoolean();
    var sentBytes = new AtomicLong();
    // Only the claim, which names the file, is this long.
    HoldingLink.Moment claiming =
        bytes -> {
          if (bytes - sentBytes.getAndSet(bytes) > 600 && !hasEnded.getAndSet(true)) {
            assertThat(load(name).exitCode()).isEqualTo(3);
          }
          return false;
        };
    try (var link = new HoldingLink(port, claiming)) {
      var late = loadThrough(link.url(), name, "--timeout=300");
      assertThat(late.awaitOutput("has ended since").exitCode()).isEqualTo(2);
    }
    assertThat(rows(BALANCES)).startsWith("[[10,1]");
  }

  @Test
  void norIfItBeganWhileTheEarlierRunsFirstLineWasOnItsWay() throws Exception {
    String first =
        "{'if':[{'none':'MATCH (n {note: $note}) RETURN n','params':{'note':'%s'}}],'do':[]}"
            .formatted("x".repeat(50_000));
    write("guarded.jsonl", 2, i -> i == 0 ? first : PAY.formatted(1));
    var earlier = new CompletableFuture<Shell.Program>();
    var rerun = new CompletableFuture<Shell.Program>();
    var isOut = new CompletableFuture<Boolean>();
    var hasChecked = new CompletableFuture<Boolean>();
    HoldingLink.Moment stall =
        bytes -> bytes > 20_000 && isOut.complete(true) && !hasChecked.join();
    HoldingLink.Moment outwait =
        _ -> {
          if (rerun.join().out().contains("commits with") && hasChecked.complete(true)) {
            earlier.join().result();
          }
          return false;
        };
    try (var slow = new HoldingLink(port, stall);
        var link = new HoldingLink(port, outwait)) {
      earlier.complete(loadThrough(slow.url(), "guarded.jsonl", "--timeout=300"));
      Shell.await(isOut::isDone);
      rerun.complete(loadThrough(link.url(), "guarded.jsonl", "--timeout=300"));
      assertThat(rerun.join().exitCode()).isEqualTo(2);
    }
    assertThat(rows(BALANCES)).isEqualTo("[[10,1]]");
  }

  /** One line has an empty name, and the other fills a request to its last byte. */
  @ParameterizedTest
  @CsvSource({"'', 50000", "note, " + (Limits.REQUEST_BYTES - 61)})
  void aLineThatIsSentAloneIsRefusedOnceAnotherRunHasTakenOver(String name, int chars)
      throws Exception {
    String mark = "{'if':[{'absent':['_Export','%s']}],'do':[]}";
    String line =
        "{'do':[{'put':['Account',1],'set':{'balance':10,'%s':'%s'}}]}"
            .formatted(name, "x".repeat(chars));
    assertThat(name.isEmpty() || line.length() == Limits.REQUEST_BYTES).isTrue();
    var lines = List.of(mark.formatted("begins"), line, mark.formatted("ends"));
    write("export.jsonl", lines.size(), lines::get);
    overtake(
        "export.jsonl",
        () -> {
          load("export.jsonl").result();
          commit("{'put':['Account',1],'add':{'balance':1}}");
        });
    assertThat(rows(BALANCES)).isEqualTo("[[11,1]]");
  }

  @Test
  void aLineWithItsOwnKeyDoesNotBringBackAReplacedImport() throws Exception {
    String keyed =
        "{'writer':'w','seq':1,'do':[{'put':['Note',1],'set':{'text':'%s'}}]}"
            .formatted("x".repeat(50_000));
    write("first.jsonl", 2, i -> i == 0 ? keyed : PAY.formatted(1));
    write("edited.jsonl", 1, _ -> PAY.formatted(1));
    overtake("first.jsonl", () -> load("edited.jsonl").result());
    assertThat(rows("MATCH (n:Note) RETURN n.id")).isEqualTo("[]");
    write("own.jsonl", 1, _ -> keyed);
    load("own.jsonl").result();
    assertThat(rows("MATCH (n:Note) RETURN n.id")).as("its key is still free").isEqualTo("[[1]]");
    assertThat(rows("MATCH (a:Account) RETURN a.balance")).isEqualTo("[[10]]");
  }

  /** Stalls an import in its first long line while other work is done, and sees it give up. */
  private void overtake(String file, ThrowingCallable work) throws Exception {
    var isStalled = new CompletableFuture<Boolean>();
    var isDone = new CompletableFuture<Boolean>();
    try (var link =
        new HoldingLink(
            port, bytes -> bytes > 20_000 && isStalled.complete(true) && !isDone.join())) {
      var late = loadThrough(link.url(), file, "--timeout=300");
      Shell.await(isStalled::isDone);
      assertThatCode(work).doesNotThrowAnyException();
      isDone.complete(true);
      assertThat(late.exitCode()).isEqualTo(3);
      assertThat(late.err()).contains("has taken this one's place");
    }
  }

  @Test
  void anEditedCopyIsRefusedUnderAnyName() throws Exception {
    interrupt("pay.jsonl");
    write("fixed.jsonl", LINES, i -> PAY.formatted(i + 1));
    assertThat(load("fixed.jsonl").awaitOutput("could apply twice").exitCode()).isEqualTo(2);
    write("unrelated.jsonl", 1, _ -> "{'do':[{'delete':['Truck',1]}]}");
    load("unrelated.jsonl").result();
    load("pay.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void aRunThatLoadedNothingBlocksNoOther() throws Exception {
    try (var link = new HoldingLink(port, bytes -> bytes > 4000)) {
      killOnceHeld(link, 1, "pay.jsonl");
    }
    write("fixed.jsonl", LINES, i -> PAY.formatted(i + 1));
    load("fixed.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void aBookmarkOfTheFirstFormIsGoneOnFrom() throws Exception {
    String loaded = "UNWIND range(0, 999) AS i CREATE (:Account {id: i, balance: 10})";
    commit(
        "{'cypher':'%s'},{'put':['_Import','%s'],'set':{'batches':1,'files':['pay.jsonl'],'line':0}}"
            .formatted(loaded, "8debf8f6-431a-327b-8310-c47c0aaebe1e"));
    assertThat(load("pay.jsonl").result()).contains("Loaded 19,000 changes");
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void aCountOfBatchesThatWereCutOtherwiseIsNotGoneOnFrom() throws Exception {
    Files.writeString(shell.folder.resolve("q.csv"), "\"1\",\"NULL\"\n\"2\",\"b\"\n");
    // As release 0.4.0 names this input.
    leaveCountOfOne("03b8a5d2-e1de-3f8b-8d73-4f3980fcaa17", "");
    assertLoadsBoth("--nodes=A=q.csv", "--header=q.csv=id,name", "--null=NULL");
  }

  @Test
  void aCountOfRowsThatWereReadWithoutTheirEscapesIsNotGoneOnFrom() throws Exception {
    Files.writeString(shell.folder.resolve("e.tsv"), "id\ts\n1\ta\\\\b\n% note\n2\t\\N\n");
    // As release 0.4.0 names this input.
    leaveCountOfOne("c4c72f7b-2a2c-353c-998d-fba01adb66bb", "");
    assertLoadsBoth("--nodes=A=e.tsv", "--comment=%");
  }

  @Test
  void aCountThatIncludesTheFirstLineOfAnExportIsNotGoneOnFrom() throws Exception {
    String mark = "{'if':[{'absent':['_Export','%s']}],'do':[]}";
    String puts = "{'do':[{'put':['A',1]},{'put':['A',2]}]}";
    String text = String.join("\n", mark.formatted("begins"), puts, mark.formatted("ends"), "");
    Files.writeString(shell.folder.resolve("x.jsonl"), text.replace('\'', '"'));
    // As release 0.5.0 names this input.
    leaveCountOfOne("21f17fe4-bd1b-3d03-b1e7-0b1cdcf2f044", "'x.jsonl'");
    assertLoadsBoth("x.jsonl");
  }

  private void leaveCountOfOne(String bookmark, String files) throws Exception {
    commit(
        "{'put':['_Import','%s'],'set':{'batches':1,'files':[%s],'line':0,'run':'r'}}"
            .formatted(bookmark, files));
  }

  private void assertLoadsBoth(String... input) throws Exception {
    load(input).result();
    assertThat(rows("MATCH (a:A) RETURN count(a)")).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'writer':'w','seq':1,"})
  void aLineMayDeleteEveryVertex(String key) throws Exception {
    String wipe = "{" + key + "'do':[{'cypher':'MATCH (n) DETACH DELETE n'}]}";
    write("reset.jsonl", 3, i -> i == 1 ? wipe : PAY.formatted(i));
    load("reset.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo("[[10,1]]");
  }

  @Test
  void aLineThatDeletesEveryVertexLeavesThePlaceOfARefusal() throws Exception {
    String wipe = "{'if':[{'exists':['Go',1]}],'do':[{'cypher':'MATCH (n) DETACH DELETE n'}]}";
    write("reset.jsonl", LINES + 2, i -> i == 1 ? wipe : PAY.formatted(i));
    assertThat(load("reset.jsonl").exitCode()).isEqualTo(3);
    commit("{'put':['Go',1]}");
    interrupt("reset.jsonl");
    load("reset.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'writer':'w','seq':1,"})
  void theFirstLineMayAskForAnEmptyGraph(String key) throws Exception {
    String once = "{%s'if':[{'none':'MATCH (n) RETURN n'}],'do':[]}";
    write("seed.jsonl", 2, i -> i == 0 ? once.formatted(key) : PAY.formatted(i));
    load("seed.jsonl").result();
    write("seed.jsonl", 2, i -> i == 0 ? once.formatted(key.replace('1', '2')) : PAY.formatted(i));
    assertThat(load("seed.jsonl").awaitOutput("line 1").exitCode()).isEqualTo(3);
    assertThat(rows(BALANCES)).isEqualTo("[[10,1]]");
  }

  @Test
  void aGuardNeverSeesTheJob() throws Exception {
    write("a.jsonl", 1, _ -> "{'if':[{'some':'MATCH (n) RETURN n'}],'do':[{'put':['A',1]}]}");
    assertThat(load("a.jsonl").awaitOutput("line 1").exitCode()).isEqualTo(3);
    Files.writeString(
        shell.folder.resolve("names.json"),
        "{\"odd\":{\"console\":false,\"query\":\"MATCH (n) WHERE n.id % 2 = 1 RETURN n\"}}");
    shell.abreast("define", url, "names.json").result();
    write("a.jsonl", 1, _ -> "{'if':[{'none':{'name':'odd'}}],'do':[{'put':['A',2]}]}");
    load("a.jsonl").result();
    assertThat(rows("MATCH (a) RETURN a.id")).isEqualTo("[[2]]");
  }

  @Test
  void aDeadRunsLineIsLateOnlyOnceAnotherRunHasBegun() throws Exception {
    write(
        "once.jsonl",
        1,
        _ ->
            "{'if':[{'none':'MATCH (n {closed: true}) RETURN n'}],'do':[{'put':['Account',1],'add':{'balance':10},'set':{'note':'%s'}}]}"
                .formatted("x".repeat(50_000)));
    try (var link = new HoldingLink(port, bytes -> bytes > 20_000)) {
      killOnceHeld(link, 30_000, "once.jsonl");
      load("once.jsonl").result();
      link.deliver();
      Thread.sleep(2000);
      assertThat(rows(BALANCES)).isEqualTo("[[10,1]]");
    }
    try (var link = new HoldingLink(port, bytes -> bytes > 20_000)) {
      killOnceHeld(link, 30_000, "once.jsonl");
      Thread.sleep(6000); // A slow upload.
      link.deliver();
      Shell.await(() -> rows("MATCH (a:Account) RETURN a.balance").equals("[[20]]"));
    }
  }

  @Test
  void aRunThatEndedJustAfterASweepingLineWithItsOwnKeyIsNotRepeated() throws Exception {
    String sweep =
        "{'writer':'w','seq':1,'do':[{'cypher':'MATCH (n) WHERE NOT n:Account DELETE n'}]}";
    commit("{'put':['Stray',1]}");
    write("night.jsonl", 2, i -> i == 0 ? PAY.formatted(i) : sweep);
    try (var link = new HoldingLink(port, _ -> rows("MATCH (s:Stray) RETURN s").equals("[]"))) {
      killOnceHeld(link, 1, "night.jsonl");
    }
    load("night.jsonl").awaitOutput("not loaded again").result();
    assertThat(rows("MATCH (a:Account) RETURN a.balance")).isEqualTo("[[10]]");
  }

  @Test
  void linesThatAreTooMuchForOneCommitEachApplyOnce() throws Exception {
    // Each line removes 4 MiB of properties.
    int count = 2 + Limits.REWRITTEN_BYTES_IN_COMMIT / (4 << 20);
    for (int i = 0; i < count; i++) {
      Wire.http(
          port,
          "/v1/commit",
          "{\"do\":[{\"put\":[\"Scan\",%d],\"set\":{\"image\":\"%s\"}}]}"
              .formatted(i, "x".repeat(4 << 20)));
    }
    String line = "{'do':[{'put':['Account',1],'add':{'balance':1}},{'delete':['Scan',%d]}]}";
    write("sweep.jsonl", count, line::formatted);
    try (var link =
        new HoldingLink(port, _ -> !rows("MATCH (a:Account) RETURN a.id").equals("[]"))) {
      killOnceHeld(link, 1, "sweep.jsonl");
    }
    load("sweep.jsonl").awaitOutput("not loaded again").result();
    assertThat(rows(BALANCES)).isEqualTo("[[%d,1]]".formatted(count));
  }

  @Test
  void rowsThatAnotherImportMayHaveOverwrittenAreLoadedAgain() throws Exception {
    for (String edited : new String[] {"other.csv", "rows.csv"}) {
      writeRows("rows.csv", 10);
      interrupt("--nodes=Account=rows.csv");
      writeRows(edited, 99);
      load("--nodes=Account=" + edited).result();
      assertThat(jobs()).hasSize(edited.equals("rows.csv") ? 0 : 1);
      writeRows("rows.csv", 10);
      load("--nodes=Account=rows.csv").result();
      assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
    }
    interrupt("--nodes=Account=rows.csv");
    load("--nodes=Account=rows.csv").awaitOutput("not loaded again").result();
  }

  @Test
  void aLineWithItsOwnKeyAppliesOnceThoughItsOutcomeIsForgotten() throws Exception {
    IntFunction<String> keyed =
        i -> "{'writer':'ledger','seq':" + (i + 1) + "," + PAY.formatted(i).substring(1);
    write("keyed.jsonl", 2, keyed);
    try (var link =
        new HoldingLink(port, _ -> !rows("MATCH (a:Account) RETURN a.id").equals("[]"))) {
      killOnceHeld(link, 1, "keyed.jsonl");
    }
    // A restored cluster remembers no writer.
    shell.abreast("backup", url, "saved").result();
    node.process().destroyForcibly().waitFor();
    shell.abreast("restore", "saved", "--data=second").result();
    startNode("second");
    load("keyed.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo("[[10,2]]");

    // A key still stands for one commit, in any file, and where its writer has sent it too.
    Wire.http(port, "/v1/commit", keyed.apply(2).replace('\'', '"'));
    write("later.jsonl", 4, i -> keyed.apply(Math.min(i + 1, 3)));
    load("later.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo("[[10,4]]");
  }

  @Test
  void aRefusedLineWithItsOwnKeyIsSaidToNeedAnother() throws Exception {
    write("keyed.jsonl", 1, _ -> "{'writer':'w','seq':1,'if':[{'exists':['A',1]}],'do':[]}");
    assertThat(load("keyed.jsonl").awaitOutput("new seq").exitCode()).isEqualTo(3);
  }

  @Test
  void edgesThatAreLoadedAreNotCheckedAgain() throws Exception {
    write("on.csv", 3, i -> i == 0 ? ":START_ID(Truck),:END_ID(Truck)" : "1," + i);
    write("day.jsonl", 1, _ -> "{'do':[{'delete':['Truck',1]},{'delete':['Truck',2]}]}");
    for (int run = 1; run <= 2; run++) {
      boolean skip = run == 2;
      commit("{'put':['Truck',1]},{'put':['Truck',2]}");
      String[] input = {
        "--edges=ON=on.csv", "day.jsonl", "pay.jsonl", "--skip-dangling-edges=" + skip
      };
      interrupt(input);
      load(input).result();
      assertThat(rows(BALANCES)).isEqualTo("[[%d,%d]]".formatted(10 * run, LINES));
    }
  }

  @Test
  void aRowOverwritesAnEdgeWithNoKeyOnlyIfAskedTo() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]},{'put':['A',3]}");
    String header = ":START_ID(A),:END_ID(A),amount";
    write("may.csv", 2, i -> i == 0 ? header : "1,2,10");
    write("june.csv", 3, i -> i == 0 ? header : "1," + (4 - i) + ",20");
    var first = load("--edges=PAID=may.csv");
    first.result();
    assertThat(first.err()).doesNotContain("already");
    String amounts = "MATCH ()-[p:PAID]->() RETURN p.amount";
    var refused = load("--edges=PAID=june.csv");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains("has no key", "june.csv, line 3");
    assertThat(rows(amounts)).isEqualTo("[[10]]");
    load("--edges=PAID=june.csv", "--overwrite-edges").result();
    assertThat(rows(amounts)).isEqualTo("[[20],[20]]");
  }

  @Test
  void theFirstOfSeveralFaultyLinesInABatchIsNamed() throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT one FOR (a:Account) REQUIRE a.n IS UNIQUE'}");
    String line = "{'do':[{'put':['Account',%d],'set':{'n':%d},'add':{'balance':10}}]}";
    String dangling = "{'do':[{'link':[['Account',1],'AT',['Bank',1]]}]}";
    write(
        "pay.jsonl",
        LINES,
        i -> i == 1500 ? dangling : line.formatted(i, i == 1200 || i == 1300 ? 0 : i));
    var refused = load("pay.jsonl");
    assertThat(refused.exitCode()).isEqualTo(3);
    assertThat(refused.err()).contains("pay.jsonl, line 1201", "constraint");
    assertThat(rows("MATCH (a:Account) RETURN count(a)")).isEqualTo("[[1200]]");
    write("pay.jsonl", LINES, i -> line.formatted(i, i));
    load("pay.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void anEndNamedByItsSecondLabelIsFoundMissingBeforeAnythingLoads() throws Exception {
    commit("{'put':['Ferry',1],'add_labels':['Boat']}");
    write("docks.csv", 2, i -> i == 0 ? "id" : "1");
    write("at.csv", 2, i -> i == 0 ? ":START_ID(Boat),:END_ID(Dock)" : "1,1");
    var refused = load("--nodes=Dock=docks.csv", "--edges=AT=at.csv");
    assertThat(refused.awaitOutput("first label").exitCode()).isEqualTo(3);
    assertThat(rows("MATCH (v) RETURN count(v)")).isEqualTo("[[1]]");
  }

  @Test
  void rowsThatPassOnAUniqueValueCanBeLoadedAgain() throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS KEY'}");
    // The rows that matter are each in a batch of their own.
    var special =
        new HashMap<>(
            Map.of(
                0,
                "id,plate",
                1,
                "1,A",
                1500,
                "1,B",
                2500,
                "2,A",
                3500,
                "3,B",
                4500,
                "1,C",
                5500,
                "4,B"));
    IntFunction<String> row = i -> special.getOrDefault(i, (10 + i) + ",P" + i);
    write("plates.csv", 6000, row);
    assertThat(load("--nodes=Truck=plates.csv").awaitOutput("line 3501").exitCode()).isEqualTo(3);
    special.put(3500, "3,D");
    write("plates.csv", 6000, row);
    for (int run = 0; run < 2; run++) {
      load("--nodes=Truck=plates.csv").result();
      assertThat(rows("MATCH (t:Truck) WHERE t.id < 10 RETURN t.plate ORDER BY t.id"))
          .isEqualTo("[['C'],['A'],['D'],['B']]".replace('\'', '"'));
    }
  }

  @Test
  void rowsThatNoConstraintRefusesAreLoadedAsWritten() throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT place FOR (t:Truck) REQUIRE (t.dock, t.slot) IS UNIQUE'}");
    commit(
        "{'cypher':'CREATE (:Truck {id: 1, dock: 1, slot: 1}), (:Truck {id: 2, dock: 2, slot: 1})'}");
    var swap = Map.of(0, "id,dock,slot", 1, "1,2,0", 1500, "2,1,1", 1501, "1,2,1");
    write("docks.csv", 1600, i -> swap.getOrDefault(i, (10 + i) + ",3," + i));
    load("--nodes=Truck=docks.csv").result();
    assertThat(rows("MATCH (t:Truck) WHERE t.id < 10 RETURN t.dock, t.slot ORDER BY t.id"))
        .isEqualTo("[[2,1],[1,1]]");
  }

  @Test
  void theLinesBeforeOneThatAConstraintRefusesAreLoadedAsWritten() throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT depot FOR (d:Depot) REQUIRE d.n IS UNIQUE'}");
    commit("{'cypher':'CREATE (:Truck {id: 1, n: 1, owner: 1}), (:Depot {id: 1, n: 1})'}");
    var changes =
        List.of(
            "['Truck',1],'set':{'n':2,'owner':2}",
            "['Depot',2],'set':{'n':1}",
            "['Truck',1],'set':{'n':1,'owner':1}");
    write("lease.jsonl", 3, i -> "{'do':[{'put':%s}]}".formatted(changes.get(i)));
    assertThat(load("lease.jsonl").awaitOutput("line 2").exitCode()).isEqualTo(3);
    assertThat(rows("MATCH (t:Truck) RETURN t.n, t.owner")).isEqualTo("[[2,2]]");
  }

  @Test
  void anImportThatStartsOverKeepsTheEdgesOfOneThatCameBetween() throws Exception {
    writeRows("rows.csv", 10);
    String header = ":START_ID(A),:END_ID(A),cents";
    write("may.csv", 2, i -> i == 0 ? header : "1,2,5");
    write("june.csv", 2, i -> i == 0 ? header : "1,2,9");
    interrupt("--nodes=A=rows.csv", "--edges=PAID=may.csv");
    load("--edges=PAID=june.csv").result();
    var again = load("--nodes=A=rows.csv", "--edges=PAID=may.csv");
    assertThat(again.awaitOutput("nothing is loaded").exitCode()).isEqualTo(2);
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN max(p.cents)")).isEqualTo("[[9]]");
  }

  @Test
  void norDoesOneThatGoesOnOverwriteAnEdgeThatHasComeSince() throws Exception {
    writeRows("rows.csv", 10);
    write("paid.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A),cents" : "1,2,5");
    String[] input = {"--nodes=A=rows.csv", "--edges=PAID=paid.csv"};
    interrupt(input);
    commit("{'link':[['A',1],'PAID',['A',2]],'set':{'cents':9}}");
    assertThat(load(input).awaitOutput("paid.csv, line 2").exitCode()).isEqualTo(2);
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN p.cents")).isEqualTo("[[9]]");
    load(input[0], input[1], "--overwrite-edges").result();
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN p.cents")).isEqualTo("[[5]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9})
  void anEdgeThatComesDuringAnImportStopsItToo(int cents) throws Exception {
    writeRows("rows.csv", 10);
    write("paid.csv", 3001, i -> i == 0 ? ":START_ID(A),:END_ID(A),cents" : "1," + i + ",5");
    var other =
        new FutureTask<>(() -> {
          commit(
              "{'put':['A',1]},{'put':['A',1500]},{'link':[['A',1],'PAID',['A',1500]],'set':{'cents':%d}}"
                  .formatted(cents));
          return false;
        });
    HoldingLink.Moment loading =
        bytes -> {
          if (bytes > 100_000) {
            other.run();
            return other.get();
          }
          return false;
        };
    try (var link = new HoldingLink(port, loading)) {
      var run =
          loadThrough(link.url(), "--nodes=A=rows.csv", "--edges=PAID=paid.csv", "--timeout=300");
      assertThat(run.exitCode()).isEqualTo(2);
      assertThat(run.err()).contains("no key", "paid.csv, line 1501");
    }
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN count(p), max(p.cents)"))
        .isEqualTo("[[1001,%d]]", cents);
  }

  @Test
  void aRowMayOverwriteWhatAnEarlierFileOfItsImportHasSet() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    write("keyed.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A),:KEY,cents" : "1,2,,3");
    write("paid.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A),cents" : "1,2,5");
    load("--edges=PAID=keyed.csv", "--edges=PAID=paid.csv").result();
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN p.cents")).isEqualTo("[[5]]");
  }

  @Test
  void aRowWhoseKeyIsEmptyHasNone() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    var may = List.of(":START_ID(A),:END_ID(A),:KEY,cents,day", "1,2,,3,", "1,2,,5,");
    write("may.csv", 2201, i -> i % 1100 == 0 ? may.get(i / 1100) : "2,1,k" + i + ",0,");
    load("--edges=PAID=may.csv").result();
    assertThat(load("--edges=PAID=may.csv").exitCode()).isEqualTo(2);
    var june = List.of(may.getFirst(), "2,1,k1,1,", "1,2,,9,", "1,2,,,7");
    write("june.csv", june.size(), june::get);
    assertThat(load("--edges=PAID=june.csv").exitCode()).isEqualTo(2);
    write("june.csv", 2, june::get);
    load("--edges=PAID=june.csv").result();
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN sum(p.cents)")).isEqualTo("[[6]]");
  }

  @Test
  void rowsWhoseKeyIsEmptyMergeHoweverManyValuesTheFileHas() throws Exception {
    write("ends.csv", 101, i -> i == 0 ? "id" : "" + (i - 1));
    String names = IntStream.range(0, 100).mapToObj(i -> ",p" + i).collect(joining());
    IntFunction<String> row = i -> i % 100 + "," + i / 100 + "," + ",1".repeat(100) + ",";
    // The last row repeats one of an earlier batch.
    write(
        "paid.csv",
        4001,
        i ->
            i == 0
                ? ":START_ID(A),:END_ID(A),:KEY" + names + ",cents"
                : i < 4000 ? row.apply(i) + 1 : row.apply(3400) + 2);
    for (int run = 0; run < 2; run++) {
      Shell.Program load =
          shell.start(
              "env",
              "ABREAST_JAVA_OPTS=-Xmx96m",
              Shell.LAUNCHER,
              "import",
              url,
              "--nodes=A=ends.csv",
              "--edges=PAID=paid.csv",
              "--overwrite-edges=" + (run > 0));
      load.result();
      assertThat(rows("MATCH ()-[p:PAID]->() RETURN sum(p.cents)")).isEqualTo("[[4000]]");
    }
  }

  @Test
  void anIdThatLooksLikeTheNumberOfAParallelEdgeIsAKey() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    for (int cents = 5; cents <= 6; cents++) {
      var lines = List.of(":START_ID(A),:END_ID(A),id,cents", "1,2,#1001," + cents);
      write("paid.csv", lines.size(), lines::get);
      load("--edges=PAID=paid.csv").result();
    }
    assertThat(rows("MATCH ()-[p:PAID]->() RETURN p.cents")).isEqualTo("[[6]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'replace':true,'set':{'sold':true}", "'set':{'plate':6}"})
  void aUniqueValueMayBeFreedByAReplaceAndTakenAsAFloat(String freeing) throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE'}");
    var puts = List.of("1],'set':{'plate':5}", "1]," + freeing, "2],'set':{'plate':5.0}");
    write(
        "plates.jsonl",
        2201,
        i -> "{'do':[{'put':['Truck',%s}]}".formatted(i % 1100 == 0 ? puts.get(i / 1100) : "9]"));
    for (int run = 0; run < 2; run++) {
      load("plates.jsonl").result();
      assertThat(rows("MATCH (t:Truck {plate: 5}) RETURN t.id")).isEqualTo("[[2]]");
    }
  }

  @Test
  void aRerunTakesNoUniqueValueBack() throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE'}");
    // As written, a rerun gives B to truck 2, and then its batch with trucks 3 and 1 is refused.
    var rows = List.of("id,plate", "1,A", "2,B", "3,E 1,X", "2,C", "1,B", "3,F", "4,E");
    write(
        "plates.csv",
        7701,
        i -> i % 1100 == 0 ? rows.get(i / 1100).replace(' ', '\n') : (10 + i) + ",P" + i);
    for (int run = 0; run < 2; run++) {
      load("--nodes=Truck=plates.csv").result();
      assertThat(rows("MATCH (t:Truck) WHERE t.id < 10 RETURN t.plate ORDER BY t.id"))
          .isEqualTo("[['B'],['C'],['F'],['E']]".replace('\'', '"'));
    }
  }

  @Test
  void aNewFileThatClaimsATakenValueIsRefusedThoughItGivesItBack() throws Exception {
    commit("{'cypher':'CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE'}");
    commit("{'cypher':'CREATE (:Truck {id: 1, plate: 1, km: 0}), (:Truck {id: 2, plate: 2})'}");
    var special = Map.of(0, "id,plate,km", 1, "1,2,50", 1500, "1,1,");
    write("plates.csv", 1600, i -> special.getOrDefault(i, (10 + i) + "," + (10 + i) + ",0"));
    var refused = load("--nodes=Truck=plates.csv");
    assertThat(refused.exitCode()).isEqualTo(3);
    assertThat(refused.err()).contains("line 2:");
    assertThat(rows("MATCH (t:Truck) RETURN count(t), max(t.km)")).isEqualTo("[[2,0]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1200})
  void equalRowsWithNoKeyAreRefusedUntilTheCommandSaysWhatTheyAre(int count) throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    write("paid.csv", count + 1, i -> i == 0 ? ":START_ID(A),:END_ID(A),cents" : "1,2,500");
    load("--edges=PAID=paid.csv").result();
    var again = load("--edges=PAID=paid.csv");
    assertThat(again.exitCode()).isEqualTo(2);
    assertThat(again.err()).contains("line 2:", "nothing is loaded", "--add-edges");
    assertThat(load("--edges=PAID=paid.csv", "--add-edges", "--overwrite-edges").exitCode())
        .isEqualTo(2);
    load("--edges=PAID=paid.csv", "--overwrite-edges").result();
    assertThat(rows(PAYMENTS)).isEqualTo("[[%d]]", count);
    for (int times = 2; times <= 3; times++) {
      load("--edges=PAID=paid.csv", "--add-edges").result();
      assertThat(rows(PAYMENTS)).isEqualTo("[[%d]]", times * count);
    }
  }

  @Test
  void aRowWithNoKeyIsNotMatchedWithAnAddedEdge() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    write("paid.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A)" : "1,2");
    write("back.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A)" : "2,1");
    load("--edges=PAID=paid.csv", "--add-edges").result();
    for (String option : List.of("--overwrite-edges=false", "--overwrite-edges")) {
      var again = load("--edges=PAID=paid.csv", option);
      assertThat(again.awaitOutput("which --add-edges made").exitCode()).isEqualTo(2);
    }
    load("--edges=PAID=back.csv").result();
    assertThat(rows(PAYMENTS)).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @CsvSource({"--add-edges, --overwrite-edges", "--overwrite-edges, --add-edges"})
  void aRunGoesOnOnlyWithTheSameOptionForEdges(String first, String other) throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    write("paid.csv", LINES + 1, i -> i == 0 ? ":START_ID(A),:END_ID(A),cents" : "1,2," + i);
    interrupt("--edges=PAID=paid.csv", first);
    for (String option : List.of(other, "--add-edges=false")) {
      var changed = load("--edges=PAID=paid.csv", option);
      assertThat(changed.awaitOutput("another choice").exitCode()).isEqualTo(2);
    }
    load("--edges=PAID=paid.csv", first).awaitOutput("not loaded again").result();
    assertThat(rows(PAYMENTS)).isEqualTo("[[%d]]", LINES);
  }

  @Test
  void rowsWithIdsAreNotLoadedBesideTheEdgeThatTheyWereMergedInto() throws Exception {
    commit("{'put':['A',1]},{'put':['A','x']}");
    commit("{'link':[['A',1],'PAID',['A','x']],'set':{'id':'b'}}");
    commit("{'link':[['A','x'],'PAID',['A',1]]}");
    write("paid.csv", 4, List.of(":START_ID(A),:END_ID(A),id", "x,1,c", "1,x,a", "1,x,b")::get);
    String[] input = {"--edges=PAID=paid.csv", "--merge-parallel-edges", "--overwrite-edges"};
    var refused = load(input);
    assertThat(refused.awaitOutput("paid.csv, line 3").exitCode()).isEqualTo(2);
    assertThat(rows(PAYMENTS)).isEqualTo("[[2]]");

    String deletion = refused.err().replaceFirst("(?s).*abreast update '(.*)'.*", "$1");
    shell.abreast("update", url, deletion).result();
    for (int run = 0; run < 2; run++) {
      load(input).result();
      assertThat(rows(PAYMENTS)).isEqualTo("[[4]]");
    }
  }

  @Test
  void anImportThatSkipsDanglingEdgesDoesNotPassOverEdgesThatAreGone() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    write(
        "paid.csv",
        LINES + 2,
        i -> i == 0 ? ":START_ID(A),:END_ID(A),id" : "1,%d,%d".formatted(i == 1 ? 3 : 2, i));
    String[] input = {"--edges=PAID=paid.csv", "--skip-dangling-edges"};
    interrupt(input);
    commit("{'cypher':'MATCH ()-[p:PAID {id: 1500}]->() DELETE p'}");
    load(input).result();
    assertThat(rows(PAYMENTS)).isEqualTo("[[%d]]", LINES);
  }

  @Test
  void aStatementThatDeletesNothingDoesNotExplainARowThatIsGone() throws Exception {
    String statement = "{'do':[{'cypher':'CREATE (:Day {id: 1})'}]}";
    write("pay.jsonl", LINES, i -> i == 100 ? statement : PAY.formatted(i));
    interrupt("pay.jsonl");
    commit("{'delete':['Account',50]}");
    var asking = load("pay.jsonl");
    assertThat(asking.exitCode()).isEqualTo(2);
    assertThat(asking.err()).contains("line 51 has been deleted");
  }

  @Test
  void anImportDoesNotPassOverRowsThatAreGone() throws Exception {
    interrupt("pay.jsonl");
    commit("{'delete':['Account',1500]}");
    var asking = load("pay.jsonl");
    assertThat(asking.awaitOutput("line 1501 has been deleted").exitCode()).isEqualTo(2);
    String word = asking.err().replaceFirst("(?s).*abreast commit '(.*)'.*", "$1");
    shell.abreast("commit", url, word).result();
    load("pay.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo("[[10,%d]]", LINES - 1);

    writeRows("rows.csv", 10);
    interrupt("--nodes=Account=rows.csv");
    commit("{'delete':['Account',1500]}");
    load("--nodes=Account=rows.csv").awaitOutput("Starting over").result();
    assertThat(rows("MATCH (a {id: 1500}) RETURN a.balance")).isEqualTo("[[10]]");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true", "false, true"})
  void aRunThatGoesOnNeitherMeetsNorDoublesItsOwnEdges(boolean firstAdds, boolean secondAdds)
      throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]}");
    // The first row and the last are one edge, and the others have keys or are parallel.
    write("ends.csv", 3, i -> i == 0 ? ":START_ID(A),:END_ID(A),:KEY" : "2,1,");
    write("paid.csv", LINES, i -> i == 0 ? ":START_ID(A),:END_ID(A),cents" : "1,2," + i);
    write("last.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A),:KEY" : "2,1,");
    String[] files = {"--edges=PAID=ends.csv", "--edges=PAID=paid.csv", "--edges=PAID=last.csv"};
    interrupt(files[0], files[1], files[2], "--add-edges=" + firstAdds);
    load(files[0], files[1], files[2], "--add-edges=" + secondAdds)
        .awaitOutput("not loaded again")
        .result();
    // Rows that are added are further edges to those of a run that added none.
    assertThat(rows(PAYMENTS)).isEqualTo("[[%d]]", LINES + (secondAdds && !firstAdds ? 1 : 0));
    assertThat(jobs()).isEmpty();
  }

  @Test
  void addedEdgesAreNotAddedAgainAfterARefusal() throws Exception {
    commit("{'put':['A',1]},{'put':['A',2]},{'link':[['A',2],'PAID',['A',1]],'set':{'n':2}}");
    commit("{'cypher':'CREATE CONSTRAINT n FOR ()-[p:PAID]-() REQUIRE p.n IS UNIQUE'}");
    write("paid.csv", 4, i -> i == 0 ? ":START_ID(A),:END_ID(A),n" : "1,2," + i);
    write("more.jsonl", 1, _ -> "{'do':[{'link':[['A',1],'AT',['Bank',1]]}]}");
    String[] input = {"--edges=PAID=paid.csv", "more.jsonl", "--add-edges"};
    assertThat(load(input).awaitOutput("paid.csv, line 3").exitCode()).isEqualTo(3);
    write("edited.csv", 2, i -> i == 0 ? ":START_ID(A),:END_ID(A),n" : "1,2,7");
    assertThat(
            load("--edges=PAID=edited.csv", "--add-edges")
                .awaitOutput("could apply twice")
                .exitCode())
        .isEqualTo(2);
    commit("{'unlink':[['A',2],'PAID',['A',1]]}");
    assertThat(load(input).awaitOutput("more.jsonl, line 1").exitCode()).isEqualTo(3);
    write("more.jsonl", 1, _ -> "{'do':[{'put':['Bank',1]}]}");
    load(input).result();
    assertThat(rows(PAYMENTS)).isEqualTo("[[3]]");
    assertThat(jobs()).isEmpty();
  }

  @Test
  void anImportDoesNotGoOnInSilenceAfterTheGraphWasCleared() throws Exception {
    writeRows("rows.csv", 10);
    interrupt("--nodes=Account=rows.csv");
    commit("{'cypher':'MATCH (v) DETACH DELETE v'}");
    load("--nodes=Account=rows.csv").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);

    interrupt("pay.jsonl");
    commit(
        IntStream.range(0, LINES + 1)
            .mapToObj("{'delete':['Account',%d]}"::formatted)
            .collect(joining(",")));
    String name = jobs().getFirst().name();
    assertThat(load("pay.jsonl").awaitOutput("--abandon " + name).exitCode()).isEqualTo(2);
    assertThat(shell.abreast("jobs", url).result()).contains(name, "pay.jsonl");
    assertThat(shell.abreast("jobs", url, "--abandon", name + ",other").exitCode()).isEqualTo(2);
    shell.abreast("jobs", url, "--abandon", name).result();
    load("pay.jsonl").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @ParameterizedTest
  @CsvSource({"backup, restore", "export, import"})
  void aJobIsCarriedToAnotherCluster(String save, String bringBack) throws Exception {
    interrupt("pay.jsonl");
    shell.abreast(save, url, "saved").result();
    node.process().destroyForcibly().waitFor();
    startNode("second");
    shell.abreast(bringBack, url, "saved").result();
    load("pay.jsonl").awaitOutput("not loaded again").result();
    assertThat(rows(BALANCES)).isEqualTo(PAID_ONCE);
  }

  @Test
  void aBookmarkOfRelease093IsAdoptedWithItsReceipt() throws Exception {
    // That release wrote these for this file, if it was killed just after the second line.
    String keyed = "{'writer':'w','seq':1,'do':[{'put':['Account',1],'add':{'balance':10}}]}";
    String stop = "{'if':[{'exists':['Go',1]}],'do':[]}";
    write("day.jsonl", 3, List.of(PAY.formatted(0), keyed, stop)::get);
    commit("{'put':['Account',0],'set':{'balance':10}},{'put':['Account',1],'set':{'balance':10}}");
    commit(
        "{'put':['_Import','%s'],'set':{'batches':1,'files':['day.jsonl'],'line':0,'run':'r','paths':'p','reach':['Account']}},{'put':['_Import','line %s']}"
            .formatted(
                "962be275-c9b7-3983-b949-2ec54a493c43", "09b80d91-5d00-3e69-b719-6a0f717dc9bc"));
    assertThat(load("day.jsonl").awaitOutput("day.jsonl, line 3").exitCode()).isEqualTo(3);
    assertThat(rows(BALANCES)).isEqualTo("[[10,2]]");

    var oldCommand = shell.abreast("commit", url, "{\"do\":[{\"put\":[\"_Import\",\"x\"]}]}");
    assertThat(oldCommand.awaitOutput("reserved by the unfinished job").exitCode()).isEqualTo(3);
  }

  @Test
  void aReceiptWithNoBookmarkStopsLinesThatMustApplyOnce() throws Exception {
    commit("{'put':['_Import','line 0f']}");
    assertThat(load("pay.jsonl").awaitOutput("--abandon load-unknown").exitCode()).isEqualTo(2);
  }

  @Test
  void aBookmarkOfTheFirstFormThatCountsCsvIsRefused() throws Exception {
    write("rows.csv", 2, i -> i == 0 ? "id" : "1");
    String[] input = {"--nodes=Truck=rows.csv", "pay.jsonl"};
    interrupt(input);
    String name = jobs().getFirst().name();
    shell.abreast("jobs", url, "--abandon", name).result();
    commit(
        "{'put':['_Import','%s'],'set':{'batches':3,'files':['pay.jsonl'],'line':0}}"
            .formatted(name.substring("load-".length())));
    assertThat(load(input).awaitOutput("doesn't fit this input").exitCode()).isEqualTo(2);
  }

  private List<Job> jobs() {
    try (Client client = Client.connect("http://" + at(0))) {
      return JobRecords.readAll(client);
    }
  }

  private void startNode(String data) throws Exception {
    node = shell.loneVoter(data, port).awaitOutput("serves clients");
    Shell.await(() -> Wire.probe(port, "GET") == 200);
  }

  /** Kills an import once a part of it has applied. */
  private void interrupt(String... input) throws Exception {
    try (var link = new HoldingLink(port, bytes -> bytes > 300_000)) {
      killOnceHeld(link, 1, input);
      Shell.await(() -> jobs().stream().anyMatch(job -> job.position() > 2));
    }
  }

  private void killOnceHeld(HoldingLink link, int bytes, String... input) throws Exception {
    var run = loadThrough(link.url(), input);
    Shell.await(() -> link.heldBytes() >= bytes);
    run.process().destroyForcibly().waitFor();
  }

  private Shell.Program load(String... input) throws IOException {
    return loadThrough(url, input);
  }

  private Shell.Program loadThrough(String way, String... input) throws IOException {
    return shell.abreast(Stream.concat(Stream.of("import", way), Stream.of(input)).toArray());
  }

  private void writeRows(String name, int balance) throws IOException {
    write(name, LINES + 1, i -> i == 0 ? "id,balance" : i + "," + balance);
  }

  private void write(String name, int lines, IntFunction<String> line) throws IOException {
    Files.writeString(
        shell.folder.resolve(name),
        IntStream.range(0, lines).mapToObj(line).collect(joining("\n")).replace('\'', '"'));
  }

  private void commit(String changes) throws Exception {
    var answer = Wire.http(port, "/v1/commit", ("{'do':[" + changes + "]}").replace('\'', '"'));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  private String rows(String query) throws Exception {
    var request = Map.of("members", Map.of("q", Map.of("query", query)));
    String answer =
        Wire.http(port, "/v1/query", new JsonMapper().writeValueAsString(request)).body();
    return Wire.json(answer).at("/members/q/rows").toString();
  }
}
