package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.EdgeDuplicates;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.RaftNode;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of feature level 8 has duplicate keys of edges, of which the voter accepted some. */
class OverlookedDuplicatesTest extends VotersTestBase {
  private static final VertexId DEPOT = new VertexId("Depot", 1L);
  private static final Constraint CODE =
      ConstraintStatement.parse("CREATE CONSTRAINT FOR ()-[e:SHIPS]-() REQUIRE e.code IS UNIQUE")
          .constraint();

  @ParameterizedTest
  @ValueSource(ints = {0b0000, 0b0100, 0b1010, 0b1111})
  void itStartsWithJustThoseAndAcceptsNoMore(int accepted) throws IOException {
    Node only = voters.add();
    Head before = applyAccepting(accepted, only);

    only.start().awaitRevision(before.revision());

    assertThat(only.graph.head()).isEqualTo(before);
    voters.commit(1, 10);
    assertThat(Voters.submit(only.voter, shipment(8)).join().toString())
        .contains("as another SHIPS does");
  }

  @Test
  void aRecoveryKeepsThemToo() throws IOException {
    Node only = voters.add();
    Head before = applyAccepting(0b0010, only);
    try (DataFolder folder = DataFolder.open(only.path)) {
      assertThat(NewCluster.recover(folder).revision()).isEqualTo(before.revision());
    }
  }

  @Test
  void itAcceptsNoMoreWhileItsClusterStaysAtLevelEight() throws IOException {
    Node only = voters.add();
    reopen(
        only,
        applyAccepting(0b1111, only),
        graph -> {
          assertThat(graph.level()).isEqualTo(FeatureLevel.EIGHT);
          assertThat(graph.apply(0, shipment(8)).toString()).contains("as another SHIPS does");
        });
  }

  @Test
  void itFindsAFewAmongMoreThanItCouldReplayFor() throws IOException {
    Node only = voters.add();
    Head before = applyAccepting(number -> number == 1500 || number == 1900, 2000, only);
    reopen(only, before, graph -> assertThat(graph.head()).isEqualTo(before));
  }

  private void reopen(Node only, Head head, Consumer<Graph> check) throws IOException {
    GraphMachine machine = GraphMachine.offline();
    try (DataFolder folder = DataFolder.open(only.path);
        RaftNode raft = new RaftNode(only.config(List.of(only), folder), machine)) {
      raft.start();
      voters.await("the replay", () -> machine.revision() == head.revision());
      check.accept(machine.graph());
    } finally {
      machine.close();
    }
  }

  private Head applyAccepting(int accepted, Node only) throws IOException {
    return applyAccepting(number -> ((accepted >> number) & 1) != 0, 4, only);
  }

  private Head applyAccepting(LongPredicate accepted, int duplicates, Node only)
      throws IOException {
    List<byte[]> commits = new ArrayList<>();
    commits.add(new ConstraintCommand.Try(CODE).asCommit(Commit.of()));
    commits.add(new ConstraintCommand.Add("code", CODE, false, 1, "").asCommit(Commit.of()));
    for (int number = 0; number < 4 + duplicates; number++) {
      commits.add(CommitCodec.encode(shipment(number)));
    }
    var entry =
        new Entry(new Stamp(FeatureLevel.EIGHT, 0, 0, Stamp.NO_LIMIT), new Turn(0, 1), commits);
    GraphMachine machine = GraphMachine.offline();
    machine.graph().expect(new EdgeDuplicates(accepted));
    try (DataFolder folder = DataFolder.open(only.path);
        RaftNode raft = new RaftNode(only.config(List.of(only), folder), machine)) {
      raft.start();
      voters.await("the voter to lead", raft::leads);
      raft.propose(entry.encode(), new Unanswered());
      voters.await("the entry to apply", () -> machine.revision() > 0);
      assertThat(machine.revision())
          .isEqualTo(6 + LongStream.range(0, duplicates).filter(accepted).count());
      return machine.head();
    } finally {
      machine.close();
    }
  }

  private static Commit shipment(int number) {
    EdgeId edge = new EdgeId(DEPOT, "SHIPS", DEPOT, "s" + number);
    return Commit.of(
        new Change.Put(DEPOT, Update.NONE),
        new Change.Link(edge, Update.setting(Map.of("code", number % 4L))));
  }

  private record Unanswered() implements Proposal {
    @Override
    public void onCommitted() {}

    @Override
    public void onFailed(Failure failure) {
      throw new AbreastException(failure);
    }
  }
}
