package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a whole replica keeps in its files and its memory. */
class WholeReplicaTest extends NodesTestBase {
  @Test
  void aReplicaRestartsFromItsOwnFilesEvenIfTheyAreTorn() throws Exception {
    Replication voter = startVoters(1);
    Address address = Ports.free();
    start(address);
    awaitReady();
    for (int i = 0; i < 100; i++) {
      commit(voter, 1, 1 << 20);
    }
    awaitSameHistory();
    await(() -> !files(address, "checkpoints", ".checkpoint").isEmpty());
    stop(address);
    Path segment = files(address, "blocks", ".blocks").getLast();
    byte[] whole = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(whole, whole.length - 10));
    stop(voters.getFirst());

    Replication replica = start(address);
    await(() -> replica.graph().revision() == 99);
    assertThat(replica.verified()).isFalse();
    start(voters.getFirst());
    awaitSameHistory();
  }

  @Test
  void aReplicaThatNoRingReachesCopiesTheGraph() throws Exception {
    Replication first = startVoters(1);
    awaitReady();
    while (files(voters.getFirst(), "checkpoints", ".checkpoint").isEmpty()
        || first.graph().revision() < 100) {
      commit(first, 1, 1 << 20);
    }
    stop(voters.getFirst());
    Replication voter = start(voters.getFirst());
    start(Ports.free());
    awaitReady();
    commit(voter, 10, 10);
    awaitSameHistory();
    await(() -> voter.stats().copiesServed() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void recoveryFromAReplicaKeepsItsBlocks(int mebibytesBefore) throws Exception {
    Replication voter = startVoters(1);
    Address replica = Ports.free();
    start(replica);
    awaitReady();
    for (int i = 0; i < mebibytesBefore; i++) {
      commit(voter, 1, 1 << 20);
    }
    await(() -> mebibytesBefore == 0 || !files(replica, "checkpoints", ".checkpoint").isEmpty());
    commit(voter, 10, 10);
    awaitSameHistory();
    stop(replica);

    try (DataFolder folder = DataFolder.open(data(replica))) {
      assertThat(NewCluster.recover(folder).revision()).isEqualTo(voter.graph().revision());
    }
  }

  /** A copy of a running node's folder holds what {@code kill -9} would leave. */
  @Test
  void aQuietReplicaHasStoredAllThatItServes() throws Exception {
    Replication voter = startVoters(1);
    Address replica = Ports.free();
    start(replica);
    awaitReady();
    commit(voter, 10, 10);
    awaitSameHistory();

    await(() -> {
      try (Graph graph = new Graph()) {
        Path killed = Files.createTempDirectory(folder, "killed");
        copy(data(replica).resolve("blocks"), killed.resolve("blocks"));
        try (DataFolder left = DataFolder.open(killed)) {
          new BlockLog(left).replayInto(graph);
        }
        return graph.revision() == 10;
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    });
  }

  @Test
  void aReplicaThatTheGraphOutgrowsStopsOnlyOnceItsMemoryIsReallyShort() throws Exception {
    Replication voter = startVoters(1);
    AtomicLong spareBytes = new AtomicLong(Long.MAX_VALUE);
    Address address = Ports.free();
    ReplicationConfig small = config(address, voters, new GraphOptions(1_000, 1 << 20, 1 << 20));
    Replication replica = RunningNode.start(small, new Deaf(), spareBytes::get);
    nodes.put(address, replica);
    awaitReady();
    for (int i = 0; i < 80; i++) {
      Update note = Update.setting(Map.of("note", "x".repeat(1 << 20)));
      send(voter, Commit.of(new Change.Put(new VertexId("Scan", i), note))).join();
    }
    awaitSameHistory();
    long revision = replica.graph().revision();

    spareBytes.set(0);
    commit(voter, 1, 1 << 20);

    await(() -> String.valueOf(replica.waitingFor()).contains("too small"));
    assertThat(replica.graph().revision()).isEqualTo(revision);
    assertThat(replica.verified()).isFalse();
    await(() -> voter.status().children() == 0);
  }

  @Test
  void aReplicaStopsInTheMiddleOfOneCommitThatOutgrowsIt() throws Exception {
    Replication voter = startVoters(1);
    Address address = Ports.free();
    ReplicationConfig small = config(address, voters, new GraphOptions(1_000, 1 << 20, 1 << 20));
    Replication replica = RunningNode.start(small, new Deaf(), () -> -1);
    nodes.put(address, replica);
    awaitReady();

    for (int part = 0; part < 40; part++) {
      Change[] puts =
          IntStream.range(part * 50_000, (part + 1) * 50_000)
              .mapToObj(i -> new Change.Put(new VertexId("Scan", i), Update.setting(Map.of())))
              .toArray(Change[]::new);
      assertThat(send(voter, Commit.of(puts).asPart(new Stage("s", part, part == 39))).join())
          .isInstanceOf(Committed.class);
    }

    await(() ->
        replica.graph().revision() == 40
            || String.valueOf(replica.waitingFor()).contains("too small"));
    assertThat(replica.graph().revision()).isEqualTo(39);
    assertThat(replica.graph().stats().vertices()).isZero();
    assertThat(replica.mustRestart()).isNotDone();
  }

  @Test
  void aReplicaStopsLoadingACheckpointThatOutgrowsItAndKeepsItsFiles() throws Exception {
    voters.add(Ports.free());
    Address address = Ports.free();
    try (Graph graph = new Graph();
        DataFolder files = DataFolder.open(data(address))) {
      for (int i = 0; i < 80; i++) {
        Update note = Update.setting(Map.of("note", "x".repeat(1 << 20)));
        graph.apply(1, Commit.of(new Change.Put(new VertexId("Scan", i), note)));
      }
      files.adopt("id");
      try (var state = graph.checkpoint(false)) {
        files.checkpoints().write("id", new byte[0], state::writeTo);
      }
    }
    ReplicationConfig small = config(address, voters, new GraphOptions(1_000, 1 << 20, 1 << 20));

    Replication starved = RunningNode.start(small, new Deaf(), () -> -1);
    nodes.put(address, starved);
    await(() -> starved.hasGraph() || String.valueOf(starved.waitingFor()).contains("too small"));
    assertThat(starved.hasGraph()).isFalse();
    stop(address);

    Replication larger = RunningNode.start(small, new Deaf(), () -> Long.MAX_VALUE);
    nodes.put(address, larger);
    await(larger::hasGraph);
    assertThat(larger.graph().revision()).isEqualTo(80);
  }
}
