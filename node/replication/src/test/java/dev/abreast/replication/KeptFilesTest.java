package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.NewCluster;
import dev.abreast.replication.voter.Recovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes that give up their files, and what a recovery finds of them afterwards. */
class KeptFilesTest extends NodesTestBase {
  /** Eighty such commits are enough log for a checkpoint. */
  private static final int LARGE_BYTES = 1_200_000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatBecomesAVoterKeepsItsHistory(boolean hasCheckpoint) throws Exception {
    Replication first = startVoters(3);
    Address address = Ports.free();
    Replication replica = start(address);
    awaitReady();
    commit(first, 3, 10);
    while (hasCheckpoint && files(address, "checkpoints", ".checkpoint").isEmpty()) {
      commit(first, 1, LARGE_BYTES);
    }
    awaitSameHistory();
    long revision = replica.graph().revision();
    stop(address);

    voters.add(address);
    start(address);
    await(() -> first.addVoter(address).handle((_, failure) -> failure == null).join());
    awaitSameHistory();

    assertThat(recoveredRevision(data(address).resolve("before-voting-1"))).isEqualTo(revision);
  }

  @Test
  void aFormerVoterKeepsItsLogWithTheCheckpointThatItGoesOnFrom() throws Exception {
    Replication first = startVoters(3);
    awaitReady();
    Address address = voters.getLast();
    while (files(address, "checkpoints", ".checkpoint").isEmpty()) {
      commit(first, 1, LARGE_BYTES);
    }
    commit(first, 3, 10);
    awaitSameHistory();
    long revision = first.graph().revision();
    stop(address);
    Address successor = Ports.free();
    voters.set(2, successor);
    start(successor);
    await(() -> first.addVoter(successor).handle((_, failure) -> failure == null).join());
    await(() -> first.removeVoter(address).handle((_, failure) -> failure == null).join());
    var asVoter = files(address, "checkpoints", ".checkpoint");

    start(address);
    while (files(address, "checkpoints", ".checkpoint").equals(asVoter)) {
      commit(first, 1, LARGE_BYTES);
    }

    Path kept = data(address).resolve("before-replica-1");
    try (Recovery recovery = new Recovery(false, false)) {
      assertThat(recovery.survey(List.of(kept)).histories().getFirst().epoch()).isEqualTo(2);
    }
    assertThat(recoveredRevision(kept)).isEqualTo(revision);
  }

  @Test
  void theLeaderOfSeveralVotersVouchesForAReplica() throws Exception {
    startVoters(3);
    Address address = Ports.free();

    start(address);

    await(() -> Files.exists(data(address).resolve("vouched")));
  }

  @Test
  void anOnlyVoterDoesNot() throws Exception {
    startVoters(1);
    Address address = Ports.free();

    Replication replica = start(address);
    await(() -> replica.ready() && replica.summary().voters().size() == 1);
    Thread.sleep(1000);
    stop(address);

    assertThat(data(address).resolve("vouched")).doesNotExist();
  }

  private static long recoveredRevision(Path kept) throws IOException {
    try (DataFolder opened = DataFolder.open(kept)) {
      return NewCluster.recover(opened).revision();
    }
  }
}
