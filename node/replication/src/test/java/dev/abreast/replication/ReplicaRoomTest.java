package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import org.junit.jupiter.api.Test;

class ReplicaRoomTest {
  private static final GraphOptions OPTIONS = new GraphOptions(1_000, 1 << 20, 48 << 20);

  @Test
  void aLargeBlockDoesNotStopAReplicaWhoseGraphFits() {
    try (Graph graph = new Graph(OPTIONS)) {
      assertThat(new ReplicaRoom(OPTIONS, () -> 0).takesBlock(graph, 40 << 20)).isTrue();
    }
  }
}
