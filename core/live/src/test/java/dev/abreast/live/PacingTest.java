package dev.abreast.live;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.view.operator.Tuning;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that cost far more than most wait for their share, and only while the node is late. */
final class PacingTest {
  private static final int ORDINARY = 120;
  private static final int DEAR = 4;
  private static final int PARCELS = 800;
  private static final String TICK =
      "MATCH (c:Counter {id: 1}) WHERE c.tick > -1 - $i RETURN c.tick";
  private static final String QUIET = "MATCH (t:Truck {id: $i}) RETURN t.id";
  private static final String SUM =
      "MATCH (c:Counter {id: 1}) UNWIND range(1, 20000) AS x RETURN sum(x * c.tick + $i)";
  private static final String ALERT = "MATCH (p:Parcel) WHERE p.grams + 0 = -1 - $i RETURN p.id";

  @AutoClose
  private final TestNode node =
      new TestNode(
          TestNode.OPTIONS.withPacing(new LiveOptions.Pacing(500, 4_000, 5_000, 16, 2048)));

  private long tick;

  @BeforeEach
  void load() {
    node.commit(counter(), parcels());
  }

  @Test
  void dearGroupsWaitAndSayWhyWhileOthersGetEveryChange() {
    List<Screen> ordinary = watch(ORDINARY, TICK);
    Screen dear = watch(DEAR, SUM).getFirst();

    write(20, true);
    ordinary.forEach(Screen::read);
    dear.read();
    write(40, true);

    assertThat(stats().groupsPaced()).isEqualTo(DEAR);
    assertThat(ordinary)
        .allSatisfy(
            each -> assertThat(each.read()).hasSize(40).allMatch(Response.Delta.class::isInstance));
    List<Response> told = dear.read();
    assertThat(told).filteredOn(Response.Delta.class::isInstance).hasSizeBetween(1, 40 / 3);
    assertThat(told)
        .filteredOn(Response.Lagging.class::isInstance)
        .extracting("member", "isPaced")
        .containsOnly(tuple("panel", true));

    write(100, false);
    node.pass(3000);

    assertThat(stats().groupsPaced()).isZero();
    node.history.checkUnchangedAt(node.revision(), dear.state(1));
  }

  @Test
  void nothingIsPacedWhileTheNodeIsPrompt() {
    watch(ORDINARY, TICK);
    Screen dear = watch(DEAR, SUM).getFirst();

    write(20, false);

    assertThat(dear.read()).hasSize(20).allMatch(Response.Delta.class::isInstance);
  }

  @Test
  void nothingIsPacedWhereAllGroupsAreAlike() {
    Screen dear = watch(DEAR, SUM).getFirst();

    write(20, true);

    assertThat(dear.read()).hasSize(20).allMatch(Response.Delta.class::isInstance);
  }

  @Test
  void aClientKeepsItsDebtWhenItSubscribesAgain() {
    watch(ORDINARY, TICK);
    Screen dear = watch(DEAR, SUM).getFirst();
    write(20, true);

    dear.send(new Request.Unsubscribe(1));
    node.settle();
    assertThat(stats().groupsPaced()).isEqualTo(DEAR - 1);
    dear.subscribe(2, members(SUM, 0));
    node.settle();

    assertThat(dear.state(2).revision()).isEqualTo(node.revision());
    assertThat(stats().groupsPaced()).isEqualTo(DEAR);
  }

  @Test
  void oneClientsManyDearGroupsDoNotMoveTheMedian() {
    watch(60, TICK);
    Screen greedy = node.connect();
    for (int i = 0; i < 100; i++) {
      greedy.subscribe(i + 1, members(SUM.replace("20000", "2000"), i));
    }
    node.settle();

    write(12, true);

    assertThat(stats().groupsPaced()).isBetween(50L, 100L);
  }

  @Test
  void viewsWhoseSievesAreDearLeaveRouting() {
    List<Screen> alerts = watch(20, ALERT);
    node.engine.context.forcedLevel = 1;
    long watches = stats().watches();

    for (int i = 0; i < 20; i++) {
      node.apply(parcels());
      write(1, true);
    }
    long sifts = stats().routing().sifts();
    node.apply(parcels());
    write(1, true);

    assertThat(stats().polls()).isPositive();
    assertThat(stats().watches()).isLessThan(watches);
    assertThat(stats().routing().sifts() - sifts).isLessThan(alerts.size() * PARCELS / 2);

    node.engine.context.forcedLevel = 0;
    node.commit("{'put':['Parcel',7],'set':{'grams':-1}}");
    node.pass(15_000);

    assertThat(alerts.getFirst().rows(1, "panel")).containsExactly(List.of(7L));
    assertThat(stats().watches()).isEqualTo(watches);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void routingThatTakesTooLongDropsTheViewsThatCostIt(boolean isSlow) {
    watch(ORDINARY, QUIET);
    List<Screen> alerts = watch(100, ALERT);
    long advances = stats().advances();
    long sifts = stats().routing().sifts();

    node.millisAReading = isSlow ? 100 : 0;
    node.commit(each(2400, i -> "{'put':['Parcel',%d],'set':{'grams':%d}}".formatted(i, 2398 - i)));

    // The clock has run on, so the shortest pauses are over already.
    assertThat(stats().groupsPaced()).isBetween(isSlow ? 1L : 0L, isSlow ? 100L : 0L);
    node.millisAReading = 0;
    node.pass(3000);
    assertThat(alerts.getFirst().rows(1, "panel")).containsExactly(List.of(2399L));
    assertThat(stats().polls()).as("only a paced view is polled").isEqualTo(isSlow ? 100 : 0);
    assertThat(stats().advances() - advances)
        .as("a poll of each, and then an evaluation that follows the graph")
        .isEqualTo(isSlow ? 2 * alerts.size() : 1);
    assertThat(stats().routing().sifts() - sifts < 2400L * alerts.size()).isEqualTo(isSlow);
  }

  @Test
  void aGapBetweenPushesSavesAdvancesAndIsNoLag() {
    Screen screen = node.connect();
    screen.subscribe(1, members(SUM, 0), 3000);
    node.settle();
    screen.read();
    long advances = stats().advances();

    write(62, false);

    assertThat(screen.read()).hasSize(2).allMatch(Response.Delta.class::isInstance);
    assertThat(screen.state(1).revision()).isGreaterThanOrEqualTo(node.revision() - 3);
    assertThat(stats().advances() - advances).isEqualTo(2 * 2);
    assertThat(stats().groupsPaced()).isZero();

    screen.send(new Request.Sync(1, node.revision()));
    node.settle();

    assertThat(screen.readOnly(Response.Delta.class).revision()).isEqualTo(node.revision());
  }

  @Test
  void aViewIsPolledIfItsChangesCostMoreThanAnEvaluation() {
    Screen screen = node.connect();
    screen.subscribe(1, members(TICK, 0), 1000);
    node.settle();

    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 20; i++) {
        node.commit(counter());
      }
      node.pass(100);
    }

    assertThat(stats().polls()).isPositive();
    assertThat(stats().watches()).isZero();

    node.pass(3000);

    assertThat(screen.rows(1, "panel")).containsExactly(List.of(tick));
    assertThat(stats().watches()).isPositive();
  }

  @Test
  void aParkedMemberAdvancesIfItsPartChangesForAnOpenCut() {
    var lendsAll =
        new LiveOptions.Pacing(1, 0, 5_000, 16, 2048, 128, 2_000, Tuning.small(0).withRows(0, 0));
    try (var other = new TestNode(TestNode.OPTIONS.withPacing(lendsAll))) {
      other.commit(
          "{'put':['Driver',1],'set':{'x':1}},{'put':['Truck',1]},{'put':['Load',1],'set':{'kg':1}}",
          "{'link':[['Driver',1],'DRIVES',['Truck',1]]},{'link':[['Load',1],'ON',['Truck',1]]}");
      String query =
          "MATCH (d:Driver {id: $me})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN d.x, sum(l.kg)";
      Screen screen = other.connect();
      screen.subscribe(1, Map.of("m", new Member(query, Map.of("me", 1L))), 1000);
      other.settle();
      assertThat(other.engine.stats().views()).as("a member and its part").isEqualTo(2);

      other.commit("{'put':['Load',1],'set':{'kg':2}}");
      other.workers.paused = true;
      other.pass(1100);
      other.commit("{'put':['Driver',1],'set':{'x':2}}");
      other.workers.paused = false;
      other.settle();

      assertThat(screen.rows(1, "m")).containsExactly(List.of(1L, 2L));
    }
  }

  @Test
  void aPauseEndsInTenSecondsThoughTheLevelFalls() {
    Screen dear = watch(1, SUM).getFirst();
    node.engine.context.forcedLevel = 20;
    write(3, false);
    assertThat(stats().groupsPaced()).isOne();
    dear.read();

    node.engine.context.forcedLevel = 0.2;
    write(102, false);

    assertThat(dear.read()).anyMatch(Response.Delta.class::isInstance);
  }

  @Test
  void aGapDoesNotExcuseRowsThatAreFarOlder() {
    Screen screen = node.connect();
    screen.subscribe(1, members(SUM, 0), 3000);
    node.settle();
    node.workers.paused = true;
    write(130, false);
    node.workers.paused = false;
    node.settle();
    assertThat(screen.read()).anyMatch(Response.Delta.class::isInstance);
    assertThat(screen.state(1).revision()).isLessThan(node.revision() - 90);

    write(25, false);

    assertThat(screen.read()).hasSize(2).allMatch(Response.Lagging.class::isInstance);
  }

  @Test
  void aViewMayGrowPastTheLimitOfAFirstEvaluationWithinOneGap() {
    String query = "MATCH (j:Job) RETURN sum(reduce(s = 0, x IN range(1, 20000) | s + x * j.id))";
    node.commit("{'put':['Job',0]}");
    Screen screen = node.connect();
    screen.subscribe(1, members(query, 0), 1000);
    node.settle();
    screen.read();

    for (int i = 0; i < 10; i++) {
      int first = i * 100;
      node.commit(each(100, id -> "{'put':['Job',%d]}".formatted(first + id)));
    }
    node.pass(1100);

    assertThat(screen.readOnly(Response.Delta.class).revision()).isEqualTo(node.revision());
  }

  /** Makes a commit in each tick, which the node gets to either at once or only 50 ms later. */
  private void write(int ticks, boolean isLate) {
    for (int i = 0; i < ticks; i++) {
      node.apply(counter());
      node.coordinator.paused = true;
      node.threads.runUntilIdle();
      node.wallMillis += isLate ? 50 : 0;
      node.coordinator.paused = false;
      node.settle();
      node.pass(100);
    }
  }

  private List<Screen> watch(int clients, String query) {
    List<Screen> screens = IntStream.range(0, clients).mapToObj(_ -> node.connect()).toList();
    for (int i = 0; i < clients; i++) {
      screens.get(i).subscribe(1, members(query, i));
    }
    node.settle();
    screens.forEach(Screen::read);
    return screens;
  }

  private static Map<String, Member> members(String query, long i) {
    var panel = new Member(query, Map.of("i", i));
    return query.equals(SUM)
        ? Map.of("cheap", new Member(TICK, Map.of("i", -1 - i)), "panel", panel)
        : Map.of("panel", panel);
  }

  private String counter() {
    return "{'put':['Counter',1],'set':{'tick':%d}}".formatted(++tick);
  }

  private String parcels() {
    return each(PARCELS, i -> "{'put':['Parcel',%d],'set':{'grams':%d}}".formatted(i, tick));
  }

  private static String each(int count, IntFunction<String> change) {
    return IntStream.range(0, count).mapToObj(change).collect(joining(","));
  }

  private LiveStats stats() {
    return node.engine.stats();
  }
}
