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
  private static Stage stage() {
    return new Stage(Settings.plain(1, 2));
  }

  @Test
  void aGroupThatMovesToANodeBehindItWaitsAndNeverGoesBack() {
    try (Stage stage = new Stage(Settings.plain(3, 1))) {
      User user = stage.connect(2, 3);
      Watched group = stage.watch(user, LOADS);
      SimulatedNode first = stage.nodeOf(user);
      stage.cluster.nodes.stream()
          .skip(1)
          .filter(node -> !node.equals(first))
          .forEach(node -> node.applier.thread.stall(5_000));
      long added = stage.commit("{'put':['Load',1]}");
      assertThat(stage.rows(group)).isEqualTo("[[1]]");

      stage.cluster.network.partition(
          Set.of(first.port.address, stage.node(0).port.address), false);
      first.sockets.forEach(SimulatedSocket::reset);
      stage.cluster.run(3_000);

      assertThat(group.shown().revision()).isEqualTo(added);
      assertThat(group.shown().isLive()).isFalse();
      assertThat(stage.rows(group)).isEqualTo("[[1]]");
    }
  }

  @Test
  void anEmptyDeltaNeverOvertakesAChangeThatASlowMemberStillOwes() {
    try (Stage stage = new Stage(Settings.plain(1, 1).withEveryViewSlow())) {
      Watched group = stage.watch(stage.connect(1), LOADS, "RETURN 1");
      long before = group.shown().revision();

      stage.node(1).slowLane.stall(6_000);
      stage.node(1).workers.stall(6_000);
      group.sync(stage.commit("{'put':['Load',1]}", "{'put':['Load',2]}"));
      stage.commitElsewhereFor(5_500);

      assertThat(group.shown().revision()).isEqualTo(before);
      assertThat(group.shown().isLive()).isFalse();
      assertThat(stage.rows(group)).isEqualTo("[[1], [2]]");
    }
  }

  @Test
  void aResumeAfterAnEmptyDeltaRepeatsNoChange() {
    try (Stage stage = stage()) {
      Watched group = stage.watch(stage.connect(1), LOADS);
      stage.commit("{'put':['Load',1]}");
      stage.commit();
      assertThat(stage.rows(group)).isEqualTo("[[1]]");

      stage.node(1).sockets.forEach(SimulatedSocket::reset);
      stage.commit("{'put':['Load',2]}");

      assertThat(stage.rows(group)).isEqualTo("[[1], [2]]");
      assertThat(group.snapshots()).isOne();
    }
  }

  @ParameterizedTest(name = "history begins {0} after the delete")
  @ValueSource(ints = {-1, 0, 1})
  void aDeleteAtTheEdgeOfHistoryReachesAConsoleThatResumes(int offset) {
    try (Stage stage = stage()) {
      stage.commit("{'put':['Load',1]}");
      User user = stage.connect(1);
      Watched group = stage.watch(user, LOADS);
      user.machine.process.pause();
      stage.node(1).sockets.forEach(SimulatedSocket::reset);
      stage.cluster.run(500);
      long edge = stage.commit("{'delete':['Load',1]}") + offset;
      Graph graph = stage.node(1).applier.graph();
      while (graph.oldestRevision() < edge) {
        stage.cluster.run(450);
        stage.commit();
      }
      assertThat(graph.oldestRevision()).isEqualTo(edge);

      user.machine.process.resume();

      assertThat(stage.rows(group)).isEqualTo("[]");
    }
  }

  @Test
  void aRestartAfterAllDataAndHistoryHaveGoneKeepsTheRevision() {
    try (Stage stage = stage()) {
      stage.commit("{'put':['Load',1]}");
      stage.commit("{'delete':['Load',1]}");
      stage.cluster.run(5_000);
      long last = stage.commit();

      Disk disk = stage.node(0).kill();

      try (Graph graph = disk.load(GraphOptions.DEFAULT)) {
        assertThat(graph.revision()).isEqualTo(last);
        assertThat(graph.apply(0, Commit.of()))
            .isEqualTo(new Committed(last + 1, stage.cluster.model.newest().timeMillis()));
      }
    }
  }

  @Test
  void hundredsOfGroupsOnOneSlowSocketAllKeepMoving() {
    try (Stage stage = stage()) {
      User user = stage.connect(1);
      List<Watched> groups =
          Stream.generate(() -> stage.watch(user, "MATCH (e:Elsewhere) RETURN e.n"))
              .limit(300)
              .toList();
      long before = stage.cluster.revision();

      // Less than a tenth of what the groups would send.
      stage.node(1).sockets.forEach(connection -> connection.throttle(5));
      stage.commitElsewhereFor(4_000);

      assertThat(groups).allMatch(group -> group.shown().revision() > before + 10);
    }
  }

  @Test
  void commitsAreAcknowledgedWhileEveryViewOfTheirNodeIsStuck() {
    try (Stage stage = stage()) {
      Watched group = stage.watch(stage.connect(0), LOADS);
      SimulatedNode node = stage.node(0);
      node.sockets.getLast().stall(60_000);
      List.of(node.coordinator, node.workers, node.slowLane).forEach(pool -> pool.stall(60_000));

      long added = stage.commit("{'put':['Load',1]}");
      stage.commitElsewhereFor(5_000);

      assertThat(stage.cluster.checker.acknowledgedRevision()).isGreaterThan(added + 45);
      assertThat(group.shown().revision()).isLessThan(added);
    }
  }

  @Test
  void idleGroupsCrossARollingRestartWithNoSnapshot() {
    try (Stage stage = new Stage(Settings.plain(3, 0).withHistoryMillis(8_000))) {
      stage.commit("{'put':['Load',1]}");
      List<Watched> groups =
          Stream.generate(() -> stage.watch(stage.connect(0, 1, 2), LOADS)).limit(30).toList();

      for (int node = 0; node < 3; node++) {
        stage.commitElsewhereFor(10_000);
        stage.restart(node);
      }

      assertThat(groups)
          .allMatch(group -> stage.rows(group).equals("[[1]]") && group.snapshots() == 1);
    }
  }

  @Test
  void aModifiedGroupIsStaleWhileItsNodeIsDownAndThenGoesOnUnasked() {
    try (Stage stage = stage()) {
      Watched group = stage.watch(stage.connect(1), "RETURN 1");
      group.modify(Map.of(group.panel(0), new Member(LOADS)), List.of());
      stage.await(() -> group.shown().rows(group.panel(0)).isEmpty());

      stage.node(1).kill();
      stage.cluster.run(1_000);
      assertThat(group.shown().isLive()).isFalse();
      stage.restart(1);
      stage.await(() -> group.shown().isLive());
      long added = stage.commit("{'put':['Load',1]}");
      stage.cluster.run(100);

      assertThat(group.shown().revision()).isEqualTo(added);
      assertThat(stage.rows(group)).isEqualTo("[[1]]");
    }
  }

  @Test
  void aReplicaWithAStuckReaderKeepsNoMoreHistoryThanItsVoter() {
    try (Stage stage = new Stage(Settings.plain(1, 1).withEveryViewSlow())) {
      Watched group = stage.watch(stage.connect(1), "MATCH (e:Elsewhere) RETURN e.n");
      SimulatedNode replica = stage.node(1);
      replica.slowLane.stall(40_000);
      replica.workers.stall(40_000);

      stage.commitElsewhereFor(30_000);

      GraphStats voters = stage.node(0).applier.graph().stats();
      GraphStats replicas = replica.applier.graph().stats();
      assertThat(replica.applier.graph().oldestRevision())
          .isGreaterThan(group.shown().revision() + 200);
      assertThat(replicas.historyBytes()).isLessThanOrEqualTo(voters.historyBytes());
      assertThat(replicas.memoryBytes()).isLessThanOrEqualTo(voters.memoryBytes());
    }
  }
}
