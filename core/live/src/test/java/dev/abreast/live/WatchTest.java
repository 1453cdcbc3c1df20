package dev.abreast.live;

import static dev.abreast.live.Freight.BROKEN;
import static dev.abreast.live.Freight.LOADS;
import static dev.abreast.live.Freight.TRUCKS;
import static dev.abreast.live.Freight.fuelOf;
import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.truck;
import static dev.abreast.protocol.Protocol.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.LiveStats;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.Response.Delta;
import dev.abreast.protocol.Response.Refused;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The life of a group. Closing the node checks every push against the oracle as well. */
final class WatchTest {
  private static final List<Long> MANY_IDS = LongStream.range(8, 40).boxed().toList();
  @AutoClose private final TestNode node = new TestNode();
  private final Screen screen = node.connect();

  @BeforeEach
  void watchTrucksAndLoads() {
    node.commit(truck(1, 50), truck(2, 60));
    screen.subscribe(7, Map.of("trucks", TRUCKS, "loads", LOADS));
    node.settle();
    assertThat(screen.read())
        .hasExactlyElementsOfTypes(Response.Subscribed.class, Response.Snapshot.class);
  }

  @Test
  void aDeltaEditsOnlyTheMembersThatChanged() {
    node.commit(truck(2, 61));

    var edit = new MemberUpdate.Insert(1, List.of(2L, 61L));
    assertThat(screen.readOnly(Delta.class).members())
        .isEqualTo(Map.of("trucks", new MemberUpdate.Edit(List.of(1), List.of(edit), 2)));
  }

  @Test
  void firstNamesTheCommitThatChangedTheGroupEvenInsideABatch() {
    node.apply("{'put':['Depot',1]}");
    node.apply(truck(1, 51));
    node.commit(load(1, 10, 1));

    Delta delta = screen.readOnly(Delta.class);
    assertThat(List.of(delta.base(), delta.first(), delta.revision())).containsExactly(1L, 3L, 4L);
  }

  @Test
  void aWriteThatNoViewReadsAdvancesNone() {
    long advances = node.engine.stats().advances();

    node.commit("{'put':['Truck',1],'set':{'position':3}}", "{'put':['Depot',1]}");

    assertThat(screen.read()).isEmpty();
    assertThat(node.engine.stats().advances()).isEqualTo(advances);
  }

  @Test
  void anUntouchedGroupGetsAnEmptyDeltaWithinFiveSecondsOnlyIfRevisionsAdvance() {
    node.commit("{'put':['Depot',1]}");
    node.pass(5000);
    assertThat(screen.readOnly(Delta.class).members()).isEmpty();

    node.pass(20_000);
    assertThat(screen.read()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3000, 2000", "6000, 0"})
  void aPushThatWaitsForTheSocketDoesNotPutOffTheEmptyDelta(long stalledMillis, long laterMillis) {
    screen.setWritable(false);
    node.commit(truck(2, 61));
    node.commit("{'put':['Depot',1]}");
    node.pass(stalledMillis);
    screen.setWritable(true);
    node.settle();
    node.pass(laterMillis);

    assertThat(screen.read())
        .filteredOn(Delta.class::isInstance)
        .map(push -> ((Delta) push).revision())
        .containsExactly(2L, 3L);
  }

  @Test
  void eachSyncIsAnsweredAsSoonAsItsRevisionComes() {
    List.of(1L, 4L, 3L).forEach(min -> screen.send(new Request.Sync(7, min)));
    node.commit();
    assertThat(screen.read()).isEmpty();

    node.commit();
    assertThat(screen.readOnly(Delta.class).revision()).isEqualTo(3);
    node.commit();
    assertThat(screen.readOnly(Delta.class).revision()).isEqualTo(4);
  }

  @Test
  void aMemberThatFailsOnTheDataComesBackWhileTheOthersGoOn() {
    var range = new Member("MATCH (t:Truck {id:1}) RETURN 100 / t.fuel AS range");
    screen.subscribe(8, Map.of("range", range, "fuel", fuelOf(1)));
    node.settle();

    node.commit(truck(1, 0));
    assertThat(screen.state(8).results().get("range")).isInstanceOf(Failure.class);
    assertThat(screen.rows(8, "fuel")).containsExactly(List.of(0L));
    node.commit(truck(1, 4));
    assertThat(screen.rows(8, "range")).containsExactly(List.of(25L));
  }

  @ParameterizedTest
  @CsvSource({"n, 3, false", "n, -1, true", "misspelt, 3, true"})
  void aModifyIsRefusedForAFaultInAMemberThatItSkips(String name, long value, boolean isRefused) {
    var sound = new Member("MATCH (t:Truck) RETURN t.id ORDER BY t.id LIMIT $n", Map.of("n", 1L));
    List<Member> skipped = List.of(sound.withParams(Map.of(name, value)));

    screen.send(
        new Request.Modify(7, Map.of(isRefused ? "faulty" : "few", sound), List.of(), skipped));
    node.settle();

    assertThat(screen.read()).hasExactlyElementsOfTypes(isRefused ? Refused.class : Delta.class);
  }

  @Test
  void aModifyOnAQuietClusterHasItCommitAndTakesEffectInOnePush() {
    String fingerprint = screen.state(7).fingerprint();

    screen.send(new Request.Modify(7, Map.of("fuel", fuelOf(2)), List.of("loads")));
    node.settle();

    Delta delta = screen.readOnly(Delta.class);
    assertThat(delta.version()).isEqualTo(1);
    assertThat(delta.members()).containsOnlyKeys("fuel");
    assertThat(delta.fingerprint()).isNotEqualTo(fingerprint);
    node.commit(truck(2, 1));
    assertThat(screen.readOnly(Delta.class).version()).isEqualTo(NONE);
  }

  @Test
  void aFaultyModifyLeavesTheGroupAsItWas() {
    screen.send(new Request.Modify(7, Map.of("faulty", BROKEN), List.of()));
    screen.send(new Request.Modify(7, Map.of(), List.of("faulty")));
    node.settle();
    assertThat(screen.read())
        .map(Refused.class::cast)
        .allMatch(Refused::isModify)
        .map(refused -> refused.failure().code())
        .containsExactly(ErrorCode.BAD_QUERY, ErrorCode.BAD_REQUEST);

    node.commit(truck(1, 2));
    assertThat(screen.readOnly(Delta.class).version()).isEqualTo(NONE);
  }

  @Test
  void aModifyWhoseMemberCannotBeSentFailsAloneAndTheNextTakesEffect() {
    var lookalike = new Member("RETURN {`$int`: '1'} AS map");
    screen.send(new Request.Modify(7, Map.of("faulty", lookalike), List.of()));
    screen.send(new Request.Modify(7, Map.of("other", fuelOf(2)), List.of()));
    node.settle();

    List<Response> answers = screen.read();
    assertThat(answers).hasExactlyElementsOfTypes(Refused.class, Delta.class);
    assertThat(((Refused) answers.getFirst()).isModify()).isTrue();
    assertThat(((Delta) answers.getLast()).version()).isEqualTo(1);
  }

  @Test
  void theOldMembersArePushedWhileAModifyIsEvaluated() {
    screen.send(new Request.Modify(7, Map.of("other", fuelOf(2)), List.of()));
    while (node.engine.stats().viewsAway() == 0) {
      node.threads.step();
    }
    node.slowLane.paused = true;
    node.commit(truck(1, 2));
    assertThat(screen.readOnly(Delta.class).version()).isEqualTo(NONE);

    node.slowLane.paused = false;
    node.settle();
    assertThat(screen.readOnly(Delta.class).members()).containsOnlyKeys("other");
  }

  @Test
  void aGroupOnASlowConnectionHearsOfItBeforeItsPushAndIsNotToldAlive() {
    screen.delayMillis = 1500;
    node.commit(truck(1, 2));
    assertThat(screen.read()).hasExactlyElementsOfTypes(Response.Lagging.class, Delta.class);

    screen.setWritable(false);
    screen.onSilence();
    screen.readOnly(Response.Lagging.class);

    screen.delayMillis = 0;
    screen.onSilence();
    screen.readOnly(Response.Alive.class);
  }

  @Test
  void whateverCouldMakeALaggingGroupLiveComesRightAfterANotice() {
    screen.delayMillis = 1500;
    node.commit(truck(1, 2));
    assertThat(screen.read()).hasExactlyElementsOfTypes(Response.Lagging.class, Delta.class);

    node.pass(600);
    screen.onSilence();
    assertThat(screen.read())
        .hasExactlyElementsOfTypes(Response.Lagging.class, Response.Alive.class);

    node.pass(600);
    node.commit(truck(1, 3));
    assertThat(screen.read()).hasExactlyElementsOfTypes(Response.Lagging.class, Delta.class);

    node.pass(600);
    screen.send(new Request.Unsubscribe(99));
    assertThat(screen.read())
        .hasExactlyElementsOfTypes(Response.Lagging.class, Response.Unsubscribed.class);
  }

  @Test
  void aGroupThatHasCaughtUpIsToldAliveThoughItsConnectionIsNeverSilent() {
    screen.delayMillis = 1500;
    node.pass(4000);
    assertThat(screen.read()).isNotEmpty().hasOnlyElementsOfType(Response.Lagging.class);

    screen.delayMillis = 0;
    node.pass(3500);
    assertThat(screen.read()).isNotEmpty().hasOnlyElementsOfType(Response.Alive.class);
  }

  @Test
  void aGroupThatAsksForAGapGetsOneMergedPushAfterItAndIsNotToldThatItLags() {
    Screen calm = node.connect();
    calm.send(
        new Request.Subscribe(1, Map.of("fuel", fuelOf(1)), NONE, NONE, NONE, null, 2000, 3000));
    node.settle();
    assertThat(calm.read())
        .hasExactlyElementsOfTypes(Response.Subscribed.class, Response.Snapshot.class);

    for (int fuel = 1; fuel <= 29; fuel++) {
      node.commit(truck(1, fuel));
      node.pass(100);
    }
    assertThat(calm.read()).isEmpty();
    node.pass(100);
    assertThat(calm.readOnly(Delta.class).revision()).isEqualTo(node.revision());

    node.commit(truck(1, 30));
    calm.send(new Request.Sync(1, node.revision()));
    node.settle();
    assertThat(calm.readOnly(Delta.class).revision()).isEqualTo(node.revision());

    calm.send(new Request.Modify(1, Map.of("other", fuelOf(2)), List.of()));
    node.settle();
    assertThat(calm.readOnly(Delta.class).version()).isEqualTo(1);
  }

  @Test
  void aBadQueryIsRefusedByItsMembersName() {
    screen.subscribe(8, Map.of("fine", TRUCKS, "typo", BROKEN));
    node.settle();

    Failure failure = screen.readOnly(Refused.class).failure();
    assertThat(failure.code()).isEqualTo(ErrorCode.BAD_QUERY);
    assertThat(failure.message()).contains("\"typo\"");
    assertThat(node.engine.stats().groups()).isEqualTo(1);
  }

  @Test
  void nothingFollowsUnsubscribed() {
    node.apply(truck(1, 2));
    screen.send(new Request.Unsubscribe(7));
    node.commit(truck(1, 3));

    assertThat(screen.read()).containsExactly(new Response.Unsubscribed(7));
  }

  @Test
  void anErrorWithAGroupsIdEndsIt() {
    screen.subscribe(7, Map.of("trucks", TRUCKS));
    node.commit(truck(1, 3));

    assertThat(screen.readOnly(Refused.class).failure().code()).isEqualTo(ErrorCode.BAD_REQUEST);
    assertThat(node.engine.stats().groups()).isZero();
  }

  @Test
  void aSubscriptionWaitsForItsMinimumAndThenSaysBehind() {
    screen.send(new Request.Subscribe(8, Map.of("fuel", fuelOf(9)), 2, NONE, null, 500));
    screen.send(new Request.Subscribe(9, Map.of("fuel", fuelOf(9)), 3, NONE, null, 500));
    node.pass(400);
    assertThat(screen.read()).isEmpty();

    node.commit();
    assertThat(screen.state(8).revision()).isEqualTo(2);
    screen.read();
    node.pass(200);
    assertThat(screen.readOnly(Refused.class).failure().code()).isEqualTo(ErrorCode.BEHIND);
  }

  @Test
  void aLaggingNodeSaysSoEachSecondAndACutOffOneEndsItsGroups() {
    node.cluster.lagMillis = 1500;
    node.pass(2000);
    assertThat(screen.read()).hasSize(2).containsOnly(new Response.Lagging(7, 1500));

    node.cluster.silenceMillis = 3000;
    node.pass(100);
    assertThat(screen.readOnly(Refused.class).failure().code()).isEqualTo(ErrorCode.UNAVAILABLE);
    screen.send(new Request.Subscribe(8, Map.of("trucks", TRUCKS), 0, NONE, null, 0));
    assertThat(screen.readOnly(Refused.class).failure().code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aGroupHearsOfItsLagWhileItsPushAndTheSweepWaitInALongQueue() {
    node.laneThreads.forEach(thread -> thread.paused = true);
    node.commit(truck(1, 51));
    node.pass(1500);

    screen.onTimer();

    assertThat(screen.read()).containsExactly(new Response.Lagging(7, 1500));
    node.laneThreads.forEach(thread -> thread.paused = false);
  }

  @Test
  void theLagsOfTheNodeTheGroupAndTheConnectionAddUp() {
    node.cluster.lagMillis = 700;
    screen.delayMillis = 400;
    node.laneThreads.forEach(thread -> thread.paused = true);
    node.commit(truck(1, 51));
    screen.onTimer();
    assertThat(screen.read()).isEmpty();

    node.pass(400);
    screen.onTimer();

    assertThat(screen.read()).containsExactly(new Response.Lagging(7, 1200));
    node.laneThreads.forEach(thread -> thread.paused = false);
  }

  @Test
  void everyGroupOfAFullSocketHearsOfItsLagWithinThreeSeconds() {
    for (int id = 8; id < 12; id++) {
      screen.subscribe(id, Map.of("fuel", fuelOf(1)));
    }
    node.settle();
    screen.read();
    screen.setWritable(false);
    node.commit(truck(1, 51));

    node.pass(2900);

    assertThat(screen.read()).extracting(Response::id).contains(7L, 8L, 9L, 10L, 11L);
    screen.setWritable(true);
  }

  @Test
  void eachOfManyGroupsOfAFullSocketHearsOfItsLagAtItsNextSweep() {
    watchManyMore(fuelOf(1));
    screen.setWritable(false);
    node.commit(truck(1, 51));

    node.pass(1500);

    assertThat(idsOfNotices()).containsAll(MANY_IDS);
  }

  @Test
  void manyGroupsHearOfTheirLagEachSecondWhileTheirFullSocketCarriesPushes() {
    watchManyMore(
        new Member("MATCH (t:Truck {id: 1}) RETURN t.fuel + $pad", Map.of("pad", "x".repeat(500))));
    screen.delayMillis = 1500;
    for (int fuel = 51; fuel < 54; fuel++) {
      screen.setWritable(true);
      node.commit(truck(1, fuel));
      screen.fill();
      screen.read();

      node.pass(1400);

      assertThat(idsOfNotices()).containsAll(MANY_IDS);
    }
  }

  @Test
  void aSocketThatCarriesNothingIsNotFilledWithNotices() {
    watchManyMore(fuelOf(1));
    screen.setWritable(false);
    node.commit(truck(1, 51));
    node.pass(5000);
    screen.read();

    node.pass(5000);

    assertThat(screen.read()).isEmpty();
  }

  @Test
  void remindersDoNotKeepASlowSocketSlowThoughItHasRoom() {
    LongStream.range(100, 300).forEach(id -> screen.subscribe(id, Map.of("m", fuelOf(1))));
    watchManyMore(fuelOf(1));
    screen.delayMillis = 1600;
    node.pass(1000);
    assertThat(idsOfNotices()).containsAll(MANY_IDS);

    node.pass(10_000);

    assertThat(screen.read())
        .hasOnlyElementsOfType(Response.Lagging.class)
        .hasSizeBetween(200, 400);
  }

  @Test
  void aProbeBringsNoticesOnlyForGroupsThatCouldLookLive() {
    watchManyMore(fuelOf(1));
    screen.setWritable(false);
    screen.delayMillis = 1500;
    screen.send(new Request.Unsubscribe(98));
    assertThat(idsOfNotices()).containsAll(MANY_IDS);

    node.pass(2000);
    screen.read();
    screen.send(new Request.Unsubscribe(99));

    screen.readOnly(Response.Unsubscribed.class);
  }

  @Test
  void whileShortPushesTakeTurnsAtAFullSocketNewsOfLagWaitsHalfASecondLonger() {
    watchManyMore(fuelOf(2));
    node.commit(truck(1, 51));
    screen.fill();
    screen.delayMillis = 1500;
    screen.onTimer();
    assertThat(idsOfNotices()).hasSize(1);

    screen.delayMillis = 1501;
    screen.onTimer();

    assertThat(idsOfNotices()).containsAll(MANY_IDS);
  }

  @Test
  void noticesThatBreakASilenceStopWhenTheSocketIsFull() {
    watchManyMore(fuelOf(1));
    screen.delayMillis = 1500;
    screen.capacity = 4;

    screen.onSilence();

    assertThat(screen.read()).hasSize(5).hasOnlyElementsOfType(Response.Lagging.class);
  }

  private void watchManyMore(Member member) {
    MANY_IDS.forEach(id -> screen.subscribe(id, Map.of("m", member)));
    node.settle();
    screen.read();
  }

  private List<Long> idsOfNotices() {
    return screen.read().stream()
        .filter(Response.Lagging.class::isInstance)
        .map(Response::id)
        .toList();
  }

  @Test
  void aModifyDoesNotMakeAGroupWhosePushIsLateLookUpToDate() {
    screen.setWritable(false);
    node.commit(truck(1, 51));
    node.pass(900);
    screen.send(new Request.Modify(7, Map.of("fuel", fuelOf(2)), List.of()));
    node.settle();

    node.pass(700);

    assertThat(screen.read()).hasExactlyElementsOfTypes(Response.Lagging.class);
    screen.setWritable(true);
  }

  @Test
  void aGroupThatStartsOnALaggingNodeHearsOfItBeforeItsSnapshot() {
    node.cluster.lagMillis = 1500;
    screen.subscribe(8, Map.of("trucks", TRUCKS));
    node.settle();

    assertThat(screen.read())
        .hasExactlyElementsOfTypes(
            Response.Subscribed.class, Response.Lagging.class, Response.Snapshot.class);
  }

  @Test
  void aGroupWhoseFirstSnapshotIsLateHearsOfIt() {
    screen.subscribe(8, Map.of("other", fuelOf(2)));
    node.laneThreads.forEach(thread -> thread.paused = true);
    node.settle();
    node.slowLane.paused = true;
    node.laneThreads.forEach(thread -> thread.paused = false);

    node.pass(1500);

    assertThat(screen.read())
        .hasExactlyElementsOfTypes(Response.Subscribed.class, Response.Lagging.class);
    node.slowLane.paused = false;
  }

  @Test
  void groupsGoOnAfterTheNodeCatchesUpByCheckpoint() {
    node.apply(truck(1, 2));
    node.replaceGraph(List.of(Commit.of()));
    node.settle();
    assertThat(screen.rows(7, "trucks")).contains(List.of(1L, 2L));

    node.commit(truck(1, 3));
    assertThat(screen.rows(7, "trucks")).contains(List.of(1L, 3L));
  }

  @Test
  void groupsWaitWhileTheNodeHasNoGraph() {
    node.apply(truck(1, 2));
    node.dropGraph();
    node.pass(900);
    assertThat(screen.read()).isEmpty();

    node.replaceGraph(List.of());
    node.settle();
    assertThat(screen.rows(7, "trucks")).contains(List.of(1L, 2L));
  }

  @Test
  void equalMembersShareAViewThatOutlivesThemByThirtySeconds() {
    Screen other = node.connect();
    other.subscribe(1, Map.of("a", TRUCKS, "b", TRUCKS));
    node.settle();
    assertThat(node.engine.stats().views()).isEqualTo(2);

    other.close();
    screen.close();
    node.pass(29_000);
    assertThat(node.engine.stats().views()).isEqualTo(2);
    node.pass(2000);
    LiveStats stats = node.engine.stats();
    assertThat(List.of(stats.views(), stats.watches(), stats.memoryBytes())).containsOnly(0L);
  }
}
