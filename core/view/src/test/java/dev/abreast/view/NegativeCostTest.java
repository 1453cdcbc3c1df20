package dev.abreast.view;

import static dev.abreast.view.Roads.ROUTE;
import static dev.abreast.view.Roads.between;
import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.value.Costs;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.terms.ViewKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The route is in one corner of the grid, and the road that goes wrong is in the opposite one. */
class NegativeCostTest {
  private static final int SIDE = 30;
  private static final int FAR = SIDE * SIDE - 1;

  private static Member route(String step) {
    return between(
        "MATCH p = ANY CHEAPEST (:Depot {id: $from}) (()-[r:ROAD]->(stop) "
            + step
            + ")+ (:Depot {id: $to}) RETURN length(p)",
        0,
        2);
  }

  private static void assertFails(Roads roads, Watched watched, Member member, boolean fails) {
    assertThat(List.of(watched.catchUp(), roads.read(member)))
        .allSatisfy(result ->
            assertThat(result.failure()).isEqualTo(fails ? Costs.NEGATIVE.failure() : null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COST r.km",
        "COST 2 * r.km + 1",
        "COST 10 - (5 - r.km)",
        "COST r[toLower('KM')]",
        "COST r.km + sign(timestamp() - r.km)",
        "WHERE r.km > -100 COST r.km",
        "WHERE EXISTS { (stop)-->() } COST r.km"
      })
  void aNegativeCostFarFromTheRouteFailsItUntilItIsMended(String step) {
    try (Roads roads = new Roads(SIDE, 9)) {
      Member member = route(step);
      Watched watched = roads.watch(member);
      assertFails(roads, watched, member, false);
      roads.commit(road(FAR, FAR - 1, -40L), road(FAR - 1, FAR, -40.5));
      assertFails(roads, watched, member, true);
      roads.commit(road(FAR, FAR - 1, 4L));
      assertFails(roads, watched, member, true);
      roads.commit(Warehouse.unlink(depot(FAR - 1), "ROAD", depot(FAR)));
      assertFails(roads, watched, member, false);
      watched.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a:Depot {id: $auth.home})-[r:ROAD COST r.km]->+(b:Depot {id: 5})",
        "(a:Depot {id: $auth.home})-[r:ROAD COST r.km]-+(b)",
        "(a:Depot {id: $auth.home})-[r:ROAD WHERE r.km > -3 COST r.km]->{1,3}(b)",
        "(a)-[r:ROAD COST r.km]->*(b:Depot {id: $auth.home})"
      })
  void underAPolicyOnlyAVisibleNegativeCostFails(String pattern) {
    var written =
        new Member(
            "MATCH p = ANY CHEAPEST " + pattern + " RETURN a.id, b.id, p", Map.of("auth.home", 0L));
    var policies = new Policies(Map.of(), Map.of("ROAD", "this.km <> -1"));
    Member member = policies.applyTo(written, Policies.Use.NAMED);
    var random = new Random(1);
    var naive = new NaiveStore();
    int spared = 0;
    int failed = 0;
    try (Roads roads = new Roads(0, 9)) {
      Watched watched = roads.watch(member);
      Map<List<Integer>, Long> costs = new HashMap<>();
      for (int i = 0; i < 1500; i++) {
        List<Integer> ends = List.of(random.nextInt(8), random.nextInt(8));
        boolean links = i < 8 || random.nextInt(8) == 0;
        long km = random.nextInt(12) - 2L;
        Change change =
            i < 8
                ? Roads.setClosed(i, false)
                : links
                    ? road(ends.getFirst(), ends.getLast(), km)
                    : Warehouse.unlink(depot(ends.getFirst()), "ROAD", depot(ends.getLast()));
        costs.put(ends, links && i >= 8 ? km : 0);
        roads.commit(change);
        naive.apply(1000, Commit.of(change));
        MemberResult expected = NaiveEvaluator.evaluate(member, naive.newest());
        assertThat(watched.catchUp().toMemberResult()).isEqualTo(expected);
        assertThat(roads.read(member).toMemberResult()).isEqualTo(expected);
        if (expected instanceof Rows rows) {
          spared += !rows.rows().isEmpty() && costs.containsValue(-1L) ? 1 : 0;
        } else {
          failed++;
        }
      }
      watched.close();
    }
    assertThat(List.of(spared, failed)).allMatch(count -> count > 0);
  }

  @Test
  void aLowerBoundOfMinusInfinityHidesNoNegativeCost() {
    try (Roads roads = new Roads(SIDE, 9)) {
      Member member =
          new Member(
              route("WHERE r.km > $least COST r.km").query(),
              Map.of("from", 0L, "to", 2L, "least", Double.NEGATIVE_INFINITY));
      Watched watched = roads.watch(member);
      assertFails(roads, watched, member, false);
      roads.commit(road(FAR, FAR - 1, -40L));
      assertFails(roads, watched, member, true);
    }
  }

  @Test
  void aTermThatALookupDerivesCanMakeACostNegative() {
    try (Roads roads = new Roads(SIDE, 9)) {
      Member route = route("COST coalesce(r.toll, 5) + coalesce(t.bonus, 0)");
      var member = new Member("MATCH (t:Truck {id: 1}) " + route.query(), route.params());
      roads.commit(Warehouse.put(new VertexId("Truck", 1), Map.of("bonus", -1L)));
      Watched watched = roads.watch(member);
      assertFails(roads, watched, member, false);
      roads.commit(
          new Change.Link(
              new EdgeId(depot(FAR), "ROAD", depot(FAR - 1)), Update.setting(Map.of("toll", 0L))));
      assertFails(roads, watched, member, true);
    }
  }

  @Test
  void aStepThatATestRejectsFailsNothing() {
    try (Roads roads = new Roads(SIDE, 9)) {
      Member member = between(ROUTE, 0, 2);
      Watched watched = roads.watch(member);
      roads.commit(Roads.setClosed(FAR, true), road(FAR - 1, FAR, -1L));
      assertFails(roads, watched, member, false);
      roads.commit(Roads.setClosed(FAR, false));
      assertFails(roads, watched, member, true);
      roads.commit(Roads.setClosed(FAR, true));
      assertFails(roads, watched, member, false);
    }
  }

  @Test
  void aVertexCanMakeACostNegative() {
    try (Roads roads = new Roads(SIDE, 9)) {
      Member member = route("COST r.km + coalesce(stop.delay, 0)");
      Watched watched = roads.watch(member);
      roads.commit(road(FAR - 1, FAR, 5L), road(FAR - SIDE, FAR, 5L));
      for (long delay : new long[] {-5, -6, 1}) {
        roads.commit(Warehouse.put(depot(FAR), Map.of("delay", delay)));
        assertFails(roads, watched, member, delay == -6);
      }
    }
  }

  @Test
  void aLowerBoundOnTheCostSparesTheScanAndTheWake() {
    try (Roads roads = new Roads(SIDE, 9)) {
      Member member = route("WHERE r.km >= 0 COST r.km");
      Watched watched = roads.watch(member);
      roads.commit(road(FAR, FAR - 1, -1L));
      assertFails(roads, watched, member, false);
      assertThat(watched.advances).isEqualTo(1);
      assertThat(watched.view.work()).isLessThan(SIDE * SIDE);
    }
  }

  @Test
  void viewsWithOtherRatesAndTestsShareOneScan() {
    try (Roads roads = new Roads(SIDE, 9)) {
      long first = roads.watch(route("WHERE stop.id <> 7 COST r.km * 2")).view.work();
      roads.changeACost();
      long second = roads.watch(route("WHERE stop.id <> 8 COST r.km * 3")).view.work();
      assertThat(first).isGreaterThan(4 * SIDE * SIDE);
      assertThat(second).isLessThan(SIDE * SIDE);
    }
  }

  @Test
  void aViewThatHasHeardOfNoNegativeCostNeverScansAgain() {
    try (Roads roads = new Roads(SIDE, 9)) {
      Watched watched = roads.watch(between(ROUTE, 0, 2));
      roads.planner.tidy(roads.graph.pinNewest(), Duration.ofDays(1).toMillis());
      long before = watched.view.work();
      roads.commit(road(0, 1, 50L), road(0, SIDE, 50L));
      watched.catchUp();
      assertThat(watched.view.work() - before).isBetween(20L, 4L * SIDE * SIDE);
    }
  }

  @Test
  void aReadOfAnOlderRevisionSeesTheCostsOfItsTime() {
    try (Roads roads = new Roads(SIDE, 9)) {
      ViewKey key = roads.planner.key(between(ROUTE, 0, 2));
      Snapshot sound = roads.graph.pinNewest();
      roads.commit(road(FAR, FAR - 1, -1L));
      Snapshot broken = roads.graph.pinNewest();
      roads.commit(road(FAR, FAR - 1, 1L));
      assertThat(Watched.read(roads.planner, key, roads.graph.pinNewest()).failure()).isNull();
      assertThat(Watched.read(roads.planner, key, broken).failure()).isNotNull();
      assertThat(Watched.read(roads.planner, key, sound).failure()).isNull();
    }
  }

  /** Following each change through each of the hub's edges would take 900 million steps. */
  @Test
  @Timeout(120)
  void manyChangesToAHubCostOneScan() {
    int count = 30_000;
    try (Roads roads = new Roads(SIDE, 9)) {
      Member member = route("COST r.km + coalesce(stop.delay, 0)");
      for (int id = FAR + 1; id <= FAR + count; id++) {
        roads.commit(Roads.setClosed(id, false), road(id, FAR, 5L));
      }
      Watched watched = roads.watch(member);
      Snapshot sound = roads.graph.pinNewest();
      for (long delay = count; delay >= -20; delay--) {
        roads.commit(Warehouse.put(depot(FAR), Map.of("delay", delay)));
      }
      assertFails(roads, watched, member, true);
      assertThat(Watched.read(roads.planner, roads.planner.key(member), sound).failure()).isNull();
      roads.commit(Warehouse.put(depot(FAR), Map.of("delay", 1L)));
      assertFails(roads, watched, member, false);
    }
  }
}
