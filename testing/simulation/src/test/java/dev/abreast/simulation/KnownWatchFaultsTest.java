package dev.abreast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.GraphStats;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.server.port.SimulatedSocket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which other systems' watches have gone back, skipped, repeated or starved. */
final class KnownWatchFaultsTest {
  private static final String LOADS = "MATCH (l:Load) RETURN l.id";

  /** The one voter is node 0. Two replicas follow. */
  private static ScriptedCluster script() {
    return new ScriptedCluster(Settings.plain(1, 2));
  }

  @Test
  void aGroupThatMovesToANodeBehindItWaitsAndNeverGoesBack() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(3, 1))) {
      User user = script.connect(2, 3);
      Watched group = script.watch(user, LOADS);
      SimulatedNode first = script.nodeOf(user);
      script.cluster.nodes.stream()
          .skip(1)
          .filter(node -> !node.equals(first))
          .forEach(node -> node.applier.thread.stall(5_000));
      long added = script.commit("{'put':['Load',1]}");
      assertThat(script.rows(group)).isEqualTo("[[1]]");

      script.cluster.network.partition(
          Set.of(first.port.address, script.node(0).port.address), false);
      first.sockets.forEach(SimulatedSocket::reset);
      script.cluster.run(3_000);

      assertThat(group.shown().revision()).isEqualTo(added);
      assertThat(group.shown().isLive()).isFalse();
      assertThat(script.rows(group)).isEqualTo("[[1]]");
    }
  }

  @Test
  void anEmptyDeltaNeverOvertakesAChangeThatASlowMemberStillOwes() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1).withEveryViewSlow())) {
      Watched group = script.watch(script.connect(1), LOADS, "RETURN 1");
      long before = group.shown().revision();

      script.node(1).slowLane.stall(6_000);
      script.node(1).workers.stall(6_000);
      group.sync(script.commit("{'put':['Load',1]}", "{'put':['Load',2]}"));
      script.commitElsewhereFor(5_500);

      assertThat(group.shown().revision()).isEqualTo(before);
      assertThat(group.shown().isLive()).isFalse();
      assertThat(script.rows(group)).isEqualTo("[[1], [2]]");
    }
  }

  @Test
  void aResumeAfterAnEmptyDeltaRepeatsNoChange() {
    try (ScriptedCluster script = script()) {
      Watched group = script.watch(script.connect(1), LOADS);
      script.commit("{'put':['Load',1]}");
      script.commit();
      assertThat(script.rows(group)).isEqualTo("[[1]]");

      script.node(1).sockets.forEach(SimulatedSocket::reset);
      script.commit("{'put':['Load',2]}");

      assertThat(script.rows(group)).isEqualTo("[[1], [2]]");
      assertThat(group.snapshots()).isOne();
    }
  }

  @ParameterizedTest(name = "history begins {0} after the delete")
  @ValueSource(ints = {-1, 0, 1})
  void aDeleteAtTheEdgeOfHistoryReachesAConsoleThatResumes(int offset) {
    try (ScriptedCluster script = script()) {
      script.commit("{'put':['Load',1]}");
      User user = script.connect(1);
      Watched group = script.watch(user, LOADS);
      user.machine.process.pause();
      script.node(1).sockets.forEach(SimulatedSocket::reset);
      script.cluster.run(500);
      long edge = script.commit("{'delete':['Load',1]}") + offset;
      Graph graph = script.node(1).applier.graph();
      while (graph.oldestRevision() < edge) {
        script.cluster.run(450);
        script.commit();
      }
      assertThat(graph.oldestRevision()).isEqualTo(edge);

      user.machine.process.resume();

      assertThat(script.rows(group)).isEqualTo("[]");
    }
  }

  @Test
  void aRestartAfterAllDataAndHistoryHaveGoneKeepsTheRevision() {
    try (ScriptedCluster script = script()) {
      script.commit("{'put':['Load',1]}");
      script.commit("{'delete':['Load',1]}");
      script.cluster.run(5_000);
      long last = script.commit();

      Disk disk = script.node(0).kill();

      try (Graph graph = disk.load(GraphOptions.DEFAULT)) {
        assertThat(graph.revision()).isEqualTo(last);
        assertThat(graph.apply(0, Commit.of()))
            .isEqualTo(new Committed(last + 1, script.cluster.model.newest().timeMillis()));
      }
    }
  }

  @Test
  void hundredsOfGroupsOnOneSlowSocketAllKeepMoving() {
    try (ScriptedCluster script = script()) {
      User user = script.connect(1);
      List<Watched> groups =
          Stream.generate(() -> script.watch(user, "MATCH (e:Elsewhere) RETURN e.n"))
              .limit(300)
              .toList();
      long before = script.cluster.revision();

      // Less than a tenth of what the groups would send.
      script.node(1).sockets.forEach(connection -> connection.throttle(5));
      script.commitElsewhereFor(4_000);

      assertThat(groups).allMatch(group -> group.shown().revision() > before + 10);
    }
  }

  @Test
  void commitsAreAcknowledgedWhileEveryViewOfTheirNodeIsStuck() {
    try (ScriptedCluster script = script()) {
      Watched group = script.watch(script.connect(0), LOADS);
      SimulatedNode node = script.node(0);
      node.sockets.getLast().stall(60_000);
      List.of(node.coordinator, node.workers, node.slowLane).forEach(pool -> pool.stall(60_000));

      long added = script.commit("{'put':['Load',1]}");
      script.commitElsewhereFor(5_000);

      assertThat(script.cluster.checker.acknowledgedRevision()).isGreaterThan(added + 45);
      assertThat(group.shown().revision()).isLessThan(added);
    }
  }

  @Test
  void idleGroupsCrossARollingRestartWithNoSnapshot() {
    try (ScriptedCluster script =
        new ScriptedCluster(Settings.plain(3, 0).withHistoryMillis(8_000))) {
      script.commit("{'put':['Load',1]}");
      List<Watched> groups =
          Stream.generate(() -> script.watch(script.connect(0, 1, 2), LOADS)).limit(30).toList();

      for (int node = 0; node < 3; node++) {
        script.commitElsewhereFor(10_000);
        script.restart(node);
      }

      assertThat(groups)
          .allMatch(group -> script.rows(group).equals("[[1]]") && group.snapshots() == 1);
    }
  }

  @Test
  void aModifiedGroupIsStaleWhileItsNodeIsDownAndThenGoesOnUnasked() {
    try (ScriptedCluster script = script()) {
      Watched group = script.watch(script.connect(1), "RETURN 1");
      group.modify(Map.of(group.panel(0), new Member(LOADS)), List.of());
      script.await(() -> group.shown().rows(group.panel(0)).isEmpty());

      script.node(1).kill();
      script.cluster.run(1_000);
      assertThat(group.shown().isLive()).isFalse();
      script.restart(1);
      script.await(() -> group.shown().isLive());
      long added = script.commit("{'put':['Load',1]}");
      script.cluster.run(100);

      assertThat(group.shown().revision()).isEqualTo(added);
      assertThat(script.rows(group)).isEqualTo("[[1]]");
    }
  }

  @Test
  void aReplicaWithAStuckReaderKeepsNoMoreHistoryThanItsVoter() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1).withEveryViewSlow())) {
      Watched group = script.watch(script.connect(1), "MATCH (e:Elsewhere) RETURN e.n");
      SimulatedNode replica = script.node(1);
      replica.slowLane.stall(40_000);
      replica.workers.stall(40_000);

      script.commitElsewhereFor(30_000);

      GraphStats voters = script.node(0).applier.graph().stats();
      GraphStats replicas = replica.applier.graph().stats();
      assertThat(replica.applier.graph().oldestRevision())
          .isGreaterThan(group.shown().revision() + 200);
      assertThat(replicas.historyBytes()).isLessThanOrEqualTo(voters.historyBytes());
      assertThat(replicas.memoryBytes()).isLessThanOrEqualTo(voters.memoryBytes());
    }
  }
}
