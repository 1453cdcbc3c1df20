package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest extends VotersTestBase {
  @Test
  void oneVoterGrowsToThreeAndCanThenBeLost() throws IOException {
    voters.start(1);
    Node first = voters.leader();
    long revision = voters.commit(10, 10);

    for (int i = 0; i < 2; i++) {
      Node added = voters.add().start();
      added.awaitWaitingFor("abreast voters add");
      first.voter.addVoter(added.address).join();
      added.awaitRevision(revision);
    }
    first.stop();

    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
  }

  @Test
  void theOnlyVoterAddsANewcomerWhoseListNamesOneThatIsYetToStart() throws IOException {
    voters.start(1);
    Node first = voters.leader();
    long revision = voters.commit(10, 10);
    Node added = voters.add();
    voters.add();

    added.start().awaitWaitingFor("abreast voters add");
    first.voter.addVoter(added.address).join();

    added.awaitRevision(revision);
  }

  @Test
  void aDeadVoterIsReplacedAtANewAddressAndNobodyWaitsForItAgain() throws IOException {
    voters.start(3);
    long revision = voters.commit(10, 10);
    Node dead = voters.followers().getFirst();
    dead.stop();
    Node added = voters.add().start();
    added.awaitWaitingFor("abreast voters add");

    voters.leader().voter.addVoter(added.address).join();
    voters.leader().voter.removeVoter(dead.address).join();

    voters.stopAll();
    for (Node node : voters.all()) {
      if (!node.equals(dead)) {
        node.start();
      }
    }
    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
    voters.awaitAll(revision + 1);
    assertThat(added.voter.voters()).hasSize(3).doesNotContain(dead.address);
  }

  @Test
  void aVoterThatWasRemovedWhileItWasDownSaysSo() throws IOException {
    voters.start(3);
    Node removed = voters.followers().getFirst();
    removed.awaitRevision(voters.commit(1, 10));
    removed.stop();

    voters.leader().voter.removeVoter(removed.address).join();

    removed.start().awaitWaitingFor("not one of the voters");
  }

  @Test
  void aNewcomerThatHasFoundedItsOwnClusterIsNamedAsSuch() throws IOException {
    voters.start(1);
    Voter leader = voters.leader().voter;
    Node lone = voters.add();
    lone.start(List.of(lone));
    voters.await("its own cluster", () -> lone.clusterId() != null);

    assertThatThrownBy(leader.addVoter(lone.address)::join)
        .hasMessageContaining("belongs to cluster " + lone.clusterId());
  }

  @Test
  void aLeaderCanRemoveItself() throws IOException {
    voters.start(3);
    Node leader = voters.leader();

    leader.voter.removeVoter(leader.address).join();

    leader.awaitWaitingFor("not one of the voters");
    assertThat(voters.commit(1, 10)).isEqualTo(1);
    assertThat(voters.leader()).isNotEqualTo(leader);
  }

  @Test
  void changesThatWouldStopCommitsAreRefused() throws IOException {
    voters.start(3);
    Voter leader = voters.leader().voter;
    Node alive = voters.followers().getFirst();
    voters.followers().getLast().stop();

    assertThatThrownBy(leader.addVoter(voters.add().address)::join)
        .hasMessageContaining("must be running");
    assertThatThrownBy(leader.removeVoter(alive.address)::join)
        .hasMessageContaining("too few voters");

    assertThat(leader.voters()).hasSize(3);
    assertThat(voters.commit(1, 10)).isEqualTo(1);
  }
}
