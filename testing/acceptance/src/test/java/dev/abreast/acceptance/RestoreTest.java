package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.client.Client;
import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.JobStep;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Http;
import dev.abreast.transfer.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A restore into a real node, whose answers about definitions are played by the test. */
class RestoreTest extends InShell implements Http {
  private static final Map<String, Definition> GUARDED =
      Map.of(
          "docs", new Definition.Query(new Member("MATCH (d:Doc) RETURN d.id"), true),
          "policy", new Definition.Policy(false, "Doc", "this.open"));

  private Consumer<String> onDefinitions =
      _ -> {
        throw new AbreastException(OutcomeCodec.LEVEL_TOO_LOW);
      };

  private Runnable onListing = () -> {};

  @Test
  void aRestoreThatAnotherHasOvertakenLoadsNothing() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Graph late = docs();
        Graph rival = new Graph();
        Client client = Client.connect("http://" + at(0))) {
      rival.apply(0, Commit.of(new Change.Put(new VertexId("Doc", 2), Update.NONE)));
      // A restore lists the definitions just after it has found the cluster empty.
      onListing =
          () -> {
            onListing = () -> {};
            assertThatNoException().isThrownBy(() -> restore(rival, client, "rival"));
          };

      assertThatThrownBy(() -> restore(late, client, "late")).hasMessageContaining("empty");

      assertThat(rows(client, "MATCH (v) RETURN v.id")).hasToString("[[2]]");
    }
  }

  @Test
  void definitionsThatMustWaitForAnUpgradeAreNotLeftOut() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Graph saved = new Graph();
        Client client = Client.connect("http://" + at(0))) {
      Definition one = new Definition.Query(new Member("RETURN 1"), false);
      saved.apply(0, List.of(CommitCodec.defining(Map.of("one", one), false)));
      Restore restore = new Restore(saved, client, this, _ -> {});
      assertThatThrownBy(() -> restore.load("saved", _ -> {})).hasMessageContaining("upgraded");
      assertThat(restore.leftOut()).isZero();
    }
  }

  @Test
  void aRefusedPolicyLeavesTheClusterEmpty() throws Exception {
    shell.cluster(port, "--voters", 1);
    onDefinitions =
        json -> {
          assertThat(json).contains("visible");
          throw new AbreastException(ErrorCode.BAD_QUERY, "unknown function");
        };
    try (Graph saved = docs();
        Client client = Client.connect("http://" + at(0))) {
      saved.apply(0, List.of(CommitCodec.defining(GUARDED, false)));
      assertThatThrownBy(() -> restore(saved, client, "saved"))
          .hasMessageContaining("refuses a policy");
      assertThat(rows(client, "MATCH (v) RETURN v")).isEmpty();
    }
  }

  @Test
  void anotherBackupDoesNotInheritThePoliciesOfAnInterruptedRestore() throws Exception {
    shell.cluster(port, "--voters", 1);
    onDefinitions =
        _ -> {
          throw new AbreastException(ErrorCode.UNKNOWN_OUTCOME, "no answer");
        };
    try (Graph saved = docs();
        Graph other = docs();
        Client client = Client.connect("http://" + at(0))) {
      saved.apply(0, List.of(CommitCodec.defining(GUARDED, false)));
      assertThatThrownBy(() -> restore(saved, client, "saved")).hasMessageContaining("no answer");
      assertThatThrownBy(() -> restore(other, client, "other")).hasMessageContaining("very file");
      onDefinitions = _ -> {};
      restore(saved, client, "saved");
      assertThat(rows(client, "MATCH (v) RETURN v.id")).hasToString("[[1]]");
    }
  }

  @Test
  void aConstraintThatAnotherWriterHasBrokenHoldsUpNoOther() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Graph saved = docs();
        Client client = Client.connect("http://" + at(0))) {
      saved.apply(0, List.of(CommitCodec.defining(GUARDED, false)));
      for (String label : List.of("A", "B")) {
        constrain(saved, label, "FOR (v:%s) REQUIRE v.n IS NOT NULL".formatted(label));
      }
      VertexId offender = new VertexId("A", 1);
      onDefinitions = _ -> client.commit(Commit.of(new Change.Put(offender, Update.NONE))).join();
      assertThatThrownBy(() -> restore(saved, client, "saved")).hasMessageContaining("constraint");
      assertThat(rows(client, "SHOW CONSTRAINTS")).hasSize(1);

      onDefinitions = _ -> {};
      client.commit(Commit.of(new Change.Delete(offender))).join();
      restore(saved, client, "saved");
      assertThat(rows(client, "SHOW CONSTRAINTS")).hasSize(2);
      assertThat(rows(client, "MATCH (v) RETURN v.id")).hasToString("[[1]]");
    }
  }

  @Test
  void aConditionThatTheBackupBreaksIsLeftOutAndNamed() throws Exception {
    shell.cluster(port, "--voters", 1);
    onDefinitions = _ -> {};
    try (Graph saved = new Graph();
        Client client = Client.connect("http://" + at(0))) {
      var offender = new Member("CREATE (:Load {id: 1, tons: -1})");
      saved.apply(0, Commit.of(new Change.Cypher(offender)));
      constrain(saved, "heavy", "FOR (l:Load) REQUIRE l.tons > 0");
      constrain(saved, "light", "FOR (l:Load) REQUIRE l.tons < 40");
      List<String> lines = new CopyOnWriteArrayList<>();
      Restore restore = new Restore(saved, client, this, lines::add);

      restore.load("saved", _ -> {});

      assertThat(restore.leftOut()).isOne();
      assertThat(rows(client, "MATCH (l:Load) RETURN l.tons")).hasToString("[[-1]]");
      assertThat(rows(client, "SHOW CONSTRAINTS")).singleElement().asString().contains("light");
      List<String> omitted = lines.stream().filter(line -> line.startsWith("Left out")).toList();
      assertThat(omitted).singleElement().asString().contains("heavy");

      String advised = omitted.getFirst().replaceFirst(".*then run: ", "");
      for (String text : List.of("MATCH (l:Load) SET l.tons = 1", advised)) {
        client.commit(Commit.of(new Change.Cypher(new Member(text)))).join();
      }
      assertThat(rows(client, "SHOW CONSTRAINTS")).hasSize(2);
    }
  }

  @Test
  void aRestoreThatLacksAnEdgeFails() throws Exception {
    shell.cluster(port, "--voters", 1);
    VertexId doc = new VertexId("Doc", 1);
    try (Graph saved = docs();
        Client client = Client.connect("http://" + at(0))) {
      saved.apply(0, Commit.of(new Change.Link(new EdgeId(doc, "CITES", doc), Update.NONE)));
      saved.apply(0, List.of(CommitCodec.defining(GUARDED, false)));
      onDefinitions =
          json -> {
            if (!json.contains("visible")) {
              throw new AbreastException(ErrorCode.UNKNOWN_OUTCOME, "no answer");
            }
          };
      assertThatThrownBy(() -> restore(saved, client, "saved")).hasMessageContaining("no answer");
      client.commit(Commit.of(new Change.Unlink(new EdgePattern(doc, "CITES", doc)))).join();

      onDefinitions = _ -> {};
      assertThatThrownBy(() -> restore(saved, client, "saved")).hasMessageContaining("1 edges");
    }
  }

  @Test
  void aMissingFileLeavesAFolderAsCutShortAsItWas() throws Exception {
    Path mark = shell.folder.resolve("voter/restoring");
    assertThat(shell.abreast("restore", "misspelt", "--data=voter").exitCode()).isNotZero();
    assertThat(mark).doesNotExist();
    Files.createFile(mark);
    assertThat(shell.abreast("restore", "misspelt", "--data=voter").exitCode()).isNotZero();
    assertThat(mark).exists();
  }

  /** Adds a constraint without checking the stored data. */
  private static void constrain(Graph graph, String name, String demand) {
    String text = "CREATE CONSTRAINT %s %s".formatted(name, demand);
    Constraint rule = ConstraintStatement.parse(text).constraint();
    graph.apply(0, List.of(new ConstraintCommand.Try(rule).asCommit(Commit.of())));
    var add = new ConstraintCommand.Add(name, rule, false, graph.revision(), "");
    graph.apply(0, List.of(add.asCommit(Commit.of())));
  }

  private static Graph docs() {
    Graph graph = new Graph();
    graph.apply(0, Commit.of(new Change.Put(new VertexId("Doc", 1), Update.NONE)));
    return graph;
  }

  private void restore(Graph saved, Client client, String fingerprint) throws Exception {
    new Restore(saved, client, this, _ -> {}).load(fingerprint, _ -> {});
  }

  private static List<List<Object>> rows(Client client, String query) {
    return client.query(Map.of("q", new Member(query))).join().rows("q");
  }

  @Override
  public byte[] get(String path) throws IOException, InterruptedException {
    if (path.equals("/v1/status")) {
      return Wire.http(port, path, null).body().getBytes(UTF_8);
    }
    onListing.run();
    return "{}".getBytes(UTF_8);
  }

  @Override
  public byte[] post(String path, byte[] body) {
    onDefinitions.accept(new String(body, UTF_8));
    return body;
  }

  @Override
  public byte[] post(String path, byte[] body, List<JobStep> steps) {
    throw new AssertionError("every commit of these backups fits a message");
  }
}
