package dev.abreast.live;

import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.loads;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Views that reach one vertex share what follows it, and a view follows the graph's growth. */
final class SharingTest {
  private static final int DRIVERS = 50;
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
