package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LagExcuseTest {
  private final SimCluster cluster = new SimCluster(11, 3);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void aReplicaStaysReadyWhileItTakesAsLongOverACommitAsTheLeaderDid() {
    SimNode replica = replicaThatApplies(8_000);

    for (int i = 0; i < 250; i++) {
      cluster.network.run(100);
      assertThat(replica.feed.waitingFor()).isNull();
    }
    assertThat(replica.feed.lagMillis()).isLessThan(1_000);
  }

  @Test
  void aReplicaThatTakesFarLongerIsNotReady() {
    SimNode replica = replicaThatApplies(100_000);

    cluster.network.run(45_000);

    assertThat(replica.feed.waitingFor()).contains("catch up");
  }

  @Test
  void laterSlowCommitsDoNotExcuseAReplicaThatFallsEverFurtherBehind() {
    SimNode replica = replicaThatApplies(1_000_000);

    for (int i = 0; i < 6; i++) {
      cluster.raft.beBusy(2_000);
      cluster.network.run(8_000);
    }

    assertThat(replica.feed.waitingFor()).contains("catch up");
  }

  @Test
  void aReplicaStaysReadyThroughASlowCommitThatBeginsBeforeItHasAppliedTheLast() {
    SimNode replica = replicaThatApplies(20_000);
    cluster.network.run(1_000);
    cluster.raft.beBusy(2_000);

    for (int i = 0; i < 250; i++) {
      cluster.network.run(100);
      assertThat(replica.feed.waitingFor()).isNull();
    }
  }

  /** The leader takes 8 s over a commit, and then the replica takes this long. */
  private SimNode replicaThatApplies(long millis) {
    cluster.add(3).network.run(8_000);
    SimNode replica = cluster.add(1).replicas().getFirst();
    cluster.awaitFresh(List.of(replica));
    cluster.network.run(2_000);
    cluster.raft.beBusy(8_000);
    cluster.network.run(7_500);
    long usual = replica.applyNanos;
    replica.applyNanos = millis * Timing.MILLISECOND;
    cluster.await("the commit", () -> replica.unappliedBytes() > 0);
    replica.applyNanos = usual;
    return replica;
  }
}
