package dev.abreast.view;

import static dev.abreast.view.Roads.ROUTE;
import static dev.abreast.view.Roads.between;
import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Searches on graphs that are too large for the naive evaluator, where repairs have room to work.
 */
class SearchTest {
  private static final String ENDS = "MATCH (a:Depot {id: $from}), (b:Depot {id: $to}) ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        ROUTE,
        ENDS + "MATCH p = ANY CHEAPEST (a)-[r:ROAD COST r.km / 10.0]-+(b) RETURN p",
        ENDS + "MATCH p = shortestPath((a)-[r:ROAD*..14 WHERE r.km > 0]->(b)) RETURN p",
        ENDS + "MATCH allShortestPaths((a)-[r:ROAD* WHERE r.km > 0]->(b)) RETURN count(*)",
        ENDS + "RETURN EXISTS { (a)-[r:ROAD* WHERE r.km > 1]->(b) }",
        ENDS + "MATCH p = shortestPath((a)-[r:ROAD*..6 WHERE r.km > 1]->(a)) RETURN p",
        ENDS + "MATCH p = allShortestPaths((b)-[r:ROAD* WHERE r.km > 1]->(b)) RETURN p",
        "MATCH p = ANY CHEAPEST (a)-[r:ROAD COST r.km]->+(:Depot {id: $to}) RETURN a.id, p",
        "MATCH (:Depot {id: $from})-[r:ROAD* WHERE r.km > 1]->(b) RETURN DISTINCT b.id",
        "MATCH (:Depot {id: $from})-[r:ROAD*..6 WHERE r.km > 2]-(b) RETURN DISTINCT b.id",
        "MATCH (:Depot {id: $from})-[r:ROAD* WHERE r.km > 2]-(b) RETURN DISTINCT b.id",
        "MATCH (:Depot {id: $from})-[r:ROAD*..7 WHERE r.km > 0]->(b) RETURN DISTINCT b.id",
        "MATCH p = (:Depot {id: $from})<-[r:ROAD*0.. WHERE r.km > 0]-(b) WHERE all(d IN nodes(p) WHERE d.closed = false) RETURN DISTINCT b.id",
      })
  void aRepairedSearchGivesWhatAFreshOneDoes(String query) {
    try (Roads roads = new Roads(9, 3)) {
      Member member = between(query, 20, 60);
      Watched watched = roads.watch(member);
      for (int i = 0; i < 1500; i++) {
        int[] ends = roads.anyRoad();
        switch (roads.random.nextInt(8)) {
          case 0 -> roads.commit(Warehouse.unlink(depot(ends[0]), "ROAD", depot(ends[1])));
          case 1 -> roads.commit(Roads.setClosed(ends[0], roads.random.nextInt(6) == 0));
          default -> roads.commit(road(ends[0], ends[1], roads.anyKm()));
        }
        if (roads.random.nextInt(3) > 0) {
          assertThat(watched.catchUp().toMemberResult())
              .as("after change %d", i)
              .isEqualTo(roads.read(member).toMemberResult());
        }
      }
      watched.close();
    }
  }

  @Test
  void aChangedCostTakesFarLessWorkThanASearch() {
    try (Roads roads = new Roads(60, 100)) {
      Watched watched = roads.watch(between(ROUTE, 20 * 60 + 20, 35 * 60 + 35));
      long search = watched.view.work();
      for (int i = 0; i < 2000; i++) {
        roads.changeACost();
        watched.catchUp();
      }
      assertThat(watched.advances).isBetween(100, 1800);
      assertThat((watched.view.work() - search) / watched.advances).isLessThan(search / 20);
    }
  }

  @Test
  void aRoadThatGoesOrComesCostsFarLessWorkThanReachingEveryDepot() {
    try (Roads roads = new Roads(60, 9)) {
      Watched watched =
          roads.watch(new Member("MATCH (:Depot {id: 0})-[:ROAD*]->(b) RETURN count(DISTINCT b)"));
      long search = watched.view.work();
      for (int i = 0; i < 200; i++) {
        int[] ends = roads.anyRoad();
        roads.commit(Warehouse.unlink(depot(ends[0]), "ROAD", depot(ends[1])));
        watched.catchUp();
        roads.commit(
            road(ends[0], ends[1], 1L), Roads.setClosed(-1 - i, false), road(ends[0], -1 - i, 1L));
        assertThat(watched.catchUp().rows()).containsExactly(List.of(3601L + i));
      }
      assertThat((watched.view.work() - search) / watched.advances).isLessThan(search / 20);
    }
  }

  @Test
  void aCycleHearsNothingOfEdgesThatItHasNoRoomFor() {
    try (Roads roads = new Roads(9, 3)) {
      Watched watched =
          roads.watch(
              between(
                  ENDS + "MATCH p = shortestPath((a)-[:ROAD*..2]->(b)) RETURN length(p)", 40, 40));
      watched.catchUp();
      roads.commit(road(39, 0, 1L));

      assertThat(watched.catchUp().rows()).containsExactly(List.of(2L));
      assertThat(watched.advances).as("with the first evaluation").isOne();
    }
  }

  @Test
  void aRouteGoesRoundADepotThatCloses() {
    try (Roads roads = new Roads(3, 0)) {
      Watched watched = roads.watch(between(ROUTE, 0, 2));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(List.of(0L, 1L, 2L)));
      roads.commit(Roads.setClosed(1, true));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(List.of(0L, 3L, 4L, 5L, 2L)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*1..12", "*", "*2..", "*2..12"})
  void whereALongChainLeadsCostsNoListOfItsPaths(String length) {
    try (Roads roads = new Roads(4, 9)) {
      Watched watched =
          roads.watch(
              new Member(
                  "MATCH (:Depot {id: 0})-[:ROAD" + length + "]-(b) RETURN count(DISTINCT b)"));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(16L));
      assertThat(watched.view.work()).isLessThan(2000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-[r:ROAD*#]->(b) RETURN b.id, min(length(p)), max(b.id)",
        "<-[r:ROAD*2..# WHERE r.km > 0]-(b) RETURN b.id % 3, min(size(r))",
        "-[r:ROAD*0..#]->(b) WHERE b.id > 2 WITH b, min(length(p)) AS n RETURN n, count(b)"
      })
  void theLeastLengthOfUnboundedPathsIsThatOfAllPaths(String rest) {
    try (Roads roads = new Roads(3, 4)) {
      for (String match : List.of("MATCH", "UNWIND [1, 2] AS i OPTIONAL MATCH")) {
        String query = match + " p = (:Depot {id: 0})" + rest;
        String bounded = query.replace("*#", "*..8").replace("#", "8");
        // A clause that reads each path makes the query list them all.
        String listed = bounded.replaceFirst(" (WITH|RETURN)", " WITH * WHERE size([r]) = 1$0");
        assertThat(roads.read(new Member(query.replace("#", ""))).rows())
            .isNotEmpty()
            .isEqualTo(roads.read(new Member(bounded)).rows())
            .isEqualTo(roads.read(new Member(listed)).rows());
      }
    }
  }

  @Test
  void theLeastLengthOfBoundedPathsIsSearchedFor() {
    try (Roads roads = new Roads(4, 4)) {
      Watched watched =
          roads.watch(
              new Member("MATCH p = (:Depot {id: 0})-[:ROAD*..7]-(b) RETURN min(length(p))"));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(1L));
      assertThat(watched.view.work()).isLessThan(5000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "min(length(p)), max(length(p))",
        "min(length(p)), min(p)",
        "min(size(r)), min(r)",
        "min(length(p)), count(*)",
        "min(length(p)), length(p)",
        "min(-length(p))"
      })
  void anyOtherUseOfTheirLengthsSeesEveryPath(String result) {
    try (Roads roads = new Roads(2, 4)) {
      String query = "MATCH p = (:Depot {id: 0})-[r*%s]->() RETURN " + result;
      assertThat(roads.read(new Member(query.formatted(""))).rows())
          .isNotEmpty()
          .isEqualTo(roads.read(new Member(query.formatted("..8"))).rows());
    }
  }

  @Test
  void aPathThatExistsIsAllThatItsViewWatches() {
    try (Roads roads = new Roads(30, 9)) {
      Watched watched = roads.watch(between(ENDS + "RETURN exists((a)-[:ROAD*]->(b))", 0, 20));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(true));
      assertThat(watched.watchCount()).isLessThan(30);
    }
  }

  @Test
  void aViewGivesBackTheMemoryOfASearchThatEnds() {
    try (Roads roads = new Roads(30, 9)) {
      Watched watched = roads.watch(between(ROUTE, 0, 899));
      long held = watched.view.memoryBytes();
      roads.commit(new Change.Delete(depot(899)));
      assertThat(watched.catchUp().rows()).isEmpty();
      assertThat(held).isGreaterThan(30_000);
      assertThat(watched.view.memoryBytes()).isBetween(0L, 5000L);
    }
  }
}
