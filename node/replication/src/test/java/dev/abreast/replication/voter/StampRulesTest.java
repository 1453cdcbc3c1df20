package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Capabilities;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StampRulesTest extends VotersTestBase {
  @Test
  void aNewClustersFirstCommitIsAtTheNewestLevel() throws IOException {
    voters.start(3);
    assertThat(voters.commit(1, 1)).isEqualTo(1);
    voters.awaitAll(1);
    assertThat(voters.all()).allMatch(node -> node.graph.level() == FeatureLevel.NEWEST);
  }

  @Test
  void aNewClusterIsAtTheNewestLevelThoughAVoterStopsBeforeTheFirstElection() throws IOException {
    for (int i = 0; i < 3; i++) {
      voters.add();
    }
    voters.startAll();
    voters.await(
        "all to be admitted",
        () -> voters.all().stream().allMatch(node -> node.voter.waitingFor() == null));
    voters.all().getLast().stop();

    assertThat(voters.commit(1, 1)).isEqualTo(1);

    assertThat(voters.leader().graph.level()).isEqualTo(FeatureLevel.NEWEST);
  }

  @Test
  void aVoterThatWasNeverHeardHoldsDownOnlyAClusterThatIsNotNew() {
    try (Graph young = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
        Graph older = new Graph(GraphOptions.DEFAULT, FeatureLevel.OLDEST_SERVED)) {
      var heard = Optional.of(new Capabilities(older.level().number(), 1 << 30, 1 << 30));

      assertThat(StampRules.ofSilent(Optional.empty(), young).map(Capabilities::level))
          .contains(FeatureLevel.NEWEST.number());
      assertThat(StampRules.ofSilent(heard, young)).isEqualTo(heard);
      assertThat(StampRules.ofSilent(Optional.empty(), older)).isEmpty();
    }
  }

  @Test
  void oldDataIsRaisedToTheNewestLevelWithNoRevision() throws IOException {
    Node first = voters.add();
    try (Graph old = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
        DataFolder folder = DataFolder.open(first.path)) {
      old.apply(5, voters.nextCommit(1));
      NewCluster.restore(folder, old);
    }
    voters.add();
    voters.startAll();
    voters.awaitAll(1);
    for (Node node : voters.all()) {
      voters.await("the level to rise", () -> node.graph.level() == FeatureLevel.NEWEST);
    }
    assertThat(voters.commit(1, 1)).isEqualTo(2);
  }

  @Test
  void aNewcomerOfAnOlderReleaseIsRefused() {
    GraphMachine machine = GraphMachine.offline();
    try {
      Address node = new Address("newcomer", 7400);
      int newest = FeatureLevel.NEWEST.number();

      machine.vet(node, new Capabilities(newest, 1 << 30, 1 << 30));
      assertThatThrownBy(() -> machine.vet(node, new Capabilities(newest - 1, 1 << 30, 1 << 30)))
          .hasMessageContaining("runs an older release");
    } finally {
      machine.close();
    }
  }

  @Test
  void theSmallestHeapIsInTheLog() throws IOException {
    voters.start(3);
    long heapBytes = Runtime.getRuntime().maxMemory();
    for (Node node : voters.all()) {
      voters.await("the heap", () -> node.graph != null && node.graph.heapBytes() == heapBytes);
    }
  }

  @Test
  void theLimitIsThatOfTheSmallestVoterAndRisesOnlyOnceItIsHeard() throws IOException {
    voters.start(3);
    Node small = voters.followers().getFirst();
    restart(small, 1 << 20);
    awaitLimit(1 << 20);

    small.stop();
    voters.leader().voter.handOver().join();
    voters.commit(20, 1);
    assertThat(voters.leader().graph.limitBytes()).isEqualTo(1 << 20);

    restart(small, 2 << 20);
    awaitLimit(2 << 20);
  }

  private static void restart(Node node, long capacityBytes) throws IOException {
    node.stop();
    node.options = new GraphOptions(60_000, 1 << 20, capacityBytes);
    node.start();
  }

  private void awaitLimit(long bytes) {
    for (Node node : voters.all()) {
      voters.await("the limit", () -> node.graph != null && node.graph.limitBytes() == bytes);
    }
  }
}
