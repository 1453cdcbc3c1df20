package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OldLevelTest {
  @AutoClose private final SimCluster cluster = new SimCluster(1, 3);

  @Test
  void noNodeServesOrTakesACommitUntilTheOldestServedLevel() {

    cluster.commitGapMillis = 0;
    cluster.add(4);
    cluster.nodes.forEach(node -> node.level = FeatureLevel.NINE);
    cluster.network.run(2_000);
    List<SimClients.Attempt> early = cluster.nodes.stream().map(cluster.clients::commit).toList();
    cluster.network.run(15_000);

    assertThat(early).allMatch(commit -> commit.failedWith(ErrorCode.UNAVAILABLE));
    assertThat(cluster.nodes).noneMatch(node -> node.feed.verified());
    assertThat(cluster.leader().feed.waitingFor()).contains("feature level 10", "stop every node");

    cluster.nodes.forEach(node -> node.level = FeatureLevel.OLDEST_SERVED);
    cluster.settleAndCheck();
  }

  @Test
  void aReplicaOfAQuietClusterAsksForARevisionOnlyWhileItMayLackALevel() {
    cluster.commitGapMillis = 0;
    cluster.add(4);
    cluster.network.run(10_000);
    SimNode replica = cluster.nodes.getLast();
    long quiet = replica.head.revision();
    cluster.network.run(5_000);
    assertThat(replica.head.revision()).isEqualTo(quiet);

    replica.level = FeatureLevel.TWELVE;
    cluster.network.run(5_000);
    assertThat(replica.head.revision()).isEqualTo(quiet + 1);
    assertThat(replica.level).isEqualTo(FeatureLevel.NEWEST);
  }
}
