package dev.abreast.view;

import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths with no bound, repeated steps and sizes of patterns, each against a plainer spelling. */
class ListedPathsTest {
  private static final int DEPOTS = 4;

  /** No path is longer than this, since it uses no edge twice. */
  private static final int ROADS = 6;

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          (:Depot {id: 0})-[:ROAD*0..#]->(b) RETURN b.id @
          p = (a)<-[:ROAD*2..#]-(:Depot {id: 1}) RETURN p @
          p = (a {id: 0})-[*1..#]-(a) RETURN p @
          (a {id: 0})-[r*1..# WHERE r.km > 0]-(b {id: 2}) RETURN size(r), count(*) @
          (a)-[e:ROAD]->()-[r:ROAD*0..#]->(b) WHERE e.km > 1 RETURN e, r @
          (a {id: 0})-[r*1..#]->()-[s*1..2]-(b) RETURN r, s @
          (a {id: 0})-[r*1..#]->()-[*1..6]->(b) RETURN DISTINCT r, b.id @
          p = (a)-[*1..#]->() WHERE none(d IN nodes(p) WHERE d.closed) AND length(p) % 2 = 0 RETURN p @
          (a:Depot) OPTIONAL MATCH (a)-[r*1..#]->() RETURN a.id, max(reduce(s = 0, e IN r | s + e.km)) @
          (a:Depot) RETURN a.id, COUNT { (a)-[*1..#]->({closed: true}) } @
          (a {id: 0})-[r*1..#]->(b) WITH b, r ORDER BY size(r) DESC LIMIT 2 RETURN b.id @
          (a:Depot) RETURN a.id, size((a)-->()<--()) @ (a:Depot) RETURN a.id, COUNT { (a)-->()<--() }
          (a) (()-[r]->() WHERE r.km > 0){1,3} (b) RETURN r @ (a)-[r*1..3 WHERE r.km > 0]->(b) RETURN r
          (a) ((x {closed: false})--(y:Depot))* (b) RETURN x, y @ p = (a)-[*0..#]-(b) \
            WHERE all(x IN nodes(p)[..-1] WHERE NOT x.closed) RETURN nodes(p)[..-1], nodes(p)[1..]
          (a {id: 0}) (()-->(y) WHERE NOT y.closed)+ (b) RETURN DISTINCT b.id @ p = (a {id: 0})-[*1..#]->(b) \
            WHERE none(y IN nodes(p)[1..] WHERE y.closed) RETURN DISTINCT b.id
          (a) ((x)-->() WHERE NOT x.closed){1,6} (b {id: 1}) RETURN DISTINCT a.id @ p = (a)-[*1..#]->(b {id: 1}) \
            WHERE none(x IN nodes(p)[..-1] WHERE x.closed) RETURN DISTINCT a.id
          (a) ((x)<-[r]-(y) WHERE x.id < y.id OR (x.closed AND r.km > 0))+ (b) RETURN r @ (a)<-[r*1..#]-(b) \
            WHERE all(e IN r WHERE endNode(e).id < startNode(e).id OR (endNode(e).closed AND e.km > 0)) RETURN r
          (a) ((x)-[r]->(y) WHERE x.closed = y.closed){1,2} (b) RETURN r @ (a)-[r*1..2]->(b) \
            WHERE all(e IN r WHERE startNode(e).closed = endNode(e).closed) RETURN r
          """)
  void aWatchedFormHasTheRowsOfItsPlainSpelling(String form, String plain) {
    Member watchedForm = new Member("MATCH " + form.replace("#", ""));
    Member spelling =
        new Member("MATCH " + (plain == null ? form : plain).replace("#", "" + ROADS));
    try (Roads roads = new Roads(1, 3)) {
      for (int id = 0; id < DEPOTS; id++) {
        roads.commit(Roads.setClosed(id, false));
      }
      Watched watched = roads.watch(watchedForm);
      Deque<int[]> laid = new ArrayDeque<>();
      Set<Object> seen = new HashSet<>();
      for (int i = 0; i < 300; i++) {
        if (laid.size() == ROADS) {
          int[] ends = laid.removeFirst();
          roads.commit(Warehouse.unlink(depot(ends[0]), "ROAD", depot(ends[1])));
        } else if (roads.random.nextBoolean()) {
          roads.commit(Roads.setClosed(roads.random.nextInt(DEPOTS), roads.random.nextInt(3) == 0));
        } else {
          laid.add(new int[] {roads.random.nextInt(DEPOTS), roads.random.nextInt(DEPOTS)});
          roads.commit(road(laid.getLast()[0], laid.getLast()[1], roads.anyKm()));
        }
        var rows = watched.catchUp().rows();
        assertThat(rows).as("after change %d", i).isEqualTo(roads.read(spelling).rows());
        seen.add(rows.toString());
      }
      assertThat(seen).hasSizeGreaterThan(4);
      watched.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)-[r*2..#]->(b) WHERE all(e IN r WHERE 2 / e.km > 1)",
        "(a)<-[r*2..# WHERE 2 / r.km > 1]-(b {id: 0})",
        "p = (a {id: 0})-[*2..#]->(b) WHERE none(e IN relationships(p) WHERE 2 / e.km < 2)",
        "p = (a {id: 0})-[*2..#]->(b) WHERE all(d IN nodes(p) WHERE 2 / d.km > 1)",
        "(a {id: 0}) ((x)-->() WHERE 2 / x.km > 1){2,#} (b)"
      })
  void aBoundThatNoPathReachesChangesNoError(String pattern) {
    // These pass, are rejected, are unknown, and fail in two ways.
    List<Map<String, Object>> steps =
        List.of(
            Map.of("km", 1L), Map.of("km", 2L), Map.of(), Map.of("km", 0L), Map.of("km", "far"));
    String query = "MATCH " + pattern + " RETURN a.id, b.id";
    for (Map<String, Object> first : steps) {
      for (Map<String, Object> second : steps) {
        List<Commit> line =
            List.of(
                Commit.of(
                    Warehouse.put(depot(0), first),
                    Warehouse.put(depot(1), second),
                    Warehouse.put(depot(2), steps.getFirst()),
                    new Change.Link(new EdgeId(depot(0), "ROAD", depot(1)), Update.setting(first)),
                    new Change.Link(
                        new EdgeId(depot(1), "ROAD", depot(2)), Update.setting(second))));
        var unbounded = ThreeWays.results(new Member(query.replace("#", "")), line);
        var bounded = ThreeWays.results(new Member(query.replace("#", "5")), line);
        assertThat(bounded)
            .as("%s, then %s", first, second)
            .isEqualTo(unbounded)
            .containsOnly(unbounded.getFirst());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a {id: 0})-[r*1..#]->(b {id: 2}) WHERE all(e IN r WHERE 2 / e.km > 1) RETURN DISTINCT b.id",
        "MATCH (a {id: 0}) RETURN EXISTS { (a)-[r*1..# WHERE 2 / r.km > 1]->({id: 2}) } AS found",
        "MATCH p = (a {id: 0})-[r*1..#]->(b {id: 2}) WHERE none(e IN r WHERE b.id / e.km < 2) RETURN min(length(p))",
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > 1]->({id: 2})-[*1..2]->(c) RETURN count(DISTINCT c)",
        "MATCH (a {id: 0}) (()-[r]->() WHERE 2 / r.km > 1){1,#} (b {id: 2}) RETURN DISTINCT b.id",
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > 1]->(b {id: 2}) RETURN DISTINCT b.id + 9223372036854775807",
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > 1]->(b {id: 2}) MATCH (b)-->(c) RETURN DISTINCT c.id",
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > 1]->(b {id: 2}) MATCH (c {id: 3}) WHERE 6 / c.id = b.id RETURN DISTINCT c.id",
        "MATCH (a {id: 0}) MATCH (a)-[r*1..# WHERE 2 / r.km > 1]->(b {id: 2}) RETURN DISTINCT b.id",
        "MATCH (a {id: 0}) OPTIONAL MATCH (a)-[r*1..# WHERE 2 / r.km > 1]->(b {id: 2}) RETURN DISTINCT b.id",
        "MATCH (a {id: 0}), (b {id: 2}) WHERE EXISTS { (a)-[r*1..# WHERE 2 / r.km > 1]->(b) } RETURN count(*)",
        "MATCH (a {id: 0}), (b {id: 2}) WHERE NOT EXISTS { (a)-[r*1..# WHERE 2 / r.km > 1]->(b) } RETURN b.id",
        "MATCH (a {id: 2})-[q*1..# WHERE 2 / q.km > 1]->() MATCH ({id: 0})-[r*1..# WHERE 2 / r.km > 1]->(a) RETURN DISTINCT a.id",
        "RETURN 1 AS n UNION MATCH ({id: 0})-[r*1..# WHERE 2 / r.km > 1]->(b {id: 2}) RETURN b.id AS n"
      })
  void norDoesItWhereOnlyTheEndsMatter(String query) {
    List<Long> lengths = List.of(1L, 2L, 0L);
    for (long direct : lengths) {
      for (long detour : lengths) {
        List<Commit> roads =
            List.of(
                Commit.of(
                    Warehouse.put(depot(0), Map.of()),
                    Warehouse.put(depot(1), Map.of()),
                    Warehouse.put(depot(2), Map.of()),
                    Warehouse.put(depot(3), Map.of()),
                    road(0, 1, 1L),
                    road(1, 2, detour),
                    road(2, 3, 1L)),
                Commit.of(road(0, 2, direct)));
        var unbounded = ThreeWays.results(new Member(query.replace("#", "")), roads);
        assertThat(ThreeWays.results(new Member(query.replace("#", "3")), roads))
            .as("%d km, or a detour with %d", direct, detour)
            .isEqualTo(unbounded)
            .containsOnly(unbounded.getFirst());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > 0]->(b) RETURN DISTINCT b.id",
        "MATCH (a:Depot)-[r*1..# WHERE 2 / r.km > 0]->(b) WITH DISTINCT a, b RETURN b.id ORDER BY a.id DESC",
        "MATCH (a:Depot)-[r*1..# WHERE 2 / r.km > 0]->(b) RETURN a.id, count(DISTINCT b) AS n ORDER BY n LIMIT 2",
        "MATCH (a:Depot) WHERE NOT EXISTS { (a)-[r*1..# WHERE 2 / r.km > 0]->({id: 1}) } RETURN a ORDER BY a.closed",
        "MATCH p = (a {id: 0})-[r*0..# WHERE 2 / r.km > 0]-(b) RETURN b.id, min(length(p))",
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > 0]->()-->(c) RETURN DISTINCT c.id",
        "MATCH (a {id: 0})-[e]-()-[r*0..# WHERE 2 / r.km > 0]-(c) RETURN DISTINCT e, c.id",
        "MATCH (a:Depot) OPTIONAL MATCH (a)<-[r*2..# WHERE 2 / r.km > 0]-()-[*1..2]->(c) RETURN DISTINCT a.id, c.id",
        "MATCH (a:Depot) WHERE EXISTS { (a)-[r*1..# WHERE 2 / r.km > a.id - 2]->()-->({id: 1}) } RETURN a.id",
        "MATCH p = (a {id: 0})-[r*0..# WHERE 2 / r.km >= b.id]-(b) RETURN b.id, min(length(p))",
        "MATCH p = (a)-[*1..#]->(b) WHERE all(d IN nodes(p) WHERE 2 / (d.id + b.id - 1) <> 1) RETURN DISTINCT a.id",
        "MATCH (a {id: 0})-[r*1..# WHERE CASE r.km WHEN 0 THEN r.km ELSE b.id > 0 END]->(b) RETURN DISTINCT b.id",
        "MATCH ()-[e]->({id: 1}) MATCH (a)-[r*1..# WHERE 2 / r.km > 0]->()-[e]->() RETURN DISTINCT a.id",
        "MATCH (a)-[r*1..# WHERE 2 / r.km > 0]->(b) WITH count(DISTINCT b) AS n MATCH (d:Depot {id: 1}) RETURN d.closed, n"
      })
  void aViewThatTurnsToASearchGoesOnFromItsLastRows(String query) {
    Member bounded = new Member(query.replace("#", "" + ROADS));
    Member unbounded = new Member(query.replace("#", ""));
    followRandomRoads(bounded, unbounded);

    var policies = new Policies(Map.of("Depot", "this.id <> 2"), Map.of("ROAD", "this.km < 9"));
    followRandomRoads(
        policies.applyTo(bounded, Policies.Use.NAMED),
        policies.applyTo(unbounded, Policies.Use.NAMED));
  }

  private static void followRandomRoads(Member bounded, Member unbounded) {
    try (Roads roads = new Roads(1, 3)) {
      for (int id = 0; id < DEPOTS; id++) {
        roads.commit(Roads.setClosed(id, id % 2 == 0));
      }
      Deque<int[]> laid = new ArrayDeque<>();
      for (int views = 0; views < 60; views++) {
        Watched watched = roads.watch(bounded);
        watched.budget = 1L + views % 50;
        Result last = watched.catchUp();
        for (int i = 0; i < 8; i++) {
          if (laid.size() == ROADS) {
            int[] ends = laid.removeFirst();
            roads.commit(Warehouse.unlink(depot(ends[0]), "ROAD", depot(ends[1])));
          }
          laid.add(new int[] {roads.random.nextInt(DEPOTS), roads.random.nextInt(DEPOTS)});
          roads.commit(
              road(laid.getLast()[0], laid.getLast()[1], roads.random.nextInt(8) == 0 ? 0L : 1L));
          Result now = watched.catchUp();
          assertThat(List.of(now.toMemberResult(), roads.read(bounded).toMemberResult()))
              .containsOnly(roads.read(unbounded).toMemberResult());
          if (last.failure() == null && now.failure() == null) {
            assertThat(edited(last, now.diffFrom(last))).isEqualTo(now.rows());
          }
          last = now;
        }
        watched.close();
      }
    }
  }

  private static List<Object> edited(Result old, Diff diff) {
    List<Object> rows = new ArrayList<>(old.rows());
    for (int i = diff.removed().size() - 1; i >= 0; i--) {
      rows.remove(diff.removed().getInt(i));
    }
    for (int i = 0; i < diff.added().size(); i++) {
      rows.add(diff.addedAt().getInt(i), diff.added().get(i));
    }
    return rows;
  }

  @Test
  void aBoundedChainIsListedUntilItsQueryFails() {
    Member query =
        new Member(
            "MATCH (:Depot {id: 0})-[r:ROAD*1..3 WHERE 2 / r.km > 0]->(b) RETURN DISTINCT b.id");
    try (Roads roads = new Roads(2, 0)) {
      for (int[] ends : new int[][] {{0, 1}, {0, 2}, {1, 3}, {2, 3}}) {
        roads.commit(road(ends[0], ends[1], 1L), road(ends[1], ends[0], 1L));
      }
      Watched watched = roads.watch(query);
      var listing = watched.view.plan();
      roads.commit(road(3, 1, 2L));
      var rows = watched.catchUp().rows();
      assertThat(watched.view.plan()).isSameAs(listing);

      roads.commit(road(3, 1, 0L));
      assertThat(watched.catchUp().rows()).hasSize(4).isEqualTo(rows);
      assertThat(watched.view.plan()).isNotSameAs(listing);
    }
  }

  @Test
  void aFailureThatHasPassedChangesNoPermission() {
    Member query =
        new Member(
            "MATCH (z:Depot) WHERE EXISTS { (:Depot {id: $auth.home})-[r:ROAD*1..5 WHERE 2 / r.km > 0]->(z) }"
                + " RETURN z.id, 12 / z.docks",
            Map.of("auth.home", 0L));
    List<Commit> commits =
        List.of(
            Commit.of(
                setDocks(0, 1),
                setDocks(1, 0),
                setDocks(2, 1),
                road(0, 2, 1L),
                road(0, 1, 1L),
                road(1, 2, 0L)),
            Commit.of(setDocks(1, 2)));
    var results = ThreeWays.results(query, commits);
    assertThat(results).containsOnly(results.getFirst());
  }

  @Test
  void anErrorOnTheShortestPathStaysUntilItIsMended() {
    Planner planner = new Planner(new ViewLimits(1000, 100_000, 64 << 20));
    var key =
        planner.key(
            new Member(
                "MATCH (:Depot {id: -1})-[r:ROAD*1..3 WHERE 2 / r.km > 0]->()-[:ROAD]->(c)"
                    + " RETURN DISTINCT 12 / c.docks"));
    try (Roads roads = new Roads(60, 0)) {
      roads.commit(
          setDocks(-1, 1), setDocks(-2, 1), setDocks(-3, 1), road(-1, -2, 1L), road(-2, -3, 1L));
      Watched watched = new Watched(planner, key, roads.graph);
      assertThat(watched.catchUp().rows()).hasSize(1);

      roads.commit(road(-1, -2, 0L));
      Failure failure = watched.catchUp().failure();
      assertThat(failure)
          .isEqualTo(new QueryError("division by zero").failure())
          .isEqualTo(Watched.read(planner, key, roads.graph.pinNewest()).failure());

      long work = watched.view.work();
      roads.commit(setDocks(-4, 1), road(-2, -4, 1L));
      assertThat(watched.catchUp().failure()).isEqualTo(failure);
      assertThat(watched.view.work() - work).isLessThan(1000);

      roads.commit(road(-1, -2, 1L));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(12L));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN DISTINCT 12 / c.docks",
        "WITH DISTINCT c WHERE 12 / c.docks > 0 RETURN c.id",
        "MATCH (d:Depot {id: -3}) WHERE 12 / d.docks > 0 RETURN DISTINCT c.id"
      })
  void anErrorAfterTheChainStartsNoSearch(String rest) {
    Planner planner = new Planner(new ViewLimits(1000, 100_000, 64 << 20));
    var key =
        planner.key(
            new Member(
                "MATCH (:Depot {id: -1})-[r:ROAD*1..3 WHERE 2 / r.km > 0]->()-[:ROAD]->(c) "
                    + rest));
    try (Roads roads = new Roads(60, 0)) {
      roads.commit(
          setDocks(-1, 1), setDocks(-2, 1), setDocks(-3, 1), road(-1, -2, 1L), road(-2, -3, 1L));
      Watched watched = new Watched(planner, key, roads.graph);
      assertThat(watched.catchUp().rows()).hasSize(1);

      roads.commit(setDocks(-3, 0));
      assertThat(watched.catchUp().failure())
          .isEqualTo(new Failure(ErrorCode.QUERY_FAILED, "division by zero"))
          .isEqualTo(Watched.read(planner, key, roads.graph.pinNewest()).failure());

      roads.commit(setDocks(-3, 2));
      assertThat(watched.catchUp().rows()).hasSize(1);
    }
  }

  @Test
  void aSearchThatPassesALimitIsRefusedUnlessTheListingNoLongerFails() {
    Member query =
        new Member(
            "MATCH (:Depot {id: -1})-[r:ROAD*1..2 WHERE 2 / r.km > 0]->()-[:ROAD]->(c)"
                + " RETURN count(DISTINCT c)");
    int far = 3000;
    try (Roads roads = new Roads(1, 0)) {
      roads.commit(setDocks(-1, 1), setDocks(-2, 1), setDocks(-3, 1));
      roads.commit(road(-1, -2, 1L), road(-1, -3, 1L), road(-3, -2, 1L));
      for (int id = 1; id <= far; id++) {
        roads.commit(setDocks(id, 1), road(-2, id, 1L));
      }
      Watched unlimited = roads.watch(query);
      var rows = unlimited.catchUp().rows();
      long limit = unlimited.view.work() * 5 / 4;
      unlimited.close();
      Planner planner = new Planner(new ViewLimits(1000, limit, 64 << 20));
      var key = planner.key(query);
      Watched watched = new Watched(planner, key, roads.graph);
      assertThat(watched.catchUp().rows()).isEqualTo(rows);

      roads.commit(road(-3, -2, 0L));
      for (Runnable asks :
          List.<Runnable>of(
              watched::catchUp, () -> Watched.read(planner, key, roads.graph.pinNewest()))) {
        assertThatThrownBy(asks::run)
            .isInstanceOfSatisfying(
                AbreastException.class,
                refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_EXPENSIVE));
      }

      for (int id = 2; id <= far; id++) {
        roads.commit(Warehouse.unlink(depot(-2), "ROAD", depot(id)));
      }
      watched = new Watched(planner, key, roads.graph);
      assertThat(watched.catchUp().rows()).containsExactly(List.of(2L));

      roads.commit(road(-3, -2, 1L));
      for (int id = 2; id <= far; id++) {
        roads.commit(road(-2, id, 1L));
      }
      assertThat(watched.catchUp().rows()).isEqualTo(rows);
    }
  }

  @Test
  void aSearchTakesWorkInProportionToTheListing() {
    Member query =
        new Member(
            "MATCH (:Depot {id: -1})-[r:ROAD*1..3 WHERE 2 / r.km > 0]->()-[:ROAD]->(c)"
                + " RETURN DISTINCT 12 / c.docks");
    try (Roads roads = new Roads(100, 0)) {
      roads.commit(
          setDocks(-1, 1), setDocks(-2, 1), setDocks(-3, 1), road(-1, -2, 1L), road(-2, -3, 1L));
      Watched watched = roads.watch(query);
      assertThat(watched.catchUp().rows()).hasSize(1);

      roads.commit(road(-1, -2, 0L));
      assertThat(watched.catchUp().failure())
          .isEqualTo(new QueryError("division by zero").failure())
          .isEqualTo(roads.read(query).failure());
      assertThat(watched.view.work()).isLessThan(2000);

      roads.commit(road(-1, -2, 1L));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(12L));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-[r:ROAD*1..2 WHERE 2 / r.km > 0]->()-[:ROAD]->(c)",
        "-[r:ROAD*1..2 WHERE 2 / r.km > 0]->()-[:ROAD*1..2]->(c)",
        "-[r:ROAD*1..2 WHERE 2 / r.km > c.docks]->(c)"
      })
  void anErrorOnALongerPathIsSettledHoweverLargeTheRestOfTheGraphIs(String pattern) {
    Member query = new Member("MATCH (:Depot {id: -1})" + pattern + " RETURN DISTINCT c.id");
    try (Roads roads = new Roads(200, 0)) {
      roads.commit(setDocks(-1, 1), setDocks(-2, 1), setDocks(-3, 1), setDocks(-4, 1));
      roads.commit(road(-1, -2, 1L), road(-1, -3, 1L), road(-3, -2, 0L), road(-2, -4, 1L));
      Watched watched = roads.watch(query);

      assertThat(watched.catchUp().failure()).isNull();
      assertThat(watched.catchUp().rows())
          .contains(List.of(-4L))
          .isEqualTo(roads.read(query).rows());
      assertThat(watched.view.work()).isLessThan(2000);
    }
  }

  @Test
  void aViewThatHasGrownSinceItOpenedSearchesAsFarAsARead() {
    Member query =
        new Member(
            "MATCH (:Depot {id: -1})-[r:ROAD*1..3 WHERE 2 / r.km > 0]->(b) RETURN count(DISTINCT b)");
    try (Roads roads = new Roads(1, 0)) {
      roads.commit(setDocks(-1, 1), setDocks(-2, 1), road(-1, -2, 1L));
      Watched watched = roads.watch(query);
      watched.catchUp();
      int far = 60_000;
      for (int id = 1; id <= far; id++) {
        roads.commit(setDocks(id, 1), road(-1, id, 1L));
        if (id % 100 == 0) {
          watched.catchUp();
        }
      }

      roads.commit(road(-2, 1, 0L));
      assertThat(watched.catchUp().rows())
          .containsExactly(List.of(far + 1L))
          .isEqualTo(roads.read(query).rows());
    }
  }

  @ParameterizedTest
  @CsvSource({"2,5", "2,''", "'',5"})
  void twoChainsThatCouldShareAnEdgeAreRefusedIfBothCanFail(String first, String second) {
    String query =
        "MATCH ({id: 0})-[r*1..%s WHERE r.open]->()-[s*1..%s WHERE 2 / s.km > 0]->(z) RETURN DISTINCT z"
            .formatted(first, second);
    assertThatThrownBy(() -> Cypher.parse(new Member(query)))
        .isInstanceOfSatisfying(
            AbreastException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNSUPPORTED))
        .hasMessageContaining("a MATCH of its own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"coalesce(r.open, true)", "1 IN r.kms", "2 / r.km IN [1]", "type(r.x) = 'A'"})
  void aTestThatOnlyLooksSafeStillCountsAsAbleToFail(String test) {
    String query =
        "MATCH ({id: 0})-[r*1..2 WHERE %s]->()-[s*]->(z) RETURN DISTINCT z".formatted(test);
    assertThatThrownBy(() -> Cypher.parse(new Member(query)))
        .hasMessageContaining("a MATCH of its own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-[r*1..2 WHERE r.km = 1]->(b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3})",
        "-[r*1..2 WHERE r.km IN [1, 7]]->(b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3})",
        "-[r*1..2 WHERE coalesce(r.km, 0) = 1]->(b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3})",
        "-[r*1..2 WHERE r.km = 1 AND type(r) = 'ROAD']->(b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3})",
        "-[r*1..2 WHERE r.km = 1 OR r.end > datetime()]->(b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3})",
        "-[r*1..2]->(b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3}) WHERE all(e IN r WHERE e.km = 1)",
        "-[r*1..2 WHERE 2 / r.km > 1]->(b {id: 1}) MATCH (b)-[s*1..# WHERE 2 / s.km > 0]->(z {id: 3})"
      })
  void ofTwoChainsTheOneThatCanFailIsSearched(String chains) {
    List<Commit> roads =
        List.of(
            Commit.of(setDocks(0, 1), setDocks(1, 1), setDocks(2, 1), setDocks(3, 1)),
            Commit.of(road(0, 1, 1L), road(1, 3, 1L), road(1, 2, 2L), road(2, 3, 0L)));
    String query = "MATCH ({id: 0})" + chains + " RETURN DISTINCT z.id";
    var unbounded = ThreeWays.results(new Member(query.replace("#", "")), roads);
    assertThat(unbounded).containsOnly(new Rows(List.of("z.id"), List.of(List.of(3L))));
    assertThat(ThreeWays.results(new Member(query.replace("#", "5")), roads)).isEqualTo(unbounded);
  }

  private static Change setDocks(long id, long docks) {
    return Warehouse.put(depot(id), Map.of("docks", docks));
  }

  @Test
  void aTreeCostsAboutItsSizeTimesItsDepth() {
    try (Roads roads = new Roads(1, 3)) {
      for (int id = 1; id < 4000; id++) {
        roads.commit(Roads.setClosed(id, false), road(id, (id - 1) / 2, 1L));
      }
      Watched up = roads.watch(new Member("MATCH (:Depot {id: 3999})-[*0..]->(b) RETURN count(b)"));
      Watched down = roads.watch(new Member("MATCH (:Depot {id: 0})<-[*0..]-(b) RETURN count(b)"));

      assertThat(up.catchUp().rows()).containsExactly(List.of(12L));
      assertThat(up.view.work()).isLessThan(500);
      assertThat(down.catchUp().rows()).containsExactly(List.of(4000L));
      assertThat(down.view.work()).isLessThan(4000 * 12 * 4);
    }
  }
}
