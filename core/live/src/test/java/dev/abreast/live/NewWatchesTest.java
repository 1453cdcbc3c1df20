package dev.abreast.live;

import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A view that makes watches on another thread catches up with what was routed meanwhile. */
final class NewWatchesTest {
  /** Every advance goes to the workers, and any two revisions in a batch are merged. */
  private static final LiveOptions OPTIONS =
      TestNode.OPTIONS.withPacing(
          new LiveOptions.Pacing(1, 0, 5_000, 16, 1 << 10, 128, 1, Tuning.DEFAULT));

  @Test
  void aValueThatWentAndCameBackInAMergedBatchIsNeverTakenForTheViewsOwn() {
    try (var node = new TestNode(OPTIONS)) {
      fill(node);
      Screen screen = node.connect();
      String query =
          "MATCH (d:Driver {id: 0})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN d.name, l.kg";
      screen.subscribe(1, Map.of("m", new Member(query)));
      node.settle();
      node.workers.paused = true;
      node.commit("{'link':[['Driver',0],'DRIVES',['Truck',1]]}");

      node.apply(driver("Bo"));
      node.apply(load(1, 20, 1));
      node.commit(driver("Ann"));
      node.commit(driver("Cy"));
      node.workers.paused = false;
      node.settle();

      assertThat(screen.rows(1, "m")).containsExactly(List.of("Cy", 20L));
    }
  }

  @Test
  void aLongCatchingUpTakesTurnsWithTheLongJobsOfTheSlowLane() {
    var pacing = new LiveOptions.Pacing(1, 40, 100, 16, 1 << 12);
    try (var node = new TestNode(TestNode.OPTIONS.withPacing(pacing))) {
      fill(node);
      Screen screen = node.connect();
      String query = "MATCH (:Driver {id: 0})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN l.kg";
      screen.subscribe(1, Map.of("m", new Member(query)));
      screen.subscribe(2, Map.of("m", new Member(query.replace("id: 0", "id: 1"))));
      node.commit("{'put':['Driver',1]}", truck(2, 0), load(2, 5, 2));
      node.commit("{'link':[['Driver',1],'DRIVES',['Truck',2]]}");

      node.workers.paused = true;
      node.commit("{'link':[['Driver',0],'DRIVES',['Truck',1]]}");
      for (int kg = 11; kg <= 2000; kg++) {
        node.commit(load(1, kg, 1));
      }
      node.workers.paused = false;
      node.slowLane.paused = true;
      node.settle();
      assertThat(node.engine.stats().viewsAway()).isOne();

      screen.subscribe(3, Map.of("m", new Member("UNWIND range(1, 300) AS i RETURN sum(i)")));
      node.settle();
      node.slowLane.paused = false;
      while (node.engine.stats().groupsStarting() > 0) {
        assertThat(node.threads.step()).isTrue();
      }
      assertThat(node.engine.stats().slowAdvances()).isPositive();
      assertThat(node.engine.stats().viewsAway()).isOne();

      node.settle();
      assertThat(screen.rows(1, "m")).containsExactly(List.of(2000L));
    }
  }

  @Test
  void aSmallViewThatIsFarBehindStartsOverInPlaceOfALongScan() {
    var pacing = new LiveOptions.Pacing(1, 0, 5_000, 16, 1 << 8, 128, 10, Tuning.DEFAULT);
    try (var node = new TestNode(TestNode.OPTIONS.withPacing(pacing))) {
      fill(node);
      Screen screen = node.connect();
      String query = "MATCH (:Driver {id: 0})-[:DRIVES]->(:Truck)<-[:ON]-(l:Load) RETURN l.kg";
      screen.subscribe(1, Map.of("m", new Member(query)));
      node.commit("{'link':[['Driver',0],'DRIVES',['Truck',9]]}");

      node.workers.paused = true;
      node.commit("{'link':[['Driver',0],'DRIVES',['Truck',1]]}", truck(2, 0));
      node.commit(load(1, 20, 1));
      for (int kg = 1; kg <= 10_000; kg++) {
        node.commit(load(2, kg, 2));
      }
      node.workers.paused = false;
      node.slowLane.paused = true;
      node.settle();

      // A scan would take a dozen slices.
      node.threads.pools().forEach(pool -> pool.paused = pool != node.slowLane);
      node.threads.run(1);
      node.threads.pools().forEach(pool -> pool.paused = pool == node.slowLane);
      node.settle();
      assertThat(screen.rows(1, "m")).hasSize(4).contains(List.of(20L));
    }
  }

  @Test
  void aSmallFirstEvaluationThatEndsLateWaitsForNoScanAndDoesNotStartOverForEver() {
    var pacing = new LiveOptions.Pacing(500, 4_000, 5_000, 16, 1 << 8, 128, 10, Tuning.DEFAULT);
    try (var node = new TestNode(TestNode.OPTIONS.withPacing(pacing))) {
      fill(node);
      node.commit(truck(2, 0));
      Screen screen = node.connect();
      String query = "MATCH (:Truck {id: 1})<-[:ON]-(l:Load) RETURN l.kg";
      screen.subscribe(1, Map.of("m", new Member(query)));
      while (node.engine.stats().viewsAway() == 0) {
        assertThat(node.threads.step()).isTrue();
      }

      giveTheSlowLaneALateTurn(node);
      assertThat(node.engine.stats().groupsStarting()).isZero();
      assertThat(screen.rows(1, "m")).containsExactly(List.of(10L));

      for (int turn = 0; turn < 20; turn++) {
        giveTheSlowLaneALateTurn(node);
      }
      node.commit(load(1, 20, 1));
      assertThat(screen.rows(1, "m")).containsExactly(List.of(20L));
    }
  }

  /** It does only the tasks that it has, after more changes than are kept as recent. */
  private static void giveTheSlowLaneALateTurn(TestNode node) {
    node.slowLane.paused = true;
    for (int kg = 1; kg <= 1000; kg++) {
      node.commit(load(2, kg, 2));
    }
    node.threads.pools().forEach(pool -> pool.paused = pool != node.slowLane);
    node.settle();
    node.threads.pools().forEach(pool -> pool.paused = pool == node.slowLane);
    node.settle();
  }

  /** A truck with several loads keeps that hop out of a chain, so each truck needs a new watch. */
  private static void fill(TestNode node) {
    node.commit(driver("Ann"), truck(1, 0), load(1, 10, 1));
    node.commit(truck(9, 0), load(7, 1, 9), load(8, 1, 9), load(9, 1, 9));
  }

  private static String driver(String name) {
    return "{'put':['Driver',0],'set':{'name':'%s'}}".formatted(name);
  }
}
