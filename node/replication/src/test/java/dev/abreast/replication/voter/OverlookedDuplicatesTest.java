package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.EdgeDuplicates;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.RaftNode;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of feature level 8 has duplicate keys of edges, of which the voter accepted some. */
class OverlookedDuplicatesTest extends VotersTestBase {
  private static final long FIRST_TURN = 7;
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
  void aFolderWithACheckpointAndNoLogStartsAndCanBeRecovered() throws IOException {
    Node only = voters.add();
    Head before = applyAccepting(0b0000, only);
    for (int recoveries = 0; recoveries < 2; recoveries++) {
      try (DataFolder folder = DataFolder.open(only.path)) {
        assertThat(NewCluster.recover(folder).revision()).isEqualTo(before.revision());
      }
    }

    only.start().awaitRevision(before.revision());

    assertThat(Voters.submit(voters.leader().voter, shipment(8)).join().toString())
        .contains("as another SHIPS does");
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

  @ParameterizedTest
  @CsvSource({"1, 1900, 1900", "1, 30, 1900", "3, 1901, 1901"})
  void itFindsThoseOnWhichLaterCommitsDepend(int tries, long one, long other) throws IOException {
    List<Commit> commits = new ArrayList<>();
    List<Commit> payments = new ArrayList<>();
    Set<Long> accepted = new HashSet<>();
    for (long id = 0, tried = 0; tried < 2000; id++) {
      VertexId order = new VertexId("Order", id);
      boolean isPlaced = false;
      for (int i = 0; i < tries && !isPlaced; i++, tried++) {
        isPlaced = tried == one || tried == other;
        if (isPlaced) {
          accepted.add((long) commits.size());
        }
        commits.add(place(order, tried % 4));
      }
      if (isPlaced) {
        Change pay = new Change.Put(order, Update.setting(Map.of("paid", true)));
        payments.add(new Commit(List.of(new Guard.Exists(order, Map.of())), List.of(pay)));
      } else {
        commits.add(place(order, 4 + id));
      }
    }
    commits.addAll(payments);
    Node only = voters.add();
    Head before = applyAccepting(accepted::contains, encoded(commits), only);
    reopen(only, before, graph -> assertThat(graph.head()).isEqualTo(before));
  }

  @Test
  void itFindsManyIfTheLeadersDecisionsNameTheCommitsBeforeThem() throws IOException {
    LongPredicate accepted = place -> place % 200 == 77;
    List<byte[]> commits = new ArrayList<>();
    long trail = LongStream.range(1, FIRST_TURN).reduce(0, Turn::extendTrail);
    for (int place = 0; place < 2000; place++) {
      boolean isDecided = place % 200 == 199;
      commits.add(isDecided ? decidedAfter(trail) : CommitCodec.encode(shipment(4 + place)));
      if (isDecided || accepted.test(place)) {
        trail = Turn.extendTrail(trail, FIRST_TURN + place);
      }
    }
    Node only = voters.add();
    Head before = applyAccepting(accepted, commits, only);
    assertThat(before.revision()).isEqualTo(26);
    reopen(only, before, graph -> assertThat(graph.head()).isEqualTo(before));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aVoterWithNoWitnessOfThemGetsThemFromTheOthers(int restarts) throws IOException {
    List<Node> three = List.of(voters.add(), voters.add(), voters.add());
    Head before = applyAccepting(place -> place == 1, shipments(4, 8), three.toArray(Node[]::new));
    voters.startAll();
    voters.awaitAll(before.revision());
    for (Node node : three) {
      voters.await("a checkpoint", () -> node.voter.stats().raft().checkpoints() > 0);
    }
    for (int i = 0; i < restarts; i++) {
      voters.stopAll();
      voters.startAll();
    }
    voters.awaitAll(voters.commit(1, 10));
    Node emptied = voters.followers().getFirst();
    emptied.stop();
    emptied.wipe();

    emptied.start().awaitRevision(before.revision() + 1);

    assertThat(emptied.graph.head()).isEqualTo(voters.leader().graph.head());
  }

  /** A statement that came to no change, with a decision that has a trail and nothing else. */
  private static byte[] decidedAfter(long trail) {
    Bytes out = new Bytes().writeByte(CommitFormat.DECIDED_VERSION);
    out.writeByte(CommitFormat.HAS_QUERIES).writeByte(1).writeLong(trail).writeVarint(0);
    return out.writeSized(new byte[3]).writeVarint(0).toArray();
  }

  private static Commit place(VertexId order, long code) {
    EdgeId edge = new EdgeId(order, "SHIPS", DEPOT, "");
    return Commit.of(
        new Change.Put(order, Update.NONE),
        new Change.Link(edge, Update.setting(Map.of("code", code))));
  }

  private static List<byte[]> encoded(List<Commit> commits) {
    return commits.stream().map(CommitCodec::encode).toList();
  }

  private static List<byte[]> shipments(int from, int to) {
    return encoded(IntStream.range(from, to).mapToObj(number -> shipment(number)).toList());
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
    Head head = applyAccepting(accepted, shipments(4, 4 + duplicates), only);
    assertThat(head.revision())
        .isEqualTo(6 + LongStream.range(0, duplicates).filter(accepted).count());
    return head;
  }

  /** Takes four codes, and then applies these commits, with the duplicates at some places. */
  private Head applyAccepting(LongPredicate accepted, List<byte[]> later, Node... nodes)
      throws IOException {
    List<byte[]> commits = new ArrayList<>();
    commits.add(new ConstraintCommand.Try(CODE).asCommit(Commit.of()));
    commits.add(new ConstraintCommand.Add("code", CODE, false, 1, "").asCommit(Commit.of()));
    commits.addAll(shipments(0, 4));
    commits.addAll(later);
    var entry =
        new Entry(new Stamp(FeatureLevel.EIGHT, 0, 0, Stamp.NO_LIMIT), new Turn(0, 1), commits);
    List<GraphMachine> machines = new ArrayList<>();
    List<DataFolder> folders = new ArrayList<>();
    List<RaftNode> rafts = new ArrayList<>();
    Set<Long> proposedIn = new HashSet<>();
    try {
      for (Node node : nodes) {
        GraphMachine machine = GraphMachine.offline();
        machine.graph().expect(new EdgeDuplicates(turn -> accepted.test(turn - FIRST_TURN)));
        machines.add(machine);
        folders.add(DataFolder.open(node.path));
        rafts.add(new RaftNode(node.config(List.of(nodes), folders.getLast()), machine));
        rafts.getLast().start();
      }
      voters.await(
          "the entry to apply",
          () -> {
            // A second copy is out of turn, and does nothing.
            rafts.stream()
                .filter(raft -> raft.leads() && proposedIn.add(raft.stats().term()))
                .forEach(raft -> raft.propose(entry.encode(), new Unanswered()));
            return machines.stream().allMatch(machine -> machine.revision() > 0);
          });
      return machines.getFirst().head();
    } finally {
      for (int i = 0; i < rafts.size(); i++) {
        rafts.get(i).close();
        folders.get(i).close();
        machines.get(i).close();
      }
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
    public void onFailed(Failure failure) {}
  }
}
