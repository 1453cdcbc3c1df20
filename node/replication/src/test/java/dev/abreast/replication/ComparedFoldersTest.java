package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.voter.Choice;
import dev.abreast.replication.voter.Recovery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    stopAll();
    for (Address voter : voters) {
      Files.move(data(voter), folder.resolve("lost" + voter.port()));
      Files.move(snapshot(voter), data(voter));
      start(voter);
    }
    awaitReady();
    commitUntilCheckpoints();
    stopAll();

    assertThatThrownBy(() -> recover(behind, voters.getFirst()))
        .isInstanceOf(Choice.RefusedException.class)
        .hasMessageContaining("fork");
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
