package dev.abreast.view;

import static dev.abreast.view.Roads.ROUTE;
import static dev.abreast.view.Roads.between;
import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Member;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches between two known ends, against the search from one end, which has no corridor. */
class CorridorTest {
  private static final int SIDE = 8;

  /** Sums that doubles can't tell apart, and costs at both ends of their range. */
  private static final List<List<Object>> COSTS =
      List.of(
          List.of(0L, 1L, 2L, 3L),
          List.of(1L, 7L, 20L, 45L, 60L, 99L),
          List.of(0L, 0L, 0L, 0L, 5L),
          List.of(0.1, 0.2, 0.3, 0.30000000000000004, 1e-17),
          List.of(1L << 62, (1L << 62) + 1, (1L << 62) + 2, 1L),
          List.of(0L, Double.MIN_VALUE, 1e-305, 1e-290, 1e-241, 1e-239),
          List.of(Double.MAX_VALUE, 1e300, 1e289, 3e289, 1L));

  static Stream<Arguments> searches() {
    Stream<Arguments> byCosts =
        Stream.of("-[r:ROAD COST r.km]->+", "-[r:ROAD COST r.km]->{1,10}")
            .flatMap(
                step -> COSTS.stream().map(costs -> Arguments.of("ANY CHEAPEST", step, costs)));
    Stream<Arguments> byRules =
        Stream.of(
                "-[r:ROAD COST r.km]-+",
                "-[r:ROAD COST r.km]->{1,16}",
                "-[r:ROAD WHERE r.km <> 1 COST r.km]->*",
                "-[r:ROAD COST r[toLower('KM')]]->+",
                "(()-[r:ROAD]->(y) WHERE NOT y.closed COST r.km)+",
                "((x)<-[r:ROAD]-() WHERE NOT x.closed COST r.km)+",
                "(()-[r:ROAD]->(y) COST r.km + CASE WHEN y.closed THEN 4 ELSE 0 END)+",
                "(()-[r:ROAD]->(y) WHERE COUNT { (y)-->() } > 2 COST r.km)+",
                "(()-[r:ROAD]->() WHERE NOT endNode(r).closed COST r.km)+")
            .map(step -> Arguments.of("ANY CHEAPEST", step, COSTS.getFirst()));
    Stream<Arguments> byLength =
        Stream.of("ANY SHORTEST", "ALL SHORTEST")
            .flatMap(choice ->
                Stream.of("+", "{1,9}")
                    .map(repeat -> "-[r:ROAD WHERE r.km > 0]->" + repeat)
                    .map(step -> Arguments.of(choice, step, COSTS.getFirst())));
    return Stream.of(byCosts, byRules, byLength).flatMap(each -> each);
  }

  @ParameterizedTest
  @MethodSource("searches")
  void aRouteIsTheOneThatASearchFromOneEndFinds(String choice, String step, List<Object> costs) {
    String start = "MATCH p = " + choice + " (:Depot {id: $from}) " + step;
    try (Roads roads = new Roads(SIDE, 3)) {
      for (int i = 0; i < 1000; i++) {
        roads.commit(anyChange(roads, costs));
      }
      Member route = between(start + " (:Depot {id: $to}) RETURN p", SIDE + 1, 5 * SIDE + 4);
      Member plain = new Member(start + " (b) WHERE b.id + 0 = $to RETURN p", route.params());
      Watched watched = roads.watch(route);
      int found = 0;
      for (int i = 0; i < Integer.getInteger("changes", 600); i++) {
        roads.commit(anyChange(roads, costs));
        if (roads.random.nextInt(4) > 0) {
          Result expected = roads.read(plain);
          assertThat(watched.catchUp().toMemberResult())
              .as("after change %d", i)
              .isEqualTo(expected.toMemberResult());
          found += expected.rows().size();
        }
      }
      assertThat(found).isGreaterThan(50);
      watched.close();
    }
  }

  @Test
  void ifTheCheapestPathHasTooManyRoadsTheBestOtherMayLieAnywhere() {
    try (Roads roads = new Roads(2, 0)) {
      for (int id = 10; id < 15; id++) {
        roads.commit(Roads.setClosed(id, false));
      }
      roads.commit(road(10, 11, 1L), road(11, 12, 1L), road(12, 13, 1L), road(10, 13, 50L));
      roads.commit(road(10, 14, 5L), road(14, 13, 5L));
      assertThat(roads.read(between(ROUTE.replace(")+", "){1,2}"), 10, 13)).rows())
          .containsExactly(List.of(List.of(10L, 14L, 13L)));
    }
  }

  @Test
  void aDearerRoadOffTheRouteWakesNothing() {
    try (Roads roads = new Roads(10, 0)) {
      Watched watched = roads.watch(between(ROUTE, 40, 49));
      int advances = watched.advances;
      for (int id = 50; id < 59; id++) {
        roads.commit(road(id, id + 1, 5L), road(id - 10, id, 5L), road(id - 9, id - 10, 5L));
        roads.commit(Warehouse.unlink(depot(id + 1), "ROAD", depot(id)));
        roads.commit(Roads.setClosed(id + 10, true));
        watched.catchUp();
      }
      assertThat(watched.advances).isEqualTo(advances);
    }
  }

  @Test
  void aRoadThatPassesItsTestAsBeforeWakesNoShortestPath() {
    try (Roads roads = new Roads(10, 0)) {
      String query =
          "MATCH p = shortestPath((:Depot {id: $from})-[r:ROAD* WHERE r.km < 9]->(:Depot {id: $to}))"
              + " RETURN length(p)";
      Watched watched = roads.watch(between(query, 40, 49));
      roads.commit(road(50, 51, 8L), road(51, 52, 9L));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(1);
      roads.commit(road(51, 52, 8L));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(2);
    }
  }

  @Test
  void aRouteDoesNotSearchAgainWhenItsOwnRoadGetsCheaper() {
    try (Roads roads = new Roads(40, 100)) {
      Watched watched = roads.watch(between(ROUTE, 410, 1230));
      List<?> stops = (List<?>) watched.catchUp().rows().getFirst().getFirst();
      long before = watched.view.work();
      roads.commit(road((Long) stops.get(9), (Long) stops.get(10), 0L));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(stops));
      assertThat(watched.view.work() - before).isBetween(1L, 100L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"+", "{1,60}"})
  void aRouteOfThirtyRoadsKeepsLittle(String repeat) {
    try (Roads roads = new Roads(80, 100)) {
      Watched watched =
          roads.watch(between(ROUTE.replace(")+", ")" + repeat), 33 * 80 + 33, 47 * 80 + 47));
      assertThat(watched.watchCount()).isLessThan(1200);
      assertThat(watched.view.memoryBytes()).isLessThan(50_000);
    }
  }

  @Test
  void aRouteThroughASmallWorldReadsLittleOfIt() {
    try (Roads roads = new Roads(100, 100)) {
      for (int id = 0; id < 10_000; id++) {
        roads.commit(road(id, roads.random.nextInt(10_000), roads.anyKm()));
      }

      Watched watched = roads.watch(between(ROUTE, 1010, 8080));
      assertThat(watched.catchUp().rows()).hasSize(1);
      assertThat(watched.watchCount()).isLessThan(1000);
    }
  }

  private static Change anyChange(Roads roads, List<Object> costs) {
    int[] ends = roads.anyRoad();
    return switch (roads.random.nextInt(10)) {
      case 0 -> Warehouse.unlink(depot(ends[0]), "ROAD", depot(ends[1]));
      case 1 -> Roads.setClosed(ends[0], roads.random.nextInt(6) == 0);
      default -> road(ends[0], ends[1], costs.get(roads.random.nextInt(costs.size())));
    };
  }
}
