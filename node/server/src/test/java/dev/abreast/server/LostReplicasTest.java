package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.feed.ClientLoad;
import dev.abreast.replication.feed.NodeStatus;
import dev.abreast.replication.feed.Role;
import dev.abreast.replication.feed.Summary;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LostReplicasTest {
  private final LostReplicas lost = new LostReplicas();

  @Test
  void aReplicaIsLostUntilItIsBackOrADayHasPassed() {
    assertThat(watch(0, 3, "a", "b", "self")).isEmpty();
    assertThat(watch(1, 0)).containsExactlyInAnyOrder("a", "b");
    assertThat(watch(2, 1, "a")).containsExactly("b");
    assertThat(watch(25, 1, "a")).isEmpty();
  }

  @Test
  void oneThatASummaryOnlyLeavesOutIsNotLost() {
    watch(0, 2, "a", "b");
    assertThat(watch(1, 20, "a")).isEmpty();
  }

  private List<String> watch(int hours, int replicas, String... listed) {
    List<NodeStatus> nodes =
        Stream.of(listed)
            .map(name ->
                new NodeStatus(
                    name, "", Role.REPLICA, true, 0, 0, 1, 0, new ClientLoad(0, 0, false)))
            .toList();
    var summary = new Summary(replicas, replicas, 1, 0, 0, 0, List.of(), nodes, List.of());
    return lost.watch(summary, "self", TimeUnit.HOURS.toNanos(hours)).stream()
        .map(Status.Lost::node)
        .toList();
  }
}
