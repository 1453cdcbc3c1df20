package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter's files call acknowledged entries unapplied, and an operator tries to set them aside. */
class UnfoundedSetAsideTest extends VotersTestBase {
  private Node node;
  private Path earlier;

  @BeforeEach
  void commitPastTheAppliedMark() throws IOException {
    voters.start(1);
    node = voters.leader();
    voters.commit(3, 10);
    node.stop();
    earlier = node.saveDisk();
    node.start();
    voters.commit(5, 10);
    node.stop();
    putBack("raft/applied");
    putBack("raft/witness");
  }

  /** So it is on a follower that has logged them, and has not heard that they committed. */
  @Test
  void aRecoveryKeepsEntriesThatWereSetAsideButApply() throws IOException {
    setAside();

    try (DataFolder folder = DataFolder.open(node.path)) {
      NewCluster recovered = NewCluster.recover(folder);
      assertThat(recovered.revision()).isEqualTo(8);
      assertThat(recovered.leftOut()).isEmpty();
    }
  }

  @Test
  void aRecoveryThatKeepsThemSaysSoAndCanBeDoneAgainWithoutThem() throws IOException {
    setAside();
    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThat(NewCluster.recover(folder).setAside()).isPositive();
    }

    Path kept = node.path.resolve("before-recovery-1");
    assertThat(kept).exists();
    try (DataFolder folder = DataFolder.open(kept)) {
      NewCluster recovered = NewCluster.recover(folder, false, true);
      assertThat(recovered.revision()).isEqualTo(3);
      assertThat(recovered.setAside()).isZero();
      assertThat(recovered.leftOut()).singleElement().asString().contains("set aside");
    }
  }

  @Test
  void theMarkIsNoProofOnceAReleaseThatDoesNotKeepItHasRun() throws IOException {
    leaveAsRelease020Does();

    assertThatIOException().isThrownBy(this::setAside).withMessageContaining("can't prove");
  }

  @Test
  void aMarkBelowWhatTheWitnessSawIsNoProof() throws IOException {
    node.start();
    voters.commit(1, 10);
    node.stop();
    putBack("raft/applied");

    assertThatIOException().isThrownBy(this::setAside).withMessageContaining("can't prove");
  }

  /** Earlier releases end the file after the index. */
  @ParameterizedTest
  @ValueSource(ints = {520, 528})
  void aLoweredMarkIsNoProofThoughTheWitnessIsDamagedToo(int fileBytes) throws IOException {
    node.start();
    voters.commit(1, 10);
    Path mark = node.path.resolve("raft/applied");
    ByteBuffer asKilled = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(mark), fileBytes));
    node.stop();
    Files.write(mark, asKilled.putLong(512, asKilled.getLong(512) - 1).array());
    Files.write(node.path.resolve("raft/witness"), new byte[1024]);

    assertThatIOException().isThrownBy(this::setAside).withMessageContaining("can't prove");
  }

  @Test
  void anOperatorMayStillAcceptTheLoss() throws IOException {
    long entry;
    try (DataFolder folder = DataFolder.open(node.path);
        StoppedLog log = new StoppedLog(folder)) {
      entry = log.firstUnapplied().index();
    }
    leaveAsRelease020Does();
    try (DataFolder folder = DataFolder.open(node.path);
        StoppedLog log = new StoppedLog(folder)) {
      log.setAside(entry, true);
    }
    voters.forgetHistory();

    node.start();

    assertThat(voters.commit(1, 10)).isEqualTo(4);
  }

  @Test
  void anEntryStaysIfSuchAReleaseHasRunSinceItWasSetAside() throws IOException {
    setAside();
    leaveAsRelease020Does();

    node.start();

    assertThat(voters.commit(1, 10)).isEqualTo(9);
  }

  private void leaveAsRelease020Does() throws IOException {
    putBack("raft/end");
  }

  private void putBack(String name) throws IOException {
    Files.copy(earlier.resolve(name), node.path.resolve(name), StandardCopyOption.REPLACE_EXISTING);
  }

  private void setAside() throws IOException {
    try (DataFolder folder = DataFolder.open(node.path);
        StoppedLog log = new StoppedLog(folder)) {
      log.setAside(log.firstUnapplied().index(), false);
    }
  }
}
