package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Capabilities;
import dev.abreast.replication.raft.Standby;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby has replaced one of three voters, which nobody has removed since. */
class ReplacementTest extends VotersTestBase {
  private static final long SILENCE_MILLIS = 2_000;

  private final List<Node> present = new ArrayList<>();
  private final AtomicInteger offers = new AtomicInteger();
  private Node replaced;

  @BeforeEach
  void replaceOne() throws IOException {
    voters.checkpointLogBytes = 100_000;
    voters.absenceMillis = SILENCE_MILLIS;
    voters.start(3);
    present.addAll(voters.all());
    voters.awaitAll(voters.commit(3, 10));
    replaced = voters.followers().getFirst();
    replaced.stop();
    replace(replaced);
  }

  @Test
  void noOtherIsReplacedUntilThatOneIsRemoved() throws IOException {
    Node second = voters.followers().stream().filter(present::contains).findFirst().orElseThrow();
    second.stop();

    // Four rounds of offers outlast the silence that the standby asks for.
    assertThat(offer(voters.add(), _ -> offers.get() > 4)).isFalse();

    voters.leader().voter.removeVoter(replaced.address).join();
    replace(second);
    awaitReplaced(List.of(second.address));
  }

  @Test
  void theClusterGrowsToFiveOnlyOnceThatOneIsRemoved() throws IOException {
    add(voters.add().start());
    Node fifth = voters.add().start();

    assertThatThrownBy(() -> add(fifth)).hasMessageContaining("remove " + replaced.address);

    voters.leader().voter.removeVoter(replaced.address).join();
    add(fifth);
  }

  @Test
  void checkpointsKeepTheReplacementAndItsRemoval() throws IOException {
    copyGraphToEach();
    awaitReplaced(List.of(replaced.address));

    voters.leader().voter.removeVoter(replaced.address).join();
    copyGraphToEach();
    awaitReplaced(List.of());
  }

  @Test
  void oneThatReturnsAsAStandbyNeedsNoRemoval() throws IOException {
    awaitReplaced(List.of(replaced.address));

    offer(replaced, _ -> voters.leader().voter.stats().replaced().isEmpty());

    awaitReplaced(List.of());
  }

  private void replace(Node absent) throws IOException {
    Node standby = voters.add();
    offer(standby, offering -> offering.promoted().isDone());
    present.add(standby);
    standby.start(present);
    present.remove(absent);
    voters.await(
        "a replacement",
        () -> present.stream().allMatch(node -> node.voter.voters().contains(standby.address)));
    voters.awaitAll(voters.commit(1, 10));
    assertThat(voters.leader().voter.voters()).containsExactlyInAnyOrderElementsOf(addresses());
  }

  /** Has a node offer until the condition holds, and says whether the leader has taken it. */
  private boolean offer(Node node, Predicate<Standby> isOver) throws IOException {
    offers.set(0);
    var able = new Capabilities(FeatureLevel.NEWEST.number(), Long.MAX_VALUE, Long.MAX_VALUE);
    try (DataFolder folder = DataFolder.open(node.path);
        Standby standby =
            new Standby(
                node.config(present, folder),
                SILENCE_MILLIS,
                () -> able,
                () -> {
                  offers.incrementAndGet();
                  return addresses();
                })) {
      voters.await("the end of the offers", () -> isOver.test(standby));
      return standby.promoted().isDone();
    }
  }

  private List<Address> addresses() {
    return present.stream().map(node -> node.address).toList();
  }

  private void add(Node newcomer) {
    voters.leader().voter.addVoter(newcomer.address).join();
  }

  /** Afterwards no voter's log has the entries from before. */
  private void copyGraphToEach() throws IOException {
    long before = voters.commit(1, 10);
    for (Node node : present) {
      do {
        node.stop();
        node.wipe();
        long revision = voters.commit(10, 20_000);
        node.start(present).awaitRevision(revision);
      } while (node.firstRevision < before);
    }
  }

  private void awaitReplaced(List<Address> expected) {
    for (Node node : present) {
      voters.await("the replaced voters", () -> node.voter.stats().replaced().equals(expected));
    }
  }
}
