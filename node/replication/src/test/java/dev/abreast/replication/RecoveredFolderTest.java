package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.LoneFounding;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.NewCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which cluster a recovered folder founds. */
class RecoveredFolderTest extends NodesTestBase {
  @Test
  void aCopyThatStartsAloneIsAnotherClusterThanTheThree() throws Exception {
    String founded = recoverFirstVoter();
    Address first = voters.getFirst();
    Address copy = Ports.free();
    copy(data(first), data(copy));

    Replication ofThree = startVoters(2);
    awaitReady();
    Replication alone = start(copy, List.of(copy));
    awaitReady();
    commit(alone, 1, 10);

    assertThat(ofThree.clusterId()).isEqualTo(founded);
    String own = alone.clusterId();
    assertThat(own).isNotNull().isNotEqualTo(founded);
    stop(copy);
    Replication again = start(copy, List.of(copy));
    await(() -> again.graph().revision() == 11);
    assertThat(again.clusterId()).isEqualTo(own);
  }

  @Test
  void twoCopiesThatStartAloneAtOneAddressAreTwoClusters() throws Exception {
    recoverFirstVoter();
    Address only = voters.getFirst();
    copy(data(only), folder.resolve("copy"));

    try (DataFolder one = DataFolder.open(data(only));
        DataFolder other = DataFolder.open(folder.resolve("copy"))) {
      LoneFounding.settleId(one, List.of(only));
      LoneFounding.settleId(other, List.of(only));

      assertThat(one.clusterId()).isNotEqualTo(other.clusterId());
    }
  }

  @Test
  void aFirstStartThatWasCutShortIsFinished() throws Exception {
    String founded = recoverFirstVoter();
    Address only = voters.getFirst();
    Path path = data(only);
    String own;
    try (DataFolder folder = DataFolder.open(path)) {
      LoneFounding.settleId(folder, List.of(only));
      own = folder.clusterId();
      folder.reassign(founded);
    }

    Replication alone = start(only);
    awaitReady();

    assertThat(alone.clusterId()).isEqualTo(own).isNotEqualTo(founded);
    assertThat(alone.graph().revision()).isEqualTo(10);
  }

  @Test
  void aFirstStartAloneThatFailedLeavesTheVotersOpen() throws Exception {
    recoverFirstVoter();
    Address first = voters.getFirst();
    try (var _ = new ServerSocket(first.feed().port(), 1, InetAddress.getLoopbackAddress())) {
      assertThatIOException().isThrownBy(() -> start(first));
    }
    Address moved = Ports.free();
    copy(data(first), data(moved));

    Replication ofThree = startVoters(2);
    Replication alone = start(moved, List.of(moved));
    awaitReady();

    assertThat(ofThree.graph().revision()).isEqualTo(10);
    assertThat(alone.graph().revision()).isEqualTo(10);
    assertThat(alone.clusterId()).isNotEqualTo(ofThree.clusterId());
  }

  private String recoverFirstVoter() throws Exception {
    Replication voter = startVoters(1);
    awaitReady();
    commit(voter, 10, 10);
    stop(voters.getFirst());
    try (DataFolder folder = DataFolder.open(data(voters.getFirst()))) {
      return NewCluster.recover(folder).clusterId();
    }
  }
}
