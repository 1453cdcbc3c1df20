package dev.abreast.live;

import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.loads;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.ViewCost;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that reach one vertex share what follows it, and a view follows the graph's growth. */
final class SharingTest {
  private static final int DRIVERS = 50;
  private static final LiveOptions SMALL =
      new LiveOptions(1000, 1 << 28, 1 << 20, 200_000_000, LiveOptions.Pacing.DEFAULT);
  private static final String WEIGHT =
      "MATCH (:Driver {id: $me})-[:DRIVES]->(t:Truck)<-[:ON]-(l:Load) RETURN sum(l.kg) AS kg";

  @Test
  void driversOfOneTruckShareItsTotalUntilTheLastHasGone() {
    try (var node = twoTrucks()) {
      List<Screen> screens = IntStream.range(0, DRIVERS).mapToObj(me -> watch(node, me)).toList();
      node.commit(load(0, 1000, 1));

      assertThat(screens)
          .allSatisfy(screen ->
              assertThat(screen.rows(1, "m")).containsExactly(List.of(1000L + 499 * 500 / 2)));
      assertThat(shapes(node))
          .filteredOn(ViewCost::isPart)
          .extracting(ViewCost::views)
          .containsExactly(1);

      screens.forEach(Screen::close);
      node.pass(31_000);
      assertThat(node.engine.stats().views()).isZero();
      assertThat(node.engine.stats().watches()).isZero();
    }
  }

  @Test
  void aChainThatSkipsLeavesHearsOfTheFirstLeafWithAChild() {
    try (var node = twoTrucks()) {
      Screen screen = node.connect();
      screen.subscribe(
          1,
          Map.of("m", new Member("MATCH (:Truck {id: 1})<-[:ON*]-(l:Load) RETURN count(l) AS n")));

      node.commit("{'put':['Load',-1]}", "{'link':[['Load',-1],'ON',['Load',0]]}");

      assertThat(screen.rows(1, "m")).containsExactly(List.of(501L));
    }
  }

  @Test
  void aDriverWhoChangesTrucksSeesTheOtherTotalAtThatRevision() {
    try (var node = twoTrucks()) {
      Screen screen = watch(node, 0);
      screen.read();

      node.commit(leaves(0, 1), drives(0, 2), load(500, 0, 2));

      assertThat(screen.read()).hasSize(1);
      assertThat(screen.rows(1, "m")).containsExactly(List.of(1500L * 499 / 2));
    }
  }

  @Test
  void aDriverWhoBrieflyTakesATruckWhoseTotalIsBehindLetsGoOfIt() {
    try (var node = twoTrucks()) {
      node.commit(leaves(1, 1), drives(1, 2));
      Screen screen = watch(node, 0);
      watch(node, 1);
      node.workers.paused = true;
      node.commit(loads(1000, 2000, 2));

      node.commit(leaves(0, 1), drives(0, 2));
      node.commit(leaves(0, 2));
      watch(node, 0);
      node.workers.paused = false;
      node.settle();

      assertThat(screen.rows(1, "m")).containsExactly(List.of(0L));
    }
  }

  @Test
  void aTotalWhoseLoadsHaveAllLostTheirWeightsTakesNewOnes() {
    try (var node = twoTrucks()) {
      Screen screen = node.connect();
      String query =
          "MATCH (d:Driver {id: $me})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN d.id, sum(l.kg)";
      screen.subscribe(1, Map.of("m", new Member(query, Map.of("me", 0L))));
      node.settle();
      node.commit(truck(3, 0), load(1000, 5, 3), leaves(0, 1), drives(0, 3));

      node.commit("{'put':['Load',1000],'set':{'kg':null}}");
      node.commit(load(1001, 7, 3));

      assertThat(screen.rows(1, "m")).containsExactly(List.of(0L, 7L));
    }
  }

  @Test
  void aGroupThatComesJustAsItsMembersPartIsRefusedIsRefusedToo() {
    var parity = Map.of("m", new Member("MATCH ()-[r]->() RETURN count(r) % 2"));
    try (var node = new TestNode()) {
      List<Screen> screens = List.of(node.connect(), node.connect());
      node.coordinator.paused = true;
      screens.getFirst().subscribe(1, parity);
      node.settle();
      node.coordinator.paused = false;
      node.slowLane.paused = true;
      node.settle();
      node.coordinator.paused = true;
      node.slowLane.paused = false;
      screens.getLast().subscribe(1, parity);
      node.settle();
      node.engine.context.memory.charge(0, TestNode.OPTIONS.memoryBytes());
      node.coordinator.paused = false;
      node.settle();

      for (Screen screen : screens) {
        assertThat(screen.read())
            .extracting(Object::getClass)
            .containsExactly(Response.Subscribed.class, Response.Refused.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewsWhosePartIsTooLargeDoWithoutIt(boolean isLargeAtFirst) {
    try (var node = smallNode()) {
      writeNotes(node, isLargeAtFirst ? 2000 : 1);
      List<Screen> screens = watchNotes(node, "l.kg = $kg");
      screens.getFirst().close();
      node.settle();
      writeNotes(node, 2001);

      for (int kg = 1; kg < DRIVERS; kg++) {
        assertThat(screens.get(kg).isWatching(1)).isTrue();
        assertThat(screens.get(kg).rows(1, "m")).containsExactly(List.of(kg + "x".repeat(2001)));
      }
      screens.stream().skip(1).forEach(Screen::close);
      node.pass(31_000);
      assertThat(node.engine.stats().views()).isZero();
    }
  }

  @Test
  void aViewIsNotRefusedForTheMemoryOfThePartThatItHasLost() {
    try (var node = new TestNode(LiveOptions.forHeap(8 << 20))) {
      writeNotes(node, 2000);
      node.engine.context.memory.charge(0, node.engine.context.options.memoryBytes() / 16 * 11);

      Screen screen = watchNote(node, "l.kg = $kg", 7);
      node.settle();

      assertThat(screen.isWatching(1)).isTrue();
      assertThat(screen.rows(1, "m")).containsExactly(List.of(7 + "x".repeat(2000)));
    }
  }

  @Test
  void onlyAFewOfThemTryIfTheyAreTooLargeToo() {
    try (var node = smallNode()) {
      writeNotes(node, 1);
      List<Screen> screens = watchNotes(node, "l.kg >= $kg");
      long advances = node.engine.stats().advances();

      writeNotes(node, 2000);

      assertThat(screens).noneMatch(screen -> screen.isWatching(1));
      assertThat(node.engine.stats().advances() - advances).isBetween(2L, 10L);
      assertThat(node.engine.stats().views()).isZero();
    }
  }

  @Test
  void aViewThatEndsUntriedIsNotCalledTooExpensive() {
    try (var node = smallNode()) {
      writeNotes(node, 1);
      watchNotes(node, "l.kg >= $kg");
      Screen cheap = watchNote(node, "l.kg >= $kg", 999);
      node.settle();

      writeNotes(node, 2000);

      assertThat(cheap.read().getLast())
          .isInstanceOfSatisfying(
              Response.Refused.class,
              refused -> assertThat(refused.failure().code().isTransient()).isTrue());
      Screen again = watchNote(node, "l.kg >= $kg", 999);
      node.settle();
      assertThat(again.rows(1, "m")).hasSize(1);
    }
  }

  @Test
  void viewsThatComeBackAndRunAwayAgainAreSentAwayOnlyOnceInAWhile() {
    try (var node = smallNode()) {
      writeNotes(node, 2000);

      assertThat(endsOfACrowd(node)).contains(ErrorCode.OVERLOADED);
      assertThat(endsOfACrowd(node)).containsOnly(ErrorCode.TOO_EXPENSIVE);
      node.pass(11 * 60_000);
      assertThat(endsOfACrowd(node)).contains(ErrorCode.OVERLOADED);
    }
  }

  private static List<ErrorCode> endsOfACrowd(TestNode node) {
    return watchNotes(node, "l.kg >= $kg").stream()
        .map(screen -> ((Response.Refused) screen.read().getLast()).failure().code())
        .toList();
  }

  @Test
  void othersWhoseValuesAreTooLargeDoNotEndAViewUntried() {
    String query = WEIGHT.replace("l.kg", "size(range(1, l.kg / 1000))");
    try (var node = twoTrucks()) {
      List<Screen> screens = new ArrayList<>();
      for (long me = 0; me < 10; me++) {
        screens.add(node.connect());
        screens.getLast().subscribe(1, Map.of("m", new Member(query, Map.of("me", me))));
        node.settle();
      }
      assertThat(shapes(node)).anyMatch(ViewCost::isPart);

      node.commit(leaves(9, 1), "{'put':['Load',0],'set':{'kg':20000000000}}");

      assertThat(screens.subList(0, 9)).noneMatch(screen -> screen.isWatching(1));
      assertThat(screens.get(9).isWatching(1)).isTrue();
      assertThat(screens.get(9).rows(1, "m")).containsExactly(List.of(0L));
    }
  }

  /** The first to try is cheap, since its bound leaves it one load. */
  @Test
  void oneThatIsCheapDoesNotLetAllTheOthersTry() {
    try (var node = smallNode()) {
      writeNotes(node, 1);
      Screen cheap = watchNote(node, "l.kg >= $kg", 999);
      node.settle();
      List<Screen> screens = watchNotes(node, "l.kg >= $kg");
      long advances = node.engine.stats().advances();

      writeNotes(node, 2000);

      assertThat(cheap.rows(1, "m")).containsExactly(List.of(999 + "x".repeat(2000)));
      assertThat(screens).noneMatch(screen -> screen.isWatching(1));
      assertThat(node.engine.stats().advances() - advances).isLessThan(DRIVERS / 2);
    }
  }

  @Test
  void aFewThatAreTooLargeAmongManyCheapOnesEndAlone() {
    try (var node = smallNode()) {
      writeNotes(node, 1);
      List<Screen> screens = new ArrayList<>();
      for (int i = 1; i <= 200; i++) {
        screens.add(watchNote(node, "l.kg >= $kg", i % 40 == 0 ? i : 999 + i));
        node.settle();
      }

      writeNotes(node, 2000);

      assertThat(screens).filteredOn(screen -> screen.isWatching(1)).hasSize(195);
    }
  }

  @Test
  void newViewsThatLoseTheirPartDoNotStartOnAFullNode() {
    long memoryBytes = 8 << 20;
    try (var node =
        new TestNode(
            new LiveOptions(1000, memoryBytes, 1 << 20, 200_000_000, LiveOptions.Pacing.DEFAULT))) {
      writeNotes(node, 2000);

      List<Screen> screens =
          IntStream.range(0, 100).mapToObj(i -> watchNote(node, "l.kg >= $kg", 850 + i)).toList();
      node.settle();

      assertThat(screens).anyMatch(screen -> screen.isWatching(1));
      // The last four were admitted while there was room, and each has up to 150 notes.
      assertThat(node.engine.stats().memoryBytes()).isLessThan(memoryBytes + 4 * 150 * 2100);
    }
  }

  /** Some come, some leave, and writes go on, while the part outgrows its limit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void viewsLoseTheirPartAtAnyMoment(int seed) {
    var random = new Random(seed);
    try (var node = new TestNode(random, SMALL, GraphOptions.DEFAULT)) {
      writeNotes(node, 1);
      List<Screen> screens = new ArrayList<>();
      for (int step = 0; step < 60; step++) {
        screens.add(watchNote(node, "l.kg = $kg", random.nextInt(20)));
        if (random.nextInt(4) == 0) {
          screens.remove(random.nextInt(screens.size())).close();
        }
        node.apply(
            step % 20 == 10 ? notes(step == 30 ? 1 : 2000) : new String[] {note(step % 20, step)});
        node.threads.run(random.nextInt(40));
      }
      node.settle();

      assertThat(screens).allMatch(screen -> screen.isWatching(1));
      screens.forEach(each -> node.history.checkUnchangedAt(node.revision(), each.state(1)));
    }
  }

  private static TestNode smallNode() {
    return new TestNode(SMALL);
  }

  private static void writeNotes(TestNode node, int length) {
    node.commit(notes(length));
  }

  private static String[] notes(int length) {
    return IntStream.range(0, 1000).mapToObj(kg -> note(kg, length)).toArray(String[]::new);
  }

  private static String note(int kg, int length) {
    return "{'put':['Load',%1$d],'set':{'kg':%1$d,'note':'%1$d%2$s'}}"
        .formatted(kg, "x".repeat(length));
  }

  private static List<Screen> watchNotes(TestNode node, String condition) {
    List<Screen> screens =
        IntStream.range(0, DRIVERS).mapToObj(kg -> watchNote(node, condition, kg)).toList();
    node.settle();
    return screens;
  }

  /** The part reads every load's note. */
  private static Screen watchNote(TestNode node, String condition, long kg) {
    // A plain DISTINCT would be found to be needless, and then nothing would be shared.
    String query = "MATCH (l:Load) WITH l, sum(l.kg) AS kg WHERE " + condition + " RETURN l.note";
    Screen screen = node.connect();
    screen.subscribe(1, Map.of("m", new Member(query, Map.of("kg", kg))));
    return screen;
  }

  @Test
  void aViewThatOpenedOnAnEmptyGraphIsPlannedAgain() {
    try (var node = new TestNode()) {
      Screen screen = watch(node, 0);
      fill(node);
      assertThat(shapes(node)).noneMatch(ViewCost::isPart);

      node.pass(3000);

      assertThat(shapes(node)).anyMatch(ViewCost::isPart);
      assertThat(screen.rows(1, "m")).containsExactly(List.of(499L * 500 / 2));
    }
  }

  private static TestNode twoTrucks() {
    var node = new TestNode();
    fill(node);
    return node;
  }

  private static void fill(TestNode node) {
    node.commit(truck(1, 0), truck(2, 0));
    node.commit(loads(0, 500, 1));
    node.commit(loads(500, 1000, 2));
    node.commit(
        IntStream.range(0, DRIVERS)
            .mapToObj(me -> "{'put':['Driver',%d]},".formatted(me) + drives(me, 1))
            .toArray(String[]::new));
  }

  private static String drives(int driver, int truck) {
    return "{'link':[['Driver',%d],'DRIVES',['Truck',%d]]}".formatted(driver, truck);
  }

  private static String leaves(int driver, int truck) {
    return "{'unlink':[['Driver',%d],'DRIVES',['Truck',%d]]}".formatted(driver, truck);
  }

  private static Screen watch(TestNode node, long driver) {
    Screen screen = node.connect();
    screen.subscribe(1, Map.of("m", new Member(WEIGHT, Map.of("me", driver))));
    node.settle();
    return screen;
  }

  private static List<ViewCost> shapes(TestNode node) {
    var shapes = new ArrayList<ViewCost>();
    node.engine.mostExpensive(10, ranking -> shapes.addAll(ranking.shapes()));
    node.settle();
    return shapes;
  }
}
