package dev.abreast.live;

import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Revisions are routed on other threads, ahead of the coordinator or behind it. */
final class SweepTest {
  private static final Map<String, Member> LOADS =
      Map.of(
          "m",
          new Member("MATCH (:Driver {id: 0})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN l.kg"));

  @AutoClose private final TestNode node = new TestNode();
  private final Screen screen = node.connect();

  @Test
  void aWatchThatIsMadeAfterItsChangeWasSweptStillHearsOfIt() {
    fill();
    node.commit(drives(9));
    screen.subscribe(1, LOADS);
    node.settle();

    // The sweep of the load's change ends while the view that will watch it is being evaluated.
    Screen late = node.connect();
    late.subscribe(
        1, Map.of("m", new Member("MATCH (:Truck {id: 9})<-[:ON]-(l:Load) RETURN l.kg")));
    while (node.engine.stats().viewsAway() == 0) {
      assertThat(node.threads.step()).isTrue();
    }
    node.slowLane.paused = true;
    node.coordinator.paused = true;
    node.commit(load(7, 5, 9));
    node.slowLane.paused = false;
    node.settle();
    node.coordinator.paused = false;
    node.settle();

    assertThat(late.rows(1, "m")).containsExactlyInAnyOrder(List.of(1L), List.of(1L), List.of(5L));
  }

  @Test
  void aGroupStartsAtNoOlderARevisionThanTheGraphHad() {
    fill();
    screen.subscribe(1, LOADS);
    node.settle();

    node.routers.paused = true;
    node.commit(drives(1));
    Screen second = node.connect();
    second.subscribe(1, LOADS);
    node.settle();
    assertThat(node.engine.stats().groupsStarting()).isOne();

    node.routers.paused = false;
    node.settle();
    assertThat(second.rows(1, "m")).containsExactly(List.of(10L));
  }

  @Test
  void theNodeLagsWhileRoutingStallsThoughTheCoordinatorTakesItsTurns() {
    fill();
    screen.subscribe(1, LOADS);
    node.settle();

    node.routers.paused = true;
    node.commit(drives(1));
    node.pass(2000);
    assertThat(node.engine.lagMillis()).isEqualTo(2000);

    node.routers.paused = false;
    node.settle();
    assertThat(node.engine.lagMillis()).isZero();
  }

  @Test
  void aLateCoordinatorRoutesNothingAgain() {
    fill();
    node.commit(drives(1));
    screen.subscribe(1, LOADS);
    node.settle();

    node.coordinator.paused = true;
    int commits = TestNode.OPTIONS.pacing().mergedRevisions() + 10;
    for (int kg = 1; kg <= commits; kg++) {
      node.commit(load(1, kg, 1));
    }
    long events = node.engine.stats().routing().events();
    node.coordinator.paused = false;
    node.settle();

    assertThat(node.engine.stats().routing().events()).isEqualTo(events);
    assertThat(screen.rows(1, "m")).containsExactly(List.of((long) commits));
  }

  private void fill() {
    node.commit("{'put':['Driver',0]}", truck(1, 0), load(1, 10, 1));
    node.commit(truck(9, 0), load(7, 1, 9), load(8, 1, 9), load(9, 1, 9));
  }

  private static String drives(int truck) {
    return "{'link':[['Driver',0],'DRIVES',['Truck',%d]]}".formatted(truck);
  }
}
