package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Voters come and go under load, and return on disks from any earlier time. */
class ChangingVotersTest extends VotersTestBase {
  private final Random random = new Random(Long.getLong("abreast.seed", 1));
  private final List<Node> members = new ArrayList<>();
  private final Map<Node, List<Path>> oldDisks = new HashMap<>();

  /** Set {@code abreast.restarts} for a longer run. */
  @ParameterizedTest
  @CsvSource({"2, 4", "3, 6"})
  void changesOfVotersAndOldDisksLoseNothing(int fewest, int most) throws Exception {
    voters.checkpointLogBytes = 200_000;
    voters.start(fewest);
    members.addAll(voters.all());
    for (int i = fewest; i < most; i++) {
      voters.add();
    }

    try (SteadyWriter writer = new SteadyWriter(voters)) {
      for (int i = Integer.getInteger("abreast.restarts", 5); i > 0 && writer.isRunning(); i--) {
        if (members.size() == fewest || (members.size() < most && random.nextInt(3) > 0)) {
          addOne();
        } else {
          removeOne();
        }
        voters.awaitAll(writer.acknowledged() + 5);
        restartSome();
        voters.awaitAll(writer.acknowledged() + 20);
      }
    }

    assertThat(voters.leader().voter.voters())
        .containsExactlyInAnyOrderElementsOf(members.stream().map(node -> node.address).toList());
  }

  private void addOne() throws IOException {
    List<Node> outsiders = new ArrayList<>(voters.all());
    outsiders.removeAll(members);
    Node added = shuffled(outsiders).getFirst();
    members.add(added);
    added.start(members);
    change(leader -> leader.addVoter(added.address));
  }

  private void removeOne() throws IOException {
    Node removed = members.remove(random.nextInt(members.size()));
    change(leader -> leader.removeVoter(removed.address));
    removed.stop();
  }

  /** Asks until it is done. The first time, a follower may restart in the middle. */
  private void change(Function<Voter, CompletableFuture<Void>> change) throws IOException {
    Node leader = voters.leader();
    CompletableFuture<Void> first = change.apply(leader.voter);
    Node bystander = shuffled(members).getFirst();
    if (!bystander.equals(leader) && random.nextBoolean()) {
      bystander.stop();
      bystander.start(members);
    }
    var _ = first.exceptionally(_ -> null).join();
    voters.await(
        "the change of voters",
        () -> change.apply(voters.leader().voter).handle((_, failure) -> failure == null).join());
  }

  private void restartSome() throws IOException {
    List<Node> stopped = shuffled(members).subList(0, 1 + random.nextInt(members.size()));
    int mayLose = Math.max(1, (members.size() - 1) / 2);
    for (Node node : stopped) {
      node.stop();
      List<Path> disks = oldDisks.computeIfAbsent(node, _ -> new ArrayList<>());
      disks.add(node.saveDisk());
      if (mayLose-- > 0) {
        if (random.nextInt(4) == 0) {
          node.wipe();
        } else {
          node.restoreDisk(shuffled(disks).getFirst());
        }
      }
    }
    for (Node node : stopped) {
      node.start(members);
    }
  }

  private <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}
