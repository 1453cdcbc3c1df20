package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest extends VotersTestBase {
  /** Plain Raft elects B or C here, and loses what A and B had acknowledged. */
  @Test
  void anOldDiskAndAVoterThatMissedCommitsElectNobody() throws IOException {
    voters.start(3);
    voters.awaitAll(voters.commit(5, 10));
    Node a = voters.leader();
    Node b = voters.followers().getFirst();
    Node c = voters.followers().getLast();
    b.stop();
    Path oldDisk = b.saveDisk();
    b.start().awaitRevision(5);
    c.stop();
    long acknowledged = voters.commit(50, 10);
    voters.stopAll();
    b.restoreDisk(oldDisk);

    b.start();
    c.start();
    b.awaitWaitingFor(a.address.toString());
    voters.assertNobodyLeads();

    a.start();
    assertThat(voters.commit(1, 10)).isEqualTo(acknowledged + 1);
    voters.awaitAll(acknowledged + 1);
  }

  @Test
  void ofFiveVotersOneRejoinsThroughTheLeaderWhileAnotherIsDown() throws IOException {
    voters.start(5);
    Node returning = voters.followers().getFirst();
    voters.followers().getLast().stop();
    returning.stop();
    returning.wipe();
    long revision = voters.commit(10, 10);

    returning.start().awaitRevision(revision);

    voters.leader().stop();
    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void votersThatStopCleanlyRejoinInTurnWhileAMinorityIsDown(int count) throws IOException {
    voters.start(count);
    long revision = voters.commit(5, 10);
    voters.awaitAll(revision);
    List<Node> up = voters.all().subList(count / 2, count);
    for (Node down : voters.all().subList(0, count / 2)) {
      down.stop();
    }

    for (Node node : up) {
      assertThat(voters.commit(1, 10)).isEqualTo(++revision);
      voters.awaitAll(revision);
      node.stop();
      node.start();
    }

    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
  }

  @Test
  void aCopyOfACleanlyStoppedDiskIsOldOnceTheVoterHasRejoined() throws IOException {
    voters.start(3);
    voters.awaitAll(voters.commit(5, 10));
    Node copied = voters.followers().getFirst();
    Node down = voters.followers().getLast();
    down.stop();
    copied.stop();
    Path copy = copied.saveDisk();
    copied.start();
    long acknowledged = voters.commit(5, 10);
    copied.stop();
    copied.restoreDisk(copy);

    copied.start().awaitWaitingFor(down.address.toString());

    down.start();
    voters.awaitAll(acknowledged);
  }

  @Test
  void aMajorityThatComesBackEmptyStaysDownUntilRecovered() throws IOException {
    voters.start(3);
    long revision = voters.commit(10, 10);
    Node survivor = voters.leader();
    String oldId = survivor.clusterId();
    List<Node> lost = voters.followers();
    voters.stopAll();
    for (Node node : lost) {
      node.wipe();
    }

    voters.startAll();
    voters.all().forEach(node -> node.awaitWaitingFor("abreast recover"));
    voters.assertNobodyLeads();
    voters.stopAll();
    NewCluster recovered = recover(survivor);
    voters.startAll();

    assertThat(recovered.revision()).isEqualTo(revision);
    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
    voters.awaitAll(revision + 1);
    assertThat(voters.all())
        .extracting(Node::clusterId)
        .containsOnly(recovered.clusterId())
        .doesNotContain(oldId);
  }

  @Test
  void aVoterOfTheOldClusterIsKeptOutOfARecoveredOne() throws IOException {
    voters.start(3);
    voters.awaitAll(voters.commit(3, 10));
    voters.stopAll();
    recover(voters.all().getFirst());

    voters.startAll();

    voters.all().forEach(node -> node.awaitWaitingFor("belongs to cluster"));
  }

  @Test
  void aRestoredGraphFoundsACluster() throws IOException {
    Node first = voters.add();
    voters.add();
    voters.add();
    try (Graph graph = new Graph();
        DataFolder folder = DataFolder.open(first.path)) {
      graph.apply(1, voters.nextCommit(1_000_000));
      NewCluster.restore(folder, graph);
      assertThatThrownBy(() -> NewCluster.restore(folder, graph))
          .hasMessageContaining("empty folder");
    }

    voters.startAll();

    assertThat(voters.commit(1, 10)).isEqualTo(2);
    voters.stopAll();
    voters.startAll();
    voters.awaitAll(2);
  }

  @Test
  void aNewClusterWaitsUntilItsVotersAgreeOnWhoTheyAre() throws IOException {
    Node a = voters.add();
    Node b = voters.add();
    Node c = voters.add();

    a.start(List.of(a, b));
    b.start();
    c.start();

    a.awaitWaitingFor("the same list");
    c.awaitWaitingFor("the same list");
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".checkpoint", "identity"})
  void aDamagedFileHealsFromTheOthers(String file) throws IOException {
    voters.checkpointLogBytes = file.equals(".checkpoint") ? 1_000 : 64L << 20;
    voters.start(3);
    Node damaged = voters.followers().getFirst();
    long revision = voters.commit(50, 100);
    damaged.awaitRevision(revision);
    voters.await(
        "a checkpoint",
        () -> !file.equals(".checkpoint") || damaged.voter.stats().raft().checkpoints() > 0);
    damaged.stop();
    damaged.corrupt(file, file.equals("identity") ? 20 : 600);

    damaged.start().awaitRevision(revision);

    voters.leader().stop();
    damaged.awaitRevision(voters.commit(1, 10));
  }

  @Test
  void aSmallVoterWhoseFirstCheckpointIsDamagedStartsFromItsLog() throws IOException {
    voters.checkpointLogBytes = 3 << 20;
    voters.start(1);
    Node only = voters.leader();
    long revision = voters.commit(50, 100_000);
    voters.await("a checkpoint", () -> only.voter.stats().raft().checkpoints() > 0);
    only.stop();
    only.corrupt(".checkpoint", 2_000_000);
    only.options = new GraphOptions(60_000, 1 << 20, 10 << 20);

    only.start();

    voters.await("the replay", () -> only.fatal != null || only.leads());
    assertThat(only.fatal).isNull();
    only.awaitRevision(revision);
  }

  @Test
  void anOnlyVoterWithADamagedLogStaysDownAndCanBeRecoveredUpToTheDamage() throws IOException {
    voters.start(1);
    Node only = voters.leader();
    long revision = voters.commit(50, 100);
    only.stop();
    only.corrupt(".segment", 2_000);

    only.start().awaitWaitingFor("abreast recover");
    only.stop();
    NewCluster recovered = recover(only);
    only.start();

    assertThat(recovered.leftOut()).singleElement().asString().contains("damaged");
    assertThat(recovered.revision()).isBetween(1L, revision - 1);
    assertThat(voters.commit(1, 10)).isEqualTo(recovered.revision() + 1);
  }

  /** Set {@code abreast.restarts} for a longer run. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void randomRestartsOnOldAndEmptyDisksLoseNothing(int count) throws Exception {
    voters.checkpointLogBytes = 200_000;
    voters.start(count);
    Random random = new Random(Long.getLong("abreast.seed", count));
    Map<Node, Path> oldDisks = new HashMap<>();

    try (SteadyWriter writer = new SteadyWriter(voters)) {
      for (int i = Integer.getInteger("abreast.restarts", 5); i > 0 && writer.isRunning(); i--) {
        List<Node> shuffled = new ArrayList<>(voters.all());
        Collections.shuffle(shuffled, random);
        List<Node> stopped = shuffled.subList(0, 1 + random.nextInt(count));
        for (Node node : stopped) {
          node.stop();
        }
        for (Node node : stopped.subList(0, Math.min(stopped.size(), count / 2))) {
          Path older = oldDisks.put(node, node.saveDisk());
          if (older == null || random.nextInt(3) == 0) {
            node.wipe();
          } else {
            node.restoreDisk(older);
          }
        }
        voters.startAll();
        voters.awaitAll(writer.acknowledged() + 20);
      }
    }
  }

  private NewCluster recover(Node node) throws IOException {
    voters.forgetHistory();
    try (DataFolder folder = DataFolder.open(node.path)) {
      return NewCluster.recover(folder);
    }
  }
}
