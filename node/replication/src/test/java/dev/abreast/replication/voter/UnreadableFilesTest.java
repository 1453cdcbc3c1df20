package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder stands for a file that opens and can't be read. */
class UnreadableFilesTest extends VotersTestBase {
  @Test
  void theOthersMakeUpForEachSmallFile() throws IOException {
    voters.start(3);
    Node node = voters.followers().getFirst();
    for (String name : new String[] {"vote", "end", "witness", "applied", "stopped"}) {
      voters.awaitAll(voters.commit(2, 10));
      node.stop();
      spoil(node, name);

      node.start();
      voters.await("the start to end", () -> node.fatal != null || node.voter.waitingFor() == null);

      assertThat(node.fatal).isNull();
      assertThat(file(node, name + ".unreadable")).exists();
    }
    voters.awaitAll(voters.commit(2, 10));
  }

  @Test
  void soDoVotersThatOnlyItsLogNames() throws IOException {
    voters.start(3);
    voters.awaitAll(voters.commit(2, 10));
    Node node = voters.followers().getFirst();
    node.stop();
    spoil(node, "vote");

    node.start(List.of(node, voters.add(), voters.add()));

    voters.await("the start to end", () -> node.fatal != null || node.voter.waitingFor() == null);
    assertThat(node.fatal).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anErrorOnEveryDiskChangesNothing(int count) throws IOException {
    voters.start(count);
    long revision = voters.commit(2, 10);
    voters.awaitAll(revision);
    voters.stopAll();
    for (Node node : voters.all()) {
      spoil(node, "vote");
      node.start();
    }

    for (Node node : voters.all()) {
      awaitExitAndMend(node);
    }

    voters.startAll();
    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
  }

  @Test
  void anErrorThatPassesLeavesTheStopTokenGood() throws IOException {
    voters.start(3);
    voters.awaitAll(voters.commit(2, 10));
    Node node = voters.followers().getFirst();
    voters.followers().getLast().stop();
    node.stop();
    spoil(node, "vote");

    awaitExitAndMend(node.start());

    node.start();
    assertThat(voters.commit(1, 10)).isEqualTo(3);
  }

  @Test
  void evenIfAWholeMajorityIsUpAndHasNoLeader() throws IOException {
    voters.start(5);
    voters.awaitAll(voters.commit(2, 10));
    List<Node> followers = voters.followers();
    for (Node crashed : followers.subList(0, 2)) {
      crashed.stop();
      Files.deleteIfExists(file(crashed, "stopped"));
    }
    Node node = followers.getLast();
    Node leader = voters.leader();
    node.stop();
    voters.await("the leader to resign", () -> !leader.leads());
    followers.getFirst().start();
    spoil(node, "vote");

    awaitExitAndMend(node.start());

    node.start();
    assertThat(voters.commit(1, 10)).isEqualTo(3);
  }

  private void awaitExitAndMend(Node node) throws IOException {
    voters.await("the exit", () -> node.fatal != null);
    assertThat(node.fatal).hasMessageContaining("vote can't be read");
    node.stop();
    Files.move(file(node, "vote").resolve("intact"), file(node, "intact"));
    Files.delete(file(node, "vote"));
    Files.move(file(node, "intact"), file(node, "vote"));
  }

  private static void spoil(Node node, String name) throws IOException {
    Path file = file(node, name);
    if (!Files.exists(file)) {
      Files.createFile(file);
    }
    Files.move(file, file(node, "intact"));
    Files.move(file(node, "intact"), Files.createDirectory(file).resolve("intact"));
  }

  private static Path file(Node node, String name) {
    return node.path.resolve("raft").resolve(name);
  }
}
