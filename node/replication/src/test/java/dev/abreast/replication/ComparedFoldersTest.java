package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Choice;
import dev.abreast.replication.voter.Recovery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from folders of which one ends before the other's checkpoint. */
class ComparedFoldersTest extends NodesTestBase {
  private static final int LARGE_BYTES = 1_000_000;

  private final Address behind = Ports.free();

  @Test
  void aVoterAndAReplicaBothProveThatTheyHoldAFolderWhichIsMerelyBehind() throws Exception {
    Replication voter = startVoters(1);
    Address ahead = Ports.free();
    start(ahead);
    start(behind);
    awaitReady();
    commit(voter, 5, 10);
    awaitSameHistory();
    stop(behind);
    commitUntilCheckpoints();
    long revision = voter.graph().revision();
    stopAll();

    for (Address best : List.of(voters.getFirst(), ahead)) {
      assertThat(recover(behind, best)).isEqualTo(revision);
      assertThat(recover(behind, best)).as("a second run").isEqualTo(revision);
    }
  }

  @Test
  void votersThatWerePutBackTogetherAreNotTakenToHoldWhatAReplicaHas() throws Exception {
    putVotersBackBehindAReplica();

    assertThatThrownBy(() -> recover(behind, voters.getFirst()))
        .isInstanceOf(Choice.RefusedException.class)
        .hasMessageContaining("fork");
  }

  @Test
  void aCopyFromSuchVotersDoesNotMakeTheReplicasOldFilesSpare() throws Exception {
    putVotersBackBehindAReplica();
    for (Address voter : voters) {
      // Clocks that were put back too leave no pause.
      Files.delete(data(voter).resolve("pauses"));
    }
    copyAfresh();

    assertThat(adviceOnRoom()).contains("before-copy-1");
    assertThatThrownBy(() -> recover(behind)).isInstanceOf(Choice.RefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyProvesThatItHoldsTheFilesThatItReplaces(boolean keepsDigests) throws Exception {
    startVoters(2);
    Replication replica = start(behind);
    awaitReady();
    commit(replica, 5, 10);
    awaitSameHistory();
    stop(behind);
    commitUntilCheckpoints();
    stopAll();
    long revision = copyAfresh();
    if (!keepsDigests && Files.exists(data(behind).resolve("digests"))) {
      Files.move(data(behind).resolve("digests"), folder.resolve("outdated"));
    }

    assertThat(adviceOnRoom()).isEmpty();
    assertThat(recover(behind)).isGreaterThanOrEqualTo(revision);
  }

  /** Voters that restart from a checkpoint can't send the blocks from before it. */
  private long copyAfresh() throws Exception {
    for (Address voter : voters) {
      start(voter);
    }
    Replication replica = start(behind);
    awaitSameHistory();
    long revision = replica.graph().revision();
    stopAll();
    assertThat(data(behind).resolve("before-copy-1")).exists();
    return revision;
  }

  /** It names the folders that the replica never deletes. */
  private String adviceOnRoom() throws Exception {
    try (DataFolder opened = DataFolder.open(data(behind))) {
      return opened.kept().adviceOnRoom();
    }
  }

  private void putVotersBackBehindAReplica() throws Exception {
    startVoters(2);
    awaitReady();
    commit(nodes.get(voters.getFirst()), 1, 10);
    awaitSameHistory();
    stopAll();
    for (Address voter : voters) {
      copy(data(voter), snapshot(voter));
      start(voter);
    }
    Replication replica = start(behind);
    awaitReady();
    commit(replica, 5, 10);
    awaitSameHistory();
    await(() -> Files.exists(data(behind).resolve("vouched")));
    stopAll();
    for (Address voter : voters) {
      Files.move(data(voter), folder.resolve("lost" + voter.port()));
      Files.move(snapshot(voter), data(voter));
      start(voter);
    }
    awaitReady();
    commitUntilCheckpoints();
    stopAll();
  }

  private Path snapshot(Address voter) {
    return folder.resolve("snapshot" + voter.port());
  }

  private void stopAll() {
    List.copyOf(nodes.keySet()).reversed().forEach(this::stop);
  }

  private void commitUntilCheckpoints() throws InterruptedException {
    for (Address node : nodes.keySet()) {
      while (files(node, "checkpoints", ".checkpoint").isEmpty()) {
        commit(nodes.get(voters.getFirst()), 1, LARGE_BYTES);
        awaitSameHistory();
      }
    }
  }

  private long recover(Address... left) throws Exception {
    try (Recovery recovery = new Recovery(false, false)) {
      var survey = recovery.survey(Stream.of(left).map(this::data).toList());
      return recovery.found(recovery.choose(survey, null)).revision();
    }
  }
}
