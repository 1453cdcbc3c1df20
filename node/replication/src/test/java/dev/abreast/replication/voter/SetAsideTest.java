package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.graph.CommitCodec;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SetAsideTest extends VotersTestBase {
  private static final int ACKNOWLEDGED = 20;

  private Node leader;
  private long poison;

  /** Plants a commit that apply throws on, behind a sound one in the same entry. */
  @BeforeEach
  void haltTheCluster() throws IOException {
    voters.start(3);
    voters.commit(ACKNOWLEDGED, 10);
    byte[] whole = CommitCodec.encode(voters.nextCommit(10));
    byte[] faulty = CommitCodec.encode(voters.nextCommit(10));
    // The count of guards, which are read only once the commit before has been applied.
    faulty[faulty.length - 1] = 1;
    leader = voters.leader();
    leader.voter.submit(List.of(whole, faulty), _ -> {});
    awaitHalt();
    try (DataFolder folder = DataFolder.open(leader.path);
        StoppedLog log = new StoppedLog(folder)) {
      assertThat(log.firstUnapplied().commits()).isEqualTo(2);
      assertThat(log.firstUnapplied().writers()).containsExactly("test");
      poison = log.firstUnapplied().index();
    }
  }

  @Test
  void theEntryGoesOnlyOnceEveryVoterHasSetItAside() throws IOException {
    setAsideOnTheOthers();
    voters.startAll();
    awaitHalt();

    assertThat(setAside(leader, poison)).isNotEmptyFile();
    for (Node node : voters.all()) {
      setAside(node, poison);
    }
    voters.startAll();
    assertThat(voters.commit(1, 10)).isEqualTo(ACKNOWLEDGED + 1);
    voters.awaitAll(ACKNOWLEDGED + 1);
  }

  @Test
  void anEntryThatWasAppliedIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> setAside(leader, poison - 1))
        .withMessageContaining("may hold acknowledged commits");
  }

  /** The voter that lost its disk may have been the only one to apply the entry. */
  @Test
  void theEntryStaysIfAVoterCannotProveThatItNeverAppliedIt() throws IOException {
    leader.wipe();
    assertThatIOException()
        .isThrownBy(() -> setAside(leader, poison))
        .withMessageContaining("can't prove");
    setAsideOnTheOthers();
    voters.startAll();
    awaitHalt();

    leader.wipe();
    setAside(leader, poison, true);
    setAsideOnTheOthers();
    voters.startAll();
    assertThat(voters.commit(1, 10)).isEqualTo(ACKNOWLEDGED + 1);
  }

  @Test
  void votersWaitForOneThatHasYetToSayWhetherItAgrees() throws IOException {
    setAside(leader, poison);
    setAsideOnTheOthers();
    leader.start().awaitWaitingFor("whether entry " + poison + " is also set aside");
    leader.stop();

    voters.startAll();
    assertThat(voters.commit(1, 10)).isEqualTo(ACKNOWLEDGED + 1);
    voters.awaitAll(ACKNOWLEDGED + 1);
    voters.stopAll();
    voters.startAll();
    voters.awaitAll(ACKNOWLEDGED + 1);
  }

  @Test
  void aRecoveryStopsBeforeTheEntryAndSaysSo() throws IOException {
    setAside(leader, poison);
    try (DataFolder folder = DataFolder.open(leader.path)) {
      NewCluster recovered = NewCluster.recover(folder);
      assertThat(recovered.revision()).isEqualTo(ACKNOWLEDGED);
      assertThat(recovered.leftOut()).singleElement().asString().contains("set aside");
    }
  }

  private void setAsideOnTheOthers() throws IOException {
    for (Node node : voters.all()) {
      if (!node.equals(leader)) {
        setAside(node, poison);
      }
    }
  }

  private void awaitHalt() throws IOException {
    voters.await(
        "a majority to halt",
        () -> voters.all().stream().filter(node -> node.fatal != null).count() >= 2);
    voters.stopAll();
    voters.all().forEach(node -> node.fatal = null);
  }

  private static Path setAside(Node node, long index) throws IOException {
    return setAside(node, index, false);
  }

  private static Path setAside(Node node, long index, boolean acceptLoss) throws IOException {
    try (DataFolder folder = DataFolder.open(node.path);
        StoppedLog log = new StoppedLog(folder)) {
      return log.setAside(index, acceptLoss);
    }
  }
}
