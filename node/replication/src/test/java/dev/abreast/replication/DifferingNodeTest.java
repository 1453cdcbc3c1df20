package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes whose history is not the cluster's. */
class DifferingNodeTest extends NodesTestBase {
  @Test
  void aFounderPutBackToWhenItWasAloneSetsItsDataAsideAndRejoins() throws Exception {
    Path snapshot = startVotersThatAnEarlierReleaseGrewFromOne();
    Address founder = voters.getFirst();
    List<Address> others = voters.subList(1, 3);
    awaitReady();
    await(() -> commit(nodes.get(founder), 5, 10).stream().allMatch(Committed.class::isInstance));
    awaitSameHistory();
    await(() -> nodes.values().stream().allMatch(node -> node.epoch() == 2));
    List.copyOf(nodes.keySet()).forEach(this::stop);

    Files.move(data(founder), folder.resolve("lost"));
    Files.move(snapshot, data(founder));
    // The operator wrongly says so.
    Files.createFile(data(founder).resolve("is-current"));
    Replication alone = start(founder, List.of(founder));
    await(() -> commit(alone, 1, 20).getFirst() instanceof Committed);
    assertThat(alone.epoch()).isEqualTo(1);
    for (Address other : others) {
      start(other);
    }
    List<Address> asked = alone.mustRestart().get();
    assertThat(alone.verified()).isFalse();
    stop(founder);
    Replication afresh = start(founder, asked);

    awaitSameHistory();
    assertThat(afresh.graph().stats().vertices()).isEqualTo(1 + 5);
    assertThat(nodes.values()).noneMatch(node -> node.mustRestart().isDone());
    try (DataFolder aside = DataFolder.open(data(founder).resolve("set-aside-1"))) {
      assertThat(NewCluster.recover(aside).revision()).isGreaterThan(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatIsFarBehindSetsItsFilesAsideOnlyIfTheVoterHasLostItsCommits(boolean isPutBack)
      throws Exception {
    Address address = leaveAReplicaFarBehindAtRevision8(isPutBack);
    start(voters.getFirst());

    Replication replica = start(address);
    var mustRestart = replica.mustRestart();
    await(() -> mustRestart.isDone() || replica.ready());

    assertThat(mustRestart.isDone()).isEqualTo(isPutBack);
    stop(address);
    start(address);
    awaitSameHistory();
    Path aside = data(address).resolve("set-aside-1");
    assertThat(Files.exists(aside)).isEqualTo(isPutBack);
    if (isPutBack) {
      try (DataFolder kept = DataFolder.open(aside)) {
        assertThat(NewCluster.recover(kept).revision()).isEqualTo(8);
      }
    }
  }

  /**
   * A voter of 0.5.0 or a new one has no pauses, and a wrong clock leaves none in the right place.
   */
  @Test
  void aReplicaKeepsItsFilesThoughNothingShowsThatTheVoterHasLostItsCommits() throws Exception {
    Address address = leaveAReplicaFarBehindAtRevision8(true);
    Files.delete(data(voters.getFirst()).resolve("pauses"));
    start(voters.getFirst());

    start(address);
    awaitSameHistory();

    try (DataFolder kept = DataFolder.open(data(address).resolve("before-copy-1"))) {
      NewCluster recovered = NewCluster.recover(kept);
      assertThat(recovered.revision()).isEqualTo(8);
      assertThat(recovered.leftOut()).isEmpty();
    }
  }

  /** With one log and one revision, only the digest tells them apart. Any of them may lead. */
  @Test
  void aVoterWithOtherRowsIsOutvotedBeforeItServesAnybody() throws Exception {
    Address wrong = startVotersOfWhichOneHasOtherRows();

    Replication outvoted = nodes.get(wrong);
    await(() -> outvoted.mustRestart().isDone() || outvoted.verified());

    assertThat(outvoted.verified()).isFalse();
    stop(wrong);
    start(wrong);
    awaitSameHistory();
    assertThat(nodes.values()).noneMatch(node -> node.mustRestart().isDone());
  }

  @Test
  void aVoterThatIsOutvotedTwiceRunningStaysStopped() throws Exception {
    Address wrong = startVotersOfWhichOneHasOtherRows();
    nodes.get(wrong).mustRestart().get();
    stop(wrong);
    for (String part : List.of("raft", "checkpoints")) {
      copy(data(wrong).resolve("set-aside-1").resolve(part), data(wrong).resolve(part));
    }
    start(wrong).mustRestart().get();
    stop(wrong);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> start(wrong))
          .hasMessageContaining("the release that it ran before")
          .hasMessageContaining("empty folder");
    }

    Files.delete(data(wrong).resolve("outvoted-twice"));
    start(wrong);
    awaitSameHistory();
  }

  /** The next start finds the same data wrong, and would count it a second time. */
  @Test
  void aVoterThatDoesNotGetToMoveItsFilesHasNoStrike() throws Exception {
    Address wrong = startVotersOfWhichOneHasOtherRows();
    nodes.get(wrong).mustRestart().get();
    Files.createSymbolicLink(data(wrong).resolve("set-aside-draft"), folder.resolve("nothing"));

    assertThatThrownBy(() -> stop(wrong)).hasMessageContaining("set-aside-draft");

    assertThat(data(wrong).resolve("outvoted-once")).doesNotExist();
  }

  @Test
  void nodesLeftFromAClusterThatAnotherHasReplacedAnswerNothing() throws Exception {
    startVoters(2);
    Replication replica = start(Ports.free());
    awaitReady();
    Address replaced = voters.getFirst();
    stop(replaced);
    Files.move(data(replaced), folder.resolve("abandoned"));

    start(replaced, List.of(replaced));

    for (Replication left : List.of(replica, nodes.get(voters.getLast()))) {
      await(() -> !left.verified());
      assertThat(left.waitingFor()).contains("belongs to cluster");
    }
  }

  @Test
  void aReplicaOnWhichABlockHasAnotherEffectStartsAfresh() throws Exception {
    Replication voter = startVoters(1);
    Address address = Ports.free();
    Replication replica = start(address);
    awaitReady();
    commit(voter, 1, 10);
    awaitSameHistory();
    Commit stray = Commit.of(new Change.Delete(new VertexId("Truck", 0)));
    replica.graph().apply(0, List.of(CommitCodec.encode(stray)));

    commit(voter, 1, 20);

    assertThat(replica.mustRestart().get()).isEqualTo(voters);
    stop(address);
    start(address);
    awaitSameHistory();
  }

  /**
   * Returns the first voter's folder from when it was alone, with one vertex. {@code
   * scripts/keep-grown-data} made the folders, which know their own addresses.
   */
  private Path startVotersThatAnEarlierReleaseGrewFromOne() throws Exception {
    Path archive = Path.of("src/test/resources/grown.tar.gz");
    Process tar = new ProcessBuilder("tar", "xzf", "" + archive, "-C", "" + folder).start();
    assertThat(tar.waitFor()).isZero();
    IntStream.range(0, 3).forEach(i -> voters.add(new Address("127.0.75.1", 7400 + 3 * i)));
    for (Address voter : voters) {
      Files.move(folder.resolve("" + voters.indexOf(voter)), data(voter));
      start(voter);
    }
    // The other two take its word.
    Files.createFile(data(voters.getLast()).resolve("is-current"));
    return folder.resolve("alone");
  }

  /** Both end up stopped, and the voter will start with no block from before its checkpoint. */
  private Address leaveAReplicaFarBehindAtRevision8(boolean isPutBack) throws Exception {
    startVoters(1);
    Address voter = voters.getFirst();
    Address address = Ports.free();
    awaitReady();
    commit(nodes.get(voter), 3, 10);
    stop(voter);
    Path snapshot = folder.resolve("snapshot");
    copy(data(voter), snapshot);
    start(voter);
    start(address);
    awaitReady();
    commit(nodes.get(voter), 5, 20);
    awaitSameHistory();
    stop(address);
    stop(voter);
    if (isPutBack) {
      Files.move(data(voter), folder.resolve("lost"));
      Files.move(snapshot, data(voter));
    }
    start(voter);
    awaitReady();
    while (files(voter, "checkpoints", ".checkpoint").isEmpty()) {
      commit(nodes.get(voter), 10, 1 << 18);
    }
    stop(voter);
    return address;
  }

  private Address startVotersOfWhichOneHasOtherRows() throws IOException {
    IntStream.range(0, 3).forEach(_ -> voters.add(Ports.free()));
    Address wrong = voters.getFirst();
    for (Address voter : voters) {
      try (Graph graph = new Graph();
          DataFolder folder = DataFolder.open(data(voter))) {
        VertexId id = new VertexId(voter.equals(wrong) ? "Wrong" : "Right", 1);
        Commit put = Commit.of(new Change.Put(id, Update.setting(Map.of())));
        graph.apply(1, List.of(CommitCodec.encode(put)));
        NewCluster.restore(folder, graph);
        try (var founding = folder.checkpoints().latest();
            var state = graph.checkpoint(true)) {
          folder.checkpoints().write("shared", founding.label(), state::writeTo);
        }
        folder.reassign("shared");
      }
    }
    for (Address voter : voters) {
      start(voter);
    }
    return wrong;
  }
}
