package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest extends VotersTestBase {
  @Test
  void threeVotersGrowToFiveAndTwoOfTheFirstCanThenBeLost() throws IOException {
    voters.start(3);
    List<Node> first = voters.all();
    long revision = voters.commit(10, 10);

    for (int i = 0; i < 2; i++) {
      grow().awaitRevision(revision);
    }
    first.get(0).stop();
    first.get(1).stop();

    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
  }

  @Test
  void aNewcomerIsAddedThoughItsListNamesOneThatIsYetToStart() throws IOException {
    voters.start(2);
    long revision = voters.commit(10, 10);
    Node added = voters.add();
    voters.add();

    added.start().awaitWaitingFor("abreast voters add");
    voters.leader().voter.addVoter(added.address).join();

    added.awaitRevision(revision);
  }

  @Test
  void anOnlyVoterIsGivenNoOther() throws IOException {
    voters.start(1);
    Voter leader = voters.leader().voter;
    Node other = voters.add().start();
    other.awaitWaitingFor("abreast grow");

    assertThatThrownBy(leader.addVoter(other.address)::join).hasMessageContaining("abreast grow");

    assertThat(leader.voters()).hasSize(1);
    assertThat(voters.commit(1, 10)).isEqualTo(1);
  }

  @Test
  void noClusterShrinksToOneVoter() throws IOException {
    voters.start(2);
    Voter leader = voters.leader().voter;

    for (Node node : voters.all()) {
      assertThatThrownBy(leader.removeVoter(node.address)::join)
          .hasMessageContaining("can't shrink to one");
    }

    assertThat(voters.commit(1, 10)).isEqualTo(1);
    assertThat(leader.voters()).hasSize(2);
  }

  /** In the end no log names the pair, and the leader knows of it only by a copied checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aClusterThatHasHadTwoVotersNeverGetsFive(int founders) throws IOException {
    voters.checkpointLogBytes = 100_000;
    voters.start(founders);
    if (founders == 3) {
      retire(voters.followers().getFirst());
    }
    List<Node> pair = running();
    grow();
    for (Node node : running()) {
      long written = node.voter.stats().raft().checkpoints();
      while (node.voter.stats().raft().checkpoints() < written + 3) {
        voters.commit(1, 20_000);
      }
    }
    for (Node node : pair) {
      grow();
      retire(node);
    }
    grow();
    Node fifth = voters.add();
    fifth.start(Stream.concat(running().stream(), Stream.of(fifth)).toList());

    assertThatThrownBy(voters.leader().voter.addVoter(fifth.address)::join)
        .hasMessageContaining("can't grow past 4 voters");
    assertThat(voters.leader().voter.voters()).hasSize(4);
  }

  /** Had it missed both changes, it and two old disks would be all the voters of their time. */
  @Test
  void aFifthVoterWaitsUntilAllFourHaveCaughtUp() throws IOException {
    voters.start(3);
    Node absent = voters.followers().getFirst();
    absent.stop();
    grow();
    Node fifth = voters.add().start();

    assertThatThrownBy(voters.leader().voter.addVoter(fifth.address)::join)
        .hasMessageContaining("wait until %s has caught up".formatted(absent.address));

    absent.start().awaitRevision(voters.commit(1, 10));
    voters.leader().voter.addVoter(fifth.address).join();
  }

  @Test
  void twoOfFiveWithDisksAndListsFromWhenThereWereThreeDoNotLead() throws IOException {
    voters.start(3);
    List<Node> three = voters.all();
    voters.stopAll();
    List<Path> oldDisks = List.of(three.get(0).saveDisk(), three.get(1).saveDisk());
    voters.startAll();
    voters.awaitAll(0);
    grow();
    grow();
    voters.stopAll();

    for (int i = 0; i < 2; i++) {
      three.get(i).restoreDisk(oldDisks.get(i));
    }
    for (Node node : three) {
      node.start(three);
    }

    three.getFirst().awaitWaitingFor(voters.all().getLast().address.toString());
    voters.assertNobodyLeads();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aDeadVoterCanBeRemovedBeforeItsSuccessorIsAdded(int count) throws IOException {
    voters.start(count);
    long revision = voters.commit(10, 10);
    Node dead = voters.followers().getFirst();
    dead.stop();

    retire(dead);
    Node added = grow();

    added.awaitRevision(revision);
    voters.await("the new voter's list", () -> added.voter.voters().contains(added.address));
    assertThat(added.voter.voters()).hasSize(count).doesNotContain(dead.address);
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
    voters.start(2);
    Voter leader = voters.leader().voter;
    Node lone = voters.add();
    lone.start(List.of(lone));
    voters.await("its own cluster", () -> lone.clusterId() != null);

    assertThatThrownBy(leader.addVoter(lone.address)::join)
        .hasMessageContaining("belongs to cluster " + lone.clusterId());
  }

  @Test
  void aNewcomerThatIsTooSmallForTheGraphIsRefused() throws IOException {
    voters.start(3);
    voters.commit(30, 100_000);
    Node small = voters.add();
    small.options = new GraphOptions(60_000, 1 << 20, 1 << 20);
    small.start();

    assertThatThrownBy(voters.leader().voter.addVoter(small.address)::join)
        .hasMessageContaining("is too small");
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

  private List<Node> running() {
    return voters.all().stream().filter(node -> node.voter != null).toList();
  }

  private Node grow() throws IOException {
    Node added = voters.add();
    added.start(Stream.concat(running().stream(), Stream.of(added)).toList());
    added.awaitWaitingFor("abreast voters add");
    Voter leader = voters.leader().voter;
    leader.addVoter(added.address).join();
    assertThat(leader.voters()).contains(added.address);
    added.awaitRevision(0);
    return added;
  }

  private void retire(Node node) throws IOException {
    voters.leader().voter.removeVoter(node.address).join();
    node.stop();
  }
}
