package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.GroupState;
import dev.abreast.model.Commit;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shortest scenes for faults that seeds have found. */
final class FoundFaultsTest {
  @Test
  void aReadThatWaitedItsTurnIsNotAnsweredFromTheEmptyStandIn() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      User user = script.connect(1);
      long added = script.commit("{'put':['Load',1]}");
      SimulatedNode replica = script.node(1);
      var loads = Map.of("loads", new Member("MATCH (l:Load) RETURN l.id"));
      CompletableFuture<GroupState> read = user.read(loads, new Freshness.AtLeast(added + 1));
      script.cluster.run(100);
      replica.slowLane.stall(500);
      script.commit();
      script.cluster.run(100);

      replica.applier.reload(1_000);
      script.await(read::isDone);

      assertThat(read.join().rows("loads")).hasSize(1);
    }
  }

  @Test
  void anEdgeWithAKeyIsLinkedAndUnlinkedTwiceInOneCommit() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      String edge = "[['Load',1],'ON',['Truck',1],'k']";
      script.commit("{'put':['Load',1]}", "{'put':['Truck',1]}");
      Watched trucks = script.watch(script.connect(1), "MATCH ()-[:ON]->(t) RETURN t.id");

      script.commit("{'link':" + edge + "}", "{'unlink':" + edge + "}", "{'unlink':" + edge + "}");

      assertThat(script.rows(trucks)).isEqualTo("[]");
    }
  }

  @Test
  void aPushForTimeAloneClaimsNothingOfRevisionsThatWereNeverEvaluated() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      script.commit("{'put':['Truck',1],'set':{'n':0}}");
      Watched group =
          script.watch(script.connect(1), "RETURN timestamp()", "MATCH (t:Truck) RETURN t.n");
      long before = group.shown().revision();
      script.await(() -> group.shown().revision() > before);

      script.node(1).coordinator.stall(200);
      script.commit("{'put':['Truck',1],'set':{'n':1}}");
      long undone = script.commit("{'put':['Truck',1],'set':{'n':0}}");
      script.cluster.run(500);
      script.node(1).feedThread.stall(2_000);
      script.await(() -> group.shown().revision() >= undone);

      assertThat(group.shown().revision()).isEqualTo(undone);
    }
  }

  @Test
  void aCheapGroupIsNotEndedForGoodBecauseItsNodeWasSlowerThanItsHistory() {
    try (ScriptedCluster script =
        new ScriptedCluster(Settings.plain(1, 1).withEveryViewSlow().withHistoryMillis(100))) {
      Watched group = script.watch(script.connect(1), "MATCH (e:Elsewhere) RETURN e.id, e.n > 0");
      SimulatedNode replica = script.node(1);
      replica.slowLane.taskNanos = MILLISECONDS.toNanos(1_000);
      replica.workers.taskNanos = MILLISECONDS.toNanos(1_000);

      script.commitElsewhereFor(20_000);
      replica.pools().forEach(pool -> pool.taskNanos = Pool.USUAL_TASK_NANOS);

      assertThat(script.rows(group)).isEqualTo("[[0, true]]");
    }
  }

  @Test
  void aGroupThatIsBehindOutlivesTheClosingOfItsGraph() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1).withEveryViewSlow())) {
      Watched group = script.watch(script.connect(1), "MATCH (l:Load) RETURN l.id");
      SimulatedNode replica = script.node(1);
      replica.slowLane.stall(500);
      replica.workers.stall(500);
      script.commit("{'put':['Load',1]}", "{'put':['Load',2]}");
      script.cluster.run(100);

      replica.applier.reload(1_000);

      assertThat(script.rows(group)).isEqualTo("[[1], [2]]");
    }
  }

  @Test
  void aLaggingGroupIsToldSoThroughASocketThatOtherAnswersKeepFull() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      User user = script.connect(1);
      Watched group = script.watch(user, "MATCH (l:Load) RETURN l.id");
      script.node(1).applier.thread.stall(10_000);
      script.node(1).sockets.forEach(connection -> connection.throttle(10));
      script.commit("{'put':['Load',1]}");

      for (int i = 0; i < 40; i++) {
        keepCommitting(user);
      }
      script.cluster.run(2_500);

      assertThat(script.cluster.runUntil(() -> group.shown().isLive(), 5_000)).isFalse();
    }
  }

  @Test
  void groupsThatTakeTurnsAtTheNoticesOfAFullSocketAllStayStale() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      User user = script.connect(1);
      List<Watched> groups =
          Stream.generate(() -> script.watch(user, "MATCH (l:Load) RETURN l.id")).limit(4).toList();
      script.node(1).applier.thread.stall(30_000);
      script.commit("{'put':['Load',1]}");
      script.await(() -> groups.stream().noneMatch(group -> group.shown().isLive()));

      script.node(1).sockets.forEach(connection -> connection.throttle(400));
      for (int i = 0; i < 40; i++) {
        keepCommitting(user);
      }

      assertThat(
              script.cluster.runUntil(() -> groups.stream().anyMatch(it -> it.isLiveAt(0)), 20_000))
          .isFalse();
    }
  }

  @Test
  void anOldPushComesBehindItsNoticeThoughTheSweepIsLate() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      Watched group = script.watch(script.connect(1), "MATCH (e:Elsewhere) RETURN e.n");
      SimulatedNode replica = script.node(1);
      replica.applier.thread.taskNanos = MILLISECONDS.toNanos(1_500);
      replica.socketThreads.forEach(thread -> thread.taskNanos = MILLISECONDS.toNanos(400));

      script.commitElsewhereFor(30_000);

      assertThat(group.shown().revision()).isBetween(10L, script.cluster.revision() - 50);
      assertThat(script.cluster.verdict.breaches()).isEmpty();
    }
  }

  @Test
  void aNodeThatWakesTellsItsGroupsOfTheirLagBeforeItSaysAnythingElse() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      User user = script.connect(1);
      Watched group = script.watch(user, "MATCH (e:Elsewhere) RETURN e.n");
      script.commitElsewhereFor(3_000);
      // The client wakes to a push that has waited for it, so it notices no silence, and stays.
      user.machine.process.pause();
      script.commitElsewhereFor(50);
      script.node(1).pause();
      script.commitElsewhereFor(5_000);
      user.machine.process.resume();
      script.cluster.run(500);

      script.node(1).resume();

      script.await(() -> group.isLiveAt(script.cluster.revision()));
    }
  }

  @Test
  void aGroupWhoseLastChangeCameEarlyInACatchUpWaitsForItsUsualHeartbeat() {
    try (ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1))) {
      Watched group = script.watch(script.connect(1), "MATCH (l:Load) RETURN l.id");
      Pool applier = script.node(1).applier.thread;
      applier.stall(6_000);
      applier.taskNanos = MILLISECONDS.toNanos(5);
      script.commit("{'put':['Load',1]}");

      script.commitElsewhereFor(12_000);

      assertThat(script.rows(group)).isEqualTo("[[1]]");
    }
  }

  private static void keepCommitting(User user) {
    var _ = user.commit(user.keyed(Commit.of()), false).thenRun(() -> keepCommitting(user));
  }
}
