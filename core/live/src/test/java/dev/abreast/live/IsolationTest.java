package dev.abreast.live;

import static dev.abreast.live.Freight.PAIRS;
import static dev.abreast.live.Freight.TRUCKS;
import static dev.abreast.live.Freight.fuelOf;
import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.loads;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.Account;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.Response.Delta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What one expensive member, stalled console or flood does to the others. */
final class IsolationTest {
  private static final LiveOptions TIGHT =
      TestNode.OPTIONS.withPacing(new LiveOptions.Pacing(30, 20_000, 50, 4, 1000));

  @Test
  void anExpensiveMemberDelaysOnlyItsOwnGroupsWhichSaySo() {
    try (var node = loaded(TIGHT)) {
      Screen heavy = watch(node, Map.of("pairs", PAIRS, "fuel", fuelOf(1)));
      Screen light = watch(node, Map.of("fuel", fuelOf(1)));

      node.workers.paused = true;
      node.commit(truck(1, 7), load(100, 100, 1));
      assertThat(light.rows(1, "fuel")).containsExactly(List.of(7L));
      node.pass(1500);
      assertThat(heavy.read())
          .singleElement()
          .matches(notice -> "pairs".equals(((Response.Lagging) notice).member()));
      assertThat(light.read()).hasExactlyElementsOfTypes(Delta.class);

      node.workers.paused = false;
      node.settle();
      assertThat(heavy.readOnly(Delta.class).members()).containsOnlyKeys("pairs", "fuel");
    }
  }

  @Test
  void aGroupWhoseModifiesPileUpSaysThatItLags() {
    try (var node = loaded(TIGHT)) {
      Screen once = watch(node, Map.of("fuel", fuelOf(1)));
      Screen twice = watch(node, Map.of("fuel", fuelOf(1)));

      node.slowLane.paused = true;
      once.send(new Request.Modify(1, Map.of("fuel", fuelOf(2)), List.of()));
      twice.send(new Request.Modify(1, Map.of("fuel", fuelOf(2)), List.of()));
      twice.send(new Request.Modify(1, Map.of("fuel", fuelOf(3)), List.of()));
      node.pass(2000);
      assertThat(twice.read()).isEmpty();
      node.pass(1000);
      assertThat(twice.read()).hasExactlyElementsOfTypes(Response.Lagging.class);
      assertThat(once.read()).isEmpty();

      node.slowLane.paused = false;
      node.settle();
      assertThat(twice.read()).hasExactlyElementsOfTypes(Delta.class, Delta.class);
      node.pass(3000);
      assertThat(twice.read()).noneMatch(Response.Lagging.class::isInstance);
    }
  }

  @Test
  void aGroupWithTwoExpensiveMembersKeepsMovingWhileCommitsKeepHittingBoth() {
    try (var node = loaded(TIGHT)) {
      var heavier = new Member(PAIRS.query().replace("count(*)", "sum(a.kg + b.kg)"));
      Screen screen = watch(node, Map.of("pairs", PAIRS, "heavier", heavier));

      for (int i = 0; i < 300; i++) {
        node.apply(load(i % 3, 1000 + i, 1));
        node.threads.run(3);
      }

      assertThat(screen.read()).hasSizeGreaterThan(3);
      assertThat(node.engine.stats().slowAdvances()).isGreaterThan(6);
    }
  }

  @Test
  void aSmallCommitInTheBatchOfAHotOneDoesNotWaitForIt() {
    var pacing = new LiveOptions.Pacing(500, 200, 5_000, 16, 1 << 10);
    try (var own = new TestNode(TestNode.OPTIONS.withPacing(pacing))) {
      own.commit("{'put':['Hub',0],'set':{'n':0}}", "{'put':['Quiet',0],'set':{'n':0}}");
      Screen crowd = own.connect();
      for (int i = 1; i <= 200; i++) {
        crowd.subscribe(i, Map.of("m", new Member("MATCH (h:Hub {id: 0}) RETURN h.n + " + i)));
      }
      Screen quiet = own.connect();
      quiet.subscribe(1, Map.of("m", new Member("MATCH (q:Quiet {id: 0}) RETURN q.n")));
      own.settle();

      own.workers.paused = true;
      own.apply("{'put':['Hub',0],'set':{'n':1}}");
      own.commit("{'put':['Quiet',0],'set':{'n':1}}");
      assertThat(quiet.rows(1, "m")).containsExactly(List.of(1L));
      assertThat(own.engine.stats().viewsAway()).isGreaterThan(100);

      own.workers.paused = false;
      own.settle();
      assertThat(crowd.rows(200, "m")).containsExactly(List.of(201L));
    }
  }

  @Test
  void aClientThatFloodsReadsNeitherShutsOutNorOutrunsAnother() {
    try (var node = loaded(TIGHT)) {
      var query = new Request.Query(1, Map.of("m", PAIRS), new Freshness.AtLeast(0), 2000);
      var greedy = new Account();
      node.slowLane.paused = true;
      List<Runnable> stops =
          Stream.generate(() -> node.engine.read(query, Caller.ANONYMOUS, greedy, _ -> {}))
              .limit(20_000)
              .toList();
      long flood = node.engine.stats().reads();
      List<Response> answers = new ArrayList<>();
      node.engine.read(query, Caller.ANONYMOUS, new Account(), answers::add);

      node.slowLane.paused = false;
      while (answers.isEmpty()) {
        node.threads.step();
      }
      assertThat(answers).hasExactlyElementsOfTypes(Response.Result.class);
      assertThat(node.engine.stats().reads()).isGreaterThan(flood - 100);
      stops.forEach(Runnable::run);
      node.settle();
      assertThat(greedy.bytes()).isZero();
    }
  }

  @Test
  void aChangeMadeDuringAFirstEvaluationIsNotMissed() {
    try (var node = loaded(TIGHT)) {
      Screen screen = node.connect();
      screen.subscribe(1, Map.of("fuel", fuelOf(1)));
      while (node.engine.stats().viewsAway() == 0) {
        node.threads.step();
      }

      node.slowLane.paused = true;
      node.commit(truck(1, 7));
      node.slowLane.paused = false;
      node.settle();

      assertThat(screen.rows(1, "fuel")).containsExactly(List.of(7L));
    }
  }

  @Test
  void aLongSnapshotIsEncodedOffItsLaneAndLaterCutsFollowIt() {
    try (var node = loaded(TIGHT)) {
      var many = new Member("MATCH (t:Truck {id: 1}) UNWIND range(1, 60) AS i RETURN i, t.fuel");
      Screen early = watch(node, Map.of("many", many));
      node.commit(truck(1, 7));
      Screen late = node.connect();
      late.subscribe(1, Map.of("many", many));
      while (late.read().isEmpty()) {
        node.threads.step();
      }

      node.slowLane.paused = true;
      node.settle();
      node.commit(truck(2, 8));
      assertThat(late.read()).isEmpty();
      node.slowLane.paused = false;
      node.commit(truck(1, 9));

      assertThat(late.read()).hasExactlyElementsOfTypes(Response.Snapshot.class, Delta.class);
      assertThat(late.rows(1, "many")).hasSize(60).isEqualTo(early.rows(1, "many"));
    }
  }

  @Test
  void aLongPushThatGrewOldWhileItWaitedComesAfterANotice() {
    try (var node = loaded(TIGHT)) {
      var many = new Member("MATCH (t:Truck {id: 1}) UNWIND range(1, 60) AS i RETURN i");
      Map<String, Member> members = Map.of("many", many, "fuel", fuelOf(1));
      watch(node, members);
      node.pass(11_000);
      Screen late = node.connect();
      late.subscribe(1, members);
      while (late.read().isEmpty()) {
        node.threads.step();
      }
      node.slowLane.paused = true;
      node.settle();
      node.commit(truck(1, 9));
      assertThat(late.read()).isEmpty();

      node.wallMillis += 1500;
      node.slowLane.paused = false;
      node.settle();

      assertThat(late.read())
          .hasExactlyElementsOfTypes(Response.Lagging.class, Response.Snapshot.class, Delta.class);
    }
  }

  @Test
  void aStalledConsoleGetsOneDeltaForAllThatItMissedEvenPastHistory() {
    try (var node = loaded(TestNode.OPTIONS)) {
      Screen screen = watch(node, Map.of("trucks", TRUCKS));
      long base = node.revision();

      screen.setWritable(false);
      for (int fuel = 0; fuel < 100; fuel++) {
        node.commit(truck(1, fuel));
        node.pass(1000);
      }
      assertThat(screen.read()).hasExactlyElementsOfTypes(Response.Lagging.class);
      screen.setWritable(true);
      node.settle();

      Delta delta = screen.readOnly(Delta.class);
      assertThat(List.of(delta.base(), delta.first(), delta.revision()))
          .containsExactly(base, base + 1, base + 100);
    }
  }

  @Test
  void aChangeToASharedPartAdvancesOnlyTheViewsWhoseThresholdItCrosses() {
    try (var node = loaded(TestNode.OPTIONS)) {
      Screen screen = node.connect();
      String query =
          "MATCH (:Load)-[:ON]->(t:Truck) WITH t, count(*) AS n WHERE n > $n RETURN t.id";
      for (long n = 0; n < 200; n++) {
        screen.subscribe(n, Map.of("full", new Member(query, Map.of("n", n))));
      }
      node.settle();
      screen.read();
      long advances = node.engine.stats().advances();

      node.commit(load(100, 1, 1));

      assertThat(screen.readOnly(Delta.class).id()).isEqualTo(60);
      assertThat(node.engine.stats().advances() - advances).isLessThan(5);
    }
  }

  @Test
  void aRunawayQueryEndsItsGroupOrReadAndNothingElse() {
    var options = new LiveOptions(10, 1 << 30, 1 << 30, 500, TIGHT.pacing());
    try (var node = loaded(options)) {
      Screen screen = watch(node, Map.of("fuel", fuelOf(1)));

      screen.subscribe(2, Map.of("fuel", fuelOf(1), "pairs", PAIRS));
      screen.send(new Request.Query(3, Map.of("pairs", PAIRS), new Freshness.Latest(), 0));
      node.settle();
      assertThat(refusals(screen))
          .hasSize(2)
          .allMatch(f -> f.code() == ErrorCode.TOO_EXPENSIVE && f.message().contains("\"pairs\""));

      node.commit(truck(1, 7));
      assertThat(screen.readOnly(Delta.class).id()).isEqualTo(1);
      assertThat(node.engine.stats().views()).isEqualTo(1);
    }
  }

  @Test
  void aReadWhoseMembersFitOnlyOneByOneIsTooExpensive() {
    try (var node = loaded(LiveOptions.forHeap(64 << 20))) {
      Screen screen = node.connect();
      Map<String, Member> members = new HashMap<>();
      for (int i = 0; i < 64; i++) {
        members.put("m" + i, new Member("RETURN range(" + i + ", 60000)"));
      }

      screen.send(new Request.Query(1, members, new Freshness.Latest(), 0));
      node.settle();

      assertThat(refusals(screen))
          .singleElement()
          .matches(
              f -> f.code() == ErrorCode.TOO_EXPENSIVE && f.message().contains("fewer members"));
      assertThat(node.engine.stats().memoryBytes()).isLessThan(1 << 20);
    }
  }

  @Test
  void aPlanCountsOnceHoweverManyViewsShareIt() {
    String chain = "MATCH (a:None {id: %d})-[:R*1..32]->() RETURN a.p%d";
    try (var node = loaded(LiveOptions.forHeap(32 << 20))) {
      Screen alike = node.connect();
      Screen unlike = node.connect();

      for (int id = 1; id <= 200; id++) {
        alike.subscribe(id, Map.of("m", new Member(chain.formatted(id, 0))));
        node.settle();
      }
      assertThat(refusals(alike)).isEmpty();

      for (int id = 1; id <= 200; id++) {
        unlike.subscribe(id, Map.of("m", new Member(chain.formatted(0, id))));
        node.settle();
      }
      assertThat(refusals(unlike)).isNotEmpty().allMatch(IsolationTest::saysWhenToRetry);
    }
  }

  @Test
  void aFullNodeRefusesNewGroupsAndTakesThemAgainWhenItHasRoom() {
    try (var node = loaded(TestNode.OPTIONS.withMaxGroups(1))) {
      Screen screen = watch(node, Map.of("fuel", fuelOf(1)));

      screen.subscribe(2, Map.of("trucks", TRUCKS));
      assertThat(refusals(screen)).singleElement().matches(IsolationTest::saysWhenToRetry);

      screen.send(new Request.Unsubscribe(1));
      screen.subscribe(2, Map.of("trucks", TRUCKS));
      node.settle();
      assertThat(screen.state(2)).isNotNull();
    }
  }

  @Test
  void aFloodOfDistinctViewsStopsAtTheMemoryLimitWhileEarlierGroupsGoOn() {
    long limit = 1 << 20;
    try (var node = loaded(new LiveOptions(9999, limit, limit, 1 << 20, TIGHT.pacing()))) {
      Screen screen = watch(node, Map.of("fuel", fuelOf(1)));
      Screen flood = node.connect();

      for (long id = 0; id < 2000; id++) {
        var member = new Member("MATCH (l:Load) RETURN l.kg + $n AS kg", Map.of("n", id));
        flood.subscribe(id, Map.of("m", member));
      }
      node.settle();
      node.commit(truck(1, 7));

      assertThat(refusals(flood)).isNotEmpty().allMatch(IsolationTest::saysWhenToRetry);
      assertThat(node.engine.stats().memoryBytes()).isLessThan(limit * 3 / 2);
      assertThat(screen.rows(1, "fuel")).containsExactly(List.of(7L));
    }
  }

  @Test
  void waitingRequestsWithLargeParametersAreRefusedWhileSmallOnesAreServed() {
    try (var node = loaded(LiveOptions.forHeap(64 << 20))) {
      Screen screen = node.connect();
      var large = Map.of("m", new Member("RETURN size($s)", Map.of("s", "x".repeat(1 << 20))));

      for (long id = 10; id < 30; id += 2) {
        screen.send(new Request.Query(id, large, new Freshness.AtLeast(99), 60_000));
        screen.send(new Request.Subscribe(id + 1, large, 99, Protocol.NONE, null, 60_000));
      }
      screen.subscribe(1, Map.of("fuel", fuelOf(1)));
      node.settle();

      assertThat(refusals(screen)).hasSize(18).allMatch(IsolationTest::saysWhenToRetry);
      assertThat(screen.state(1)).isNotNull();
    }
  }

  @Test
  void aClientWhoseManySmallViewsGrowLosesGroupsAndLeavesRoomForOthers() {
    long limit = 32 << 20;
    try (var node = new TestNode(new LiveOptions(9999, limit, limit, 1 << 20, TIGHT.pacing()))) {
      Screen greedy = node.connect();
      for (long id = 0; id < 2800; id++) {
        var member = new Member("MATCH (n:Note) RETURN n.text + $n", Map.of("n", "" + id));
        greedy.subscribe(id, Map.of("m", member));
      }
      node.settle();
      assertThat(refusals(greedy)).isEmpty();

      for (int i = 0; i < 10; i++) {
        node.commit("{'put':['Note',%d],'set':{'text':'%s'}}".formatted(i, ("" + i).repeat(1000)));
      }

      assertThat(refusals(greedy)).isNotEmpty().allMatch(IsolationTest::saysWhenToRetry);
      assertThat(watch(node, Map.of("fuel", fuelOf(1))).state(1)).isNotNull();
    }
  }

  @Test
  void aViewWithALargeSieveForEachRowLeavesRoomForOthers() {
    long limit = 16 << 20;
    try (var node =
        new TestNode(new LiveOptions(9999, limit, limit / 4, 1 << 24, TIGHT.pacing()))) {
      loadDepots(node, 2500);
      String query =
          "MATCH (:Carrier {id: 1})-[:HAS]->(d:Depot)-[:HOLDS]->(l:Load)"
              + " WHERE l.zone IN $zones AND l.due > d.opens RETURN l.id";
      List<Long> zones = Stream.iterate(0L, zone -> zone + 7).limit(60).toList();
      Screen greedy = node.connect();
      greedy.subscribe(1, Map.of("m", new Member(query, Map.of("zones", zones))));
      node.settle();

      assertThat(refusals(greedy)).singleElement().asString().contains("to watch its conditions");
      assertThat(watch(node, Map.of("fuel", fuelOf(1))).state(1)).isNotNull();
      assertThat(node.engine.stats().memoryBytes()).isLessThan(limit / 16);
    }
  }

  @Test
  void viewsWithListsOnManyKeysLeaveRoomForOthers() {
    long limit = 16 << 20;
    try (var node =
        new TestNode(new LiveOptions(9999, limit, limit / 4, 1 << 24, TIGHT.pacing()))) {
      loadDepots(node, 400);
      String query =
          "MATCH (:Carrier {id: 1})-[:HAS]->(:Depot)-[:HOLDS]->(l:Load)"
              + " WHERE l.zone IN $zones AND l.due > 0 RETURN l.id";
      Screen greedy = node.connect();
      for (long id = 1; id <= 12; id++) {
        List<Long> zones = Stream.iterate(1000 * id, zone -> zone + 7).limit(60).toList();
        greedy.subscribe(id, Map.of("m", new Member(query, Map.of("zones", zones))));
        node.settle();
      }
      assertThat(refusals(greedy)).isEmpty();
      assertThat(watch(node, Map.of("fuel", fuelOf(1))).state(1)).isNotNull();

      node.commit("{'put':['Load',5],'set':{'due':1,'zone':12007}}");
      assertThat(greedy.rows(12, "m")).containsExactly(List.of(5L));
      node.commit("{'put':['Load',5],'set':{'zone':1007}}");
      assertThat(greedy.rows(12, "m")).isEmpty();
      assertThat(greedy.rows(1, "m")).containsExactly(List.of(5L));
    }
  }

  private static void loadDepots(TestNode node, int count) {
    node.commit("{'put':['Carrier',1]}");
    for (int i = 0; i < count; i++) {
      node.apply(
          "{'put':['Depot',%d],'set':{'opens':%d}}".formatted(i, i),
          "{'put':['Load',%d],'set':{'due':-1,'zone':0}}".formatted(i),
          "{'link':[['Carrier',1],'HAS',['Depot',%d]]}".formatted(i),
          "{'link':[['Depot',%d],'HOLDS',['Load',%d]]}".formatted(i, i));
    }
    node.settle();
  }

  @Test
  void waitingModifiesCountWithTheNamesThatTheyDrop() {
    try (var node = loaded(LiveOptions.forHeap(64 << 20))) {
      Screen screen = node.connect();
      screen.send(
          new Request.Subscribe(1, Map.of("m", fuelOf(1)), 99, Protocol.NONE, null, 60_000));
      node.settle();
      long before = node.engine.stats().memoryBytes();

      screen.send(new Request.Modify(1, Map.of(), Collections.nCopies(1000, "x".repeat(100))));
      node.settle();

      assertThat(node.engine.stats().memoryBytes() - before).isGreaterThan(100_000);
    }
  }

  private static boolean saysWhenToRetry(Failure failure) {
    return failure.code() == ErrorCode.OVERLOADED && failure.retryAfterMillis() > 0;
  }

  private static List<Failure> refusals(Screen screen) {
    return screen.read().stream()
        .filter(Response.Refused.class::isInstance)
        .map(refused -> ((Response.Refused) refused).failure())
        .toList();
  }

  private static TestNode loaded(LiveOptions options) {
    var node = new TestNode(options);
    node.commit(truck(1, 500));
    node.commit(loads(0, 60, 1));
    return node;
  }

  private static Screen watch(TestNode node, Map<String, Member> members) {
    Screen screen = node.connect();
    screen.subscribe(1, members);
    node.settle();
    assertThat(screen.read()).hasSize(2);
    return screen;
  }
}
