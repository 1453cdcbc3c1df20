package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import dev.abreast.view.operator.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One cause wakes many views or groups, and the coordinator takes them in slices. */
final class BurstTest {
  private static final int CROWD = 600;
  private static final int DRIVERS = 24;
  private static final int TRUCKS = 12;
  private static final LiveOptions SMALL_SLICES =
      TestNode.OPTIONS.withPacing(new LiveOptions.Pacing(500, 400, 5_000, 4, 1 << 10));

  private static final String OWN_VIEW = "MATCH (h:Hub {id: 0}) RETURN h.n + $i";
  private static final String ONE_VIEW = "MATCH (h:Hub {id: 0}) RETURN h.n";
  private static final String ONE_PART =
      "MATCH (h:Hub) WITH h.id AS id, sum(h.n) AS n WHERE n > -$i RETURN n";

  private static final List<String> MEMBERS =
      List.of(
          OWN_VIEW,
          ONE_VIEW,
          ONE_PART,
          "MATCH (h:Hub {id: 0}) RETURN h.n > $i % 4",
          "MATCH (d:Driver {id: $i}) RETURN d.x",
          "MATCH (d:Driver {id: $i}) RETURN d.x + timestamp() / 300",
          "MATCH (:Driver {id: $i})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN sum(l.kg)",
          "MATCH (d:Driver {id: $i})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN d.x, max(l.kg)");

  @ParameterizedTest
  @ValueSource(strings = {OWN_VIEW, ONE_VIEW, ONE_PART})
  void aLaterCommitPassesABurstWhoseGroupsStillSayWhenItBegan(String query) {
    try (var node = new TestNode(SMALL_SLICES)) {
      node.commit(hub(0), set("Driver", 0, "x", 0));
      Screen crowd = crowd(node, query);
      Screen quiet = node.connect();
      quiet.subscribe(1, Map.of("m", member("MATCH (d:Driver {id: $i}) RETURN d.x", 0)));
      node.settle();
      node.workers.isQuick = true;

      node.apply(set("Other", 0, "x", 0));
      node.apply(hub(1));
      long hot = node.revision();
      takeOneTurn(node);
      node.apply(set("Driver", 0, "x", 1));
      takeOneTurn(node);

      assertThat(quiet.rows(1, "m")).containsExactly(List.of(1L));
      List<Response> pushes = new ArrayList<>(crowd.read());
      assertThat(pushes).hasSizeLessThan(CROWD / 2);
      node.settle();
      pushes.addAll(crowd.read());
      assertThat(pushes).hasSize(CROWD).allMatch(push -> ((Response.Delta) push).first() == hot);
    }
  }

  @Test
  void groupsThatWaitInABurstAreToldThatTheyLagUntilItEndsEvenIfNothingChanged() {
    try (var node = new TestNode(SMALL_SLICES)) {
      node.commit(hub(0));
      Screen crowd = crowd(node, "MATCH (h:Hub) RETURN count(h.n + $i)");
      node.workers.paused = true;

      node.commit(hub(1));
      node.pass(1600);
      assertThat(crowd.read())
          .hasSizeGreaterThan(CROWD / 2)
          .hasOnlyElementsOfType(Response.Lagging.class);

      node.workers.paused = false;
      node.settle();
      node.pass(1600);
      assertThat(crowd.read()).isEmpty();
    }
  }

  @Test
  void theBurstOfAHeavyClientHoldsNoViewOfAnother() {
    try (var node = new TestNode(SMALL_SLICES)) {
      node.commit(hub(0));
      crowd(node, OWN_VIEW);
      IntStream.rangeClosed(1, 3).forEach(n -> node.commit(hub(n)));
      List<Screen> others = List.of(node.connect(), node.connect());
      for (int i = 0; i < others.size(); i++) {
        others.get(i).subscribe(1, Map.of("m", member(OWN_VIEW, -1 - i)));
      }
      node.settle();
      node.workers.paused = true;

      node.commit(hub(10));

      assertThat(others.get(0).rows(1, "m")).containsExactly(List.of(9L));
      assertThat(others.get(1).rows(1, "m")).containsExactly(List.of(8L));
      node.workers.paused = false;
    }
  }

  @Test
  void thePartsThatAHugeCommitWakesLeaveTheWorkersToOtherCommitsToo() {
    try (var node = new TestNode(SMALL_SLICES)) {
      node.bulk = node.threads.pool(2);
      node.commit(hub(0), set("Depot", 0, "n", 0));
      crowd(node, OWN_VIEW);
      Screen withParts = node.connect();
      String ownPart = "MATCH (d:Depot) WITH d.id AS id, sum(d.n + $j) AS n WHERE n > $i RETURN n";
      for (long j = 1; j <= DRIVERS; j++) {
        withParts.subscribe(j, Map.of("m", new Member(ownPart, Map.of("i", 0L, "j", j))));
      }
      node.settle();
      withParts.read();
      node.workers.paused = true;

      node.commit(hub(1), set("Depot", 0, "n", 1));

      assertThat(withParts.read()).hasSize(DRIVERS);
      node.workers.paused = false;
    }
  }

  @Test
  void aDearViewThatManyGroupsSharePassesThoseThatWaitForTheWorkers() {
    try (var node = new TestNode(SMALL_SLICES)) {
      node.commit(hub(0), each(CROWD, i -> set("Driver", i, "x", 0)));
      crowd(node, "MATCH (d:Driver {id: $i}) RETURN d.x");
      Screen sharers = node.connect();
      var dear = new Member("MATCH (h:Hub {id: 0}) UNWIND range(1, 2000) AS i RETURN sum(i * h.n)");
      IntStream.rangeClosed(1, DRIVERS).forEach(i -> sharers.subscribe(i, Map.of("m", dear)));
      node.settle();
      sharers.read();
      node.workers.paused = true;
      IntStream.rangeClosed(1, DRIVERS).forEach(i -> node.apply(set("Driver", i, "x", 1)));
      node.settle();
      IntStream.rangeClosed(1, TRUCKS).forEach(i -> node.apply(set("Driver", DRIVERS + i, "x", 1)));
      node.commit(hub(1));

      node.threads.pools().forEach(pool -> pool.paused = pool != node.workers);
      node.threads.run(1);
      node.threads.pools().forEach(pool -> pool.paused = pool == node.workers);
      node.settle();

      assertThat(sharers.read()).hasSize(DRIVERS);
    }
  }

  @Test
  void aBurstEndsThoughEveryTurnHasANewCommit() {
    try (var node = new TestNode(SMALL_SLICES)) {
      node.commit(hub(0));
      Screen crowd = crowd(node, OWN_VIEW);
      node.workers.isQuick = true;

      for (int n = 1; n <= 200; n++) {
        node.apply(hub(n));
        takeOneTurn(node);
      }

      for (int i = 1; i <= CROWD; i++) {
        assertThat(crowd.state(i).revision()).isGreaterThan(node.revision() - 150);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("dev.abreast.live.RandomSharingTest#seeds")
  void everyPushEqualsTheOracleHoweverBurstsOverlap(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var pacing =
        new LiveOptions.Pacing(
            1L << random.nextInt(2, 10),
            random.nextInt(100, 600),
            1L << random.nextInt(4, 11),
            random.nextInt(1, 4),
            1 << random.nextInt(4, 12),
            random.nextInt(1, 5),
            random.nextInt(1, 20),
            Tuning.small(random.nextInt()));
    try (var node =
        new TestNode(random, TestNode.OPTIONS.withPacing(pacing), GraphOptions.DEFAULT)) {
      IntStream.range(0, DRIVERS).forEach(driver -> node.apply(drives(driver, driver % TRUCKS)));
      node.commit(hub(0), everyLoad(random));
      List<Screen> screens = new ArrayList<>();
      IntStream.range(0, DRIVERS).forEach(_ -> screens.add(watch(node, random)));
      node.settle();

      int pace = 1 << random.nextInt(1, 7);
      for (int step = 0; step < 120; step++) {
        node.workers.isQuick = random.nextInt(4) == 0;
        disturb(node, screens, random);
        node.threads.run(random.nextInt(pace));
      }
      node.threads.pools().forEach(pool -> pool.paused = false);
      node.settle();

      // A group that starts while the coordinator is stalled may be refused, but most must be
      // checked.
      assertThat(screens)
          .filteredOn(screen -> screen.isWatching(1))
          .hasSizeGreaterThan(DRIVERS / 2);
      for (Screen screen : screens) {
        if (screen.isWatching(1)) {
          node.history.checkUnchangedAt(node.revision(), screen.state(1));
        } else {
          var refused = (Response.Refused) screen.read().getLast();
          assertThat(refused.failure().message()).contains("cannot keep");
        }
      }
      long notices = node.engine.stats().laggingNotices();
      node.pass(2000);
      assertThat(node.engine.stats().laggingNotices()).as("notices at rest").isEqualTo(notices);
    }
  }

  private static void disturb(TestNode node, List<Screen> screens, Random random) {
    node.wallMillis += random.nextInt(10);
    int driver = random.nextInt(DRIVERS);
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> node.apply(hub(random.nextInt(4)));
      case 3, 4 -> node.apply(everyLoad(random));
      case 5 -> node.apply(each(DRIVERS, i -> set("Driver", i, "x", random.nextInt(2))));
      case 6, 7 -> node.apply(drives(driver, random.nextInt(TRUCKS)));
      case 8 -> screens.set(driver, watch(node, random)).close();
      case 9 -> node.tick();
      case 10 -> node.threads.pools().forEach(pool -> pool.paused = random.nextInt(6) == 0);
      case 11, 12 -> node.apply(set("Load", random.nextInt(TRUCKS), "kg", random.nextInt(3)));
      default -> node.apply(set("Driver", driver, "x", random.nextInt(2)));
    }
  }

  private static Screen watch(TestNode node, Random random) {
    Map<String, Member> members = new HashMap<>();
    int driver = random.nextInt(DRIVERS);
    for (int i = random.nextInt(4); i >= 0; i--) {
      members.put("m" + i, member(MEMBERS.get(random.nextInt(MEMBERS.size())), driver));
    }
    Screen screen = node.connect();
    screen.subscribe(1, members);
    return screen;
  }

  private static Screen crowd(TestNode node, String query) {
    Screen crowd = node.connect();
    for (int i = 1; i <= CROWD; i++) {
      crowd.subscribe(i, Map.of("m", member(query, i)));
    }
    node.settle();
    crowd.read();
    return crowd;
  }

  /**
   * Routes what is new. Then it runs one turn of the coordinator, and all that follows from it on
   * other threads.
   */
  private static void takeOneTurn(TestNode node) {
    node.threads.pools().forEach(pool -> pool.paused = pool != node.routers);
    node.threads.runUntilIdle();
    node.threads.pools().forEach(pool -> pool.paused = pool != node.coordinator);
    node.workers.paused = false;
    node.threads.step();
    node.threads.pools().forEach(pool -> pool.paused = pool == node.coordinator);
    node.threads.runUntilIdle();
    node.coordinator.paused = false;
  }

  private static Member member(String query, long i) {
    return new Member(query, query.contains("$i") ? Map.of("i", i) : Map.of());
  }

  private static String hub(int n) {
    return set("Hub", 0, "n", n);
  }

  private static String everyLoad(Random random) {
    return each(
        TRUCKS,
        i ->
            set("Load", i, "kg", random.nextInt(3))
                + ",{'put':['Truck',%1$d]},{'link':[['Load',%1$d],'ON',['Truck',%1$d]]}"
                    .formatted(i));
  }

  private static String drives(int driver, int truck) {
    return ("{'put':['Driver',%1$d]},{'put':['Truck',%2$d]},{'unlink':[['Driver',%1$d],'DRIVES',null]},"
            + "{'link':[['Driver',%1$d],'DRIVES',['Truck',%2$d]]}")
        .formatted(driver, truck);
  }

  private static String set(String label, int id, String property, int value) {
    return "{'put':['%s',%d],'set':{'%s':%d}}".formatted(label, id, property, value);
  }

  private static String each(int count, IntFunction<String> change) {
    return IntStream.range(0, count).mapToObj(change).collect(Collectors.joining(","));
  }
}
