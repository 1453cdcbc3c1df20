package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A thousand nodes. Times are simulated, and so exact for a seed. {@code -Dfeed.shapes=4x10,2x4}
 * runs other fan-outs, of voters and of replicas, and each run prints its figures.
 */
class FeedScaleTest {
  private static final int NODES = 1_000;

  static List<String> shapes() {
    String usual = FeedOptions.VOTER_FAN_OUT + "x" + FeedOptions.REPLICA_FAN_OUT;
    return List.of(System.getProperty("feed.shapes", usual).split(",", -1));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void aThousandNodesJoinAtOnceAndSurviveMassFailures(String shape) {
    Map<String, Long> figures = new LinkedHashMap<>();
    try (SimCluster cluster = new SimCluster(Long.getLong("feed.seed", 1), 3)) {
      cluster.voterFanOut = Integer.parseInt(shape.split("x", -1)[0]);
      cluster.replicaFanOut = Integer.parseInt(shape.split("x", -1)[1]);
      cluster.ringBytes = 48 << 10;
      cluster.add(10).network.run(20_000);
      figures.put("leader messages/s at 10 nodes", leaderMessagesPerSecond(cluster));

      cluster.add(NODES - 10);
      figures.put("ms to join by copy", cluster.awaitFresh(cluster.running()));
      long fromVoters =
          cluster.nodes.subList(0, 3).stream().mapToLong(v -> v.feed.stats().copiesServed()).sum();
      figures.put("copies from voters", fromVoters);
      cluster.settleAndCheck();
      figures.put("depth", (long) cluster.depth());
      figures.put("leader messages/s at 1000 nodes", leaderMessagesPerSecond(cluster));

      List<SimNode> killed = tenthWithInnerNodes(cluster);
      killed.forEach(node -> node.process.kill());
      figures.put("ms to fresh after kills", cluster.awaitFresh(cluster.running()));
      figures.put("depth after kills", (long) cluster.depth());
      killed.forEach(node -> cluster.restart(node, node.head));
      cluster.awaitFresh(cluster.running());

      tenthWithInnerNodes(cluster).forEach(node -> node.process.pause());
      figures.put("ms to fresh after pauses", cluster.awaitFresh(cluster.running()));
      figures.put("depth after pauses", (long) cluster.depth());
      cluster.nodes.forEach(node -> node.process.resume());
      cluster.awaitFresh(cluster.running());

      Set<Address> island = new HashSet<>();
      tenthWithInnerNodes(cluster).forEach(node -> island.add(node.address()));
      cluster.network.partition(island, false);
      List<SimNode> rest =
          cluster.running().stream().filter(node -> !island.contains(node.address())).toList();
      figures.put("ms to fresh after a partition", cluster.awaitFresh(rest));
      cluster.network.heal();
      cluster.awaitFresh(cluster.running());

      cluster.leader().process.kill();
      figures.put("ms to fresh after the leader's death", cluster.awaitFresh(cluster.running()));
      cluster.settleAndCheck();
      System.out.println("SIM " + shape + " " + figures);

      assertThat(fromVoters).isBetween(1L, NODES / 10L);
      assertThat(figures.get("ms to fresh after kills")).isLessThan(1_500);
      assertThat(figures.get("ms to fresh after pauses")).isLessThan(2_500);
      assertThat(figures.get("ms to fresh after a partition")).isLessThan(2_500);
      assertThat(figures.get("ms to fresh after the leader's death")).isLessThan(2_000);
    }
  }

  @Test
  void aThousandNodesLeaveAVoterInPeaceWhileThereIsNoLeader() {
    try (SimCluster cluster = new SimCluster(1, 3)) {
      cluster.add(NODES).settleAndCheck();
      SimNetwork.Program survivor = cluster.nodes.getFirst().process;
      List<SimNode> killed = List.copyOf(cluster.nodes.subList(1, 3));
      long before = survivor.linksAccepted;
      killed.forEach(voter -> voter.process.kill());
      cluster.network.run(20_000);
      long linksPerSecond = (survivor.linksAccepted - before) / 20;
      killed.forEach(voter -> cluster.restart(voter, voter.head));
      long freshMillis = cluster.awaitFresh(cluster.running());
      System.out.println("SIM no leader: " + linksPerSecond + " links/s, fresh " + freshMillis);
      cluster.settleAndCheck();

      assertThat(linksPerSecond).isLessThan(NODES / 3);
      assertThat(freshMillis).isLessThan(2_500);
    }
  }

  private static long leaderMessagesPerSecond(SimCluster cluster) {
    SimNetwork.Program leader = cluster.leader().process;
    long before = leader.messagesSent;
    cluster.network.run(5_000);
    return (leader.messagesSent - before) / 5;
  }

  /** A tenth of the replicas, three of them children of voters. */
  private static List<SimNode> tenthWithInnerNodes(SimCluster cluster) {
    List<SimNode> replicas = new ArrayList<>(cluster.replicas());
    Collections.shuffle(replicas, cluster.network.random);
    Set<SimNode> chosen = new LinkedHashSet<>();
    replicas.stream().filter(node -> node.feed.depth() == 1).limit(3).forEach(chosen::add);
    chosen.addAll(replicas.subList(0, NODES / 10 - 3));
    return List.copyOf(chosen);
  }
}
