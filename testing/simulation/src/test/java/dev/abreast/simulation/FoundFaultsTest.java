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
    try (Stage stage = new Stage(Settings.plain(1, 1))) {
      User user = stage.connect(1);
      long added = stage.commit("{'put':['Load',1]}");
      SimulatedNode replica = stage.node(1);
      var loads = Map.of("loads", new Member("MATCH (l:Load) RETURN l.id"));
      CompletableFuture<GroupState> read = user.read(loads, new Freshness.AtLeast(added + 1));
      stage.cluster.run(100);
      replica.slowLane.stall(500);
      stage.commit();
      stage.cluster.run(100);

      replica.applier.reload(1_000);
      stage.await(read::isDone);

      assertThat(read.join().rows("loads")).hasSize(1);
    }
  }

  @Test
  void anEdgeWithAKeyIsLinkedAndUnlinkedTwiceInOneCommit() {
    try (Stage stage = new Stage(Settings.plain(1, 1))) {
      String edge = "[['Load',1],'ON',['Truck',1],'k']";
      stage.commit("{'put':['Load',1]}", "{'put':['Truck',1]}");
      Watched trucks = stage.watch(stage.connect(1), "MATCH ()-[:ON]->(t) RETURN t.id");

      stage.commit("{'link':" + edge + "}", "{'unlink':" + edge + "}", "{'unlink':" + edge + "}");

      assertThat(stage.rows(trucks)).isEqualTo("[]");
    }
  }

  @Test
  void aPushForTimeAloneClaimsNothingOfRevisionsThatWereNeverEvaluated() {
    try (Stage stage = new Stage(Settings.plain(1, 1))) {
      stage.commit("{'put':['Truck',1],'set':{'n':0}}");
      Watched group =
          stage.watch(stage.connect(1), "RETURN timestamp()", "MATCH (t:Truck) RETURN t.n");
      long before = group.shown().revision();
      stage.await(() -> group.shown().revision() > before);

      stage.node(1).coordinator.stall(200);
      stage.commit("{'put':['Truck',1],'set':{'n':1}}");
      long undone = stage.commit("{'put':['Truck',1],'set':{'n':0}}");
      stage.cluster.run(500);
      stage.node(1).feedThread.stall(2_000);
      stage.await(() -> group.shown().revision() >= undone);

      assertThat(group.shown().revision()).isEqualTo(undone);
    }
  }

  @Test
  void aCheapGroupIsNotEndedForGoodBecauseItsNodeWasSlowerThanItsHistory() {
    try (Stage stage = new Stage(Settings.plain(1, 1).withEveryViewSlow().withHistoryMillis(100))) {
      Watched group = stage.watch(stage.connect(1), "MATCH (e:Elsewhere) RETURN e.id, e.n > 0");
      SimulatedNode replica = stage.node(1);
      replica.slowLane.taskNanos = MILLISECONDS.toNanos(1_000);
      replica.workers.taskNanos = MILLISECONDS.toNanos(1_000);

      stage.commitElsewhereFor(20_000);
      replica.pools().forEach(pool -> pool.taskNanos = Pool.USUAL_TASK_NANOS);

      assertThat(stage.rows(group)).isEqualTo("[[0, true]]");
    }
  }

  @Test
  void aGroupThatIsBehindOutlivesTheClosingOfItsGraph() {
    try (Stage stage = new Stage(Settings.plain(1, 1).withEveryViewSlow())) {
      Watched group = stage.watch(stage.connect(1), "MATCH (l:Load) RETURN l.id");
      SimulatedNode replica = stage.node(1);
      replica.slowLane.stall(500);
      replica.workers.stall(500);
      stage.commit("{'put':['Load',1]}", "{'put':['Load',2]}");
      stage.cluster.run(100);

      replica.applier.reload(1_000);

      assertThat(stage.rows(group)).isEqualTo("[[1], [2]]");
    }
  }

  @Test
  void aLaggingGroupIsToldSoThroughASocketThatOtherAnswersKeepFull() {
    try (Stage stage = new Stage(Settings.plain(1, 1))) {
      User user = stage.connect(1);
      Watched group = stage.watch(user, "MATCH (l:Load) RETURN l.id");
      stage.node(1).applier.thread.stall(10_000);
      stage.node(1).sockets.forEach(connection -> connection.throttle(10));
      stage.commit("{'put':['Load',1]}");

      for (int i = 0; i < 40; i++) {
        keepCommitting(user);
      }
      stage.cluster.run(2_500);

      assertThat(stage.cluster.runUntil(() -> group.shown().isLive(), 5_000)).isFalse();
    }
  }

  @Test
  void groupsThatTakeTurnsAtTheNoticesOfAFullSocketAllStayStale() {
    try (Stage stage = new Stage(Settings.plain(1, 1))) {
      User user = stage.connect(1);
      List<Watched> groups =
          Stream.generate(() -> stage.watch(user, "MATCH (l:Load) RETURN l.id")).limit(4).toList();
      stage.node(1).applier.thread.stall(30_000);
      stage.commit("{'put':['Load',1]}");
      stage.await(() -> groups.stream().noneMatch(group -> group.shown().isLive()));

      stage.node(1).sockets.forEach(connection -> connection.throttle(400));
      for (int i = 0; i < 40; i++) {
        keepCommitting(user);
      }

      assertThat(
              stage.cluster.runUntil(() -> groups.stream().anyMatch(it -> it.isLiveAt(0)), 20_000))
          .isFalse();
    }
  }

  @Test
  void anOldPushComesBehindItsNoticeThoughTheSweepIsLate() {
    try (Stage stage = new Stage(Settings.plain(1, 1))) {
      Watched group = stage.watch(stage.connect(1), "MATCH (e:Elsewhere) RETURN e.n");
      SimulatedNode replica = stage.node(1);
      replica.applier.thread.taskNanos = MILLISECONDS.toNanos(1_500);
      replica.socketThreads.forEach(thread -> thread.taskNanos = MILLISECONDS.toNanos(400));

      stage.commitElsewhereFor(30_000);

      assertThat(group.shown().revision()).isBetween(10L, stage.cluster.revision() - 50);
      assertThat(stage.cluster.verdict.breaches()).isEmpty();
    }
  }

  private static void keepCommitting(User user) {
    var _ = user.commit(user.keyed(Commit.of()), false).thenRun(() -> keepCommitting(user));
  }
}
