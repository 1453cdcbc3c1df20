package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.rewrite.Rewriter;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checking the permission first leaves a cheap query cheap. */
final class CheapPermissionTest {
  private static final ViewLimits LIMITS = new ViewLimits(1000, 1 << 30, 1 << 28);
  private static final int DEPOTS = 100;
  private static final int EACH = 1000;

  @Test
  void aSubqueryThatIsTheOnlyPermissionDoesNotRunForTheWholeLabel() {
    Member query =
        query(
            "MATCH (l:Load) WHERE l.ref ENDS WITH '00' AND EXISTS {"
                + " (:User {id: $auth.sub})-[:MAY_SEE]->()-[:ROUTE*0..2]->()<-[:AT]-(l) }");
    try (Graph graph = depots()) {
      assertThat(workOf(query, graph, 9)).isLessThan(EACH);
    }
  }

  @Test
  void aLoopDoesNotWaitForThePermissionOfTheOtherHalf() {
    Member query =
        query(
            "MATCH (l:Load)-[:AT]->(a), (t:Truck)-[:AT]->(b)"
                + " WHERE a.carrier = $auth.sub AND b.carrier = $auth.sub"
                + " AND l.ref =~ 'R[24]' AND t.ref =~ 'R[68]' AND l.ref < t.ref");
    try (Graph graph = depots()) {
      assertThat(workOf(query, graph, 4)).isLessThan(EACH * EACH / 10);
      assertThat(graph.apply(10_000, Commit.of(new Change.Cypher(query))))
          .isInstanceOfSatisfying(
              Committed.class,
              done -> assertThat(done.results().getFirst().rows()).containsExactly(List.of(4L)));
    }
  }

  @Test
  void aHubThatTheCallerNamesIsReachedFromTheUsersSide() {
    var query =
        new Member(
            "MATCH (:Load {id: $auth.load})-[:AT]->(:Depot)<-[:AT]-(t:Truck)-[:FROM]->(d:Depot)"
                + "<-[:USES]-(u:User {id: $id}) RETURN count([t, d, u])",
            Map.of("auth.load", 1L, "id", "bolt"));
    try (Graph graph = depots()) {
      Planner planner = planner();
      assertThat(planner.explain(planner.key(query), graph.pinNewest()))
          .doesNotContain("expand (u)");
      assertThat(workOf(query, graph, EACH / DEPOTS)).isLessThan(EACH / 2);
    }
  }

  @Test
  void aFlagGoesBeforeAProbeOfEachRow() {
    String match =
        "MATCH (:User {id: $auth.sub})-[:USES]->()<-[:AT]-(l:Load)"
            + "-[:FROM]->(d:Depot {carrier: $auth.sub}) WHERE l.late";
    try (Graph graph = depots()) {
      for (String each : List.of(match, match + " AND l.ref < 'S'")) {
        assertThat(workOf(query(each), graph, 2)).isLessThan(workWithoutClaims(each, graph, 2) * 2);
      }
    }
  }

  @Test
  void aFlagGoesBeforeASubqueryInAWrite() {
    String may =
        "EXISTS { (:User {id: $auth.sub})-[:USES]->(d)<-[:AT]-(t)"
            + " WHERE none(i IN range(1000, 2000) WHERE i = d.id) }";
    try (Graph graph = depots()) {
      long now = 0;
      for (String where :
          List.of(
              "(t.late AND " + may + ") OR $auth.sub = 'root'",
              "t.ref =~ 'R.*' AND " + may + " AND t.late",
              "t.id IN range(0, 999) AND t.late AND " + may)) {
        Member write = query("MATCH (t:Truck) WHERE " + where + " SET t.seen = true");
        now += 10_000;
        assertThat(graph.apply(now, Commit.of(new Change.Cypher(write))))
            .as(where)
            .isInstanceOfSatisfying(
                Committed.class,
                done -> assertThat(done.results().getFirst().rows()).containsExactly(List.of(2L)));
      }
    }
  }

  @Test
  void aSubqueryInAWriteStartsAtTheEndWithFewEdges() {
    Member write =
        query(
            "MATCH (t:Truck) WHERE (t.ref < 'R10' AND EXISTS {"
                + " (:User {id: $auth.sub})-[:USES]->()<-[:AT]-(t) }) OR $auth.sub = 'root'"
                + " SET t.seen = true");
    try (Graph graph = depots()) {
      assertThat(graph.apply(10_000, Commit.of(new Change.Cypher(write))))
          .isInstanceOfSatisfying(
              Committed.class,
              done -> assertThat(done.results().getFirst().rows()).containsExactly(List.of(2L)));
    }
  }

  @Test
  void aPermissionOneEdgeBeyondEachRowTakesNoMoreMemoryThanItsHop() {
    String match =
        "MATCH (:User {id: $auth.sub})-[:USES]->()<-[:AT]-(l:Load)"
            + "-[:FROM]->(NAME:Depot {carrier: $auth.sub}) WHERE l.ref < 'R10'";
    try (Graph graph = depots()) {
      assertThat(bytesOf(query(match.replace("NAME", "d")), graph))
          .isLessThan(bytesOf(query(match.replace("NAME", "")), graph) * 5 / 4);
    }
  }

  @Test
  void aWriteFindsOneOfATenantsManyRowsByAValue() {
    try (Graph graph = new Graph()) {
      long now = 0;
      for (int first = 0; first < 300_000; first += EACH) {
        List<Change> loads = new ArrayList<>();
        for (int id = first; id < first + EACH; id++) {
          Update values = Update.setting(Map.of("carrier", "bolt", "ref", "R" + id));
          loads.add(new Change.Put(new VertexId("Load", id), values));
        }
        graph.apply(now++, new Commit(List.of(), loads));
      }
      Update user = Update.setting(Map.of("carrier", "bolt", "last", "R7"));
      graph.apply(now, Commit.of(new Change.Put(new VertexId("User", "bolt"), user)));
      for (String match :
          List.of(
              "(l:Load {ref: 'R7', carrier: $auth.sub})",
              "(l:Load {ref: 'R7'}) WHERE l.carrier IN [$auth.sub, 'other']",
              "(l:Load {ref: 'R7'}) WHERE l.public OR l.carrier = $auth.sub",
              "(l:Load {ref: 'R7'}) WHERE EXISTS { (u:User {id: $auth.sub}) WHERE u.carrier = l.carrier }",
              "(l:Load {ref: 'R7', carrier: $auth.sub}) WHERE l.ref < $auth.sub",
              "(l:Load {ref: 'R7'}) WHERE l.carrier IN [$auth.sub] WITH l WHERE NOT (l)<-[:SEALS]-()",
              "(l:Load) WHERE l.ref IN ['R7'] AND l.carrier = $auth.sub WITH l WHERE NOT (l)<-[:SEALS]-()",
              "(l:Load) WHERE l.ref IN ['R7', 'none'] AND l.carrier = $auth.sub",
              "(l:Load {ref: 'R7', carrier: $auth.sub}) WHERE l.done IS NULL AND NOT (l)-[:ON]->()",
              "(u:User {id: $auth.sub}), (l:Load {ref: 'R7', carrier: u.carrier})",
              "(u:User {id: $auth.sub}), (l:Load {ref: u.last, carrier: u.carrier})",
              "(u:User {id: $auth.sub}) MATCH (l:Load {ref: u.last}) WHERE l.carrier >= u.carrier"
                  + " AND l.carrier = u.carrier",
              "(u:User {id: $auth.sub}) WITH 'R299999' AS last MATCH (l:Load) WHERE last <= l.ref <= last")) {
        var write = Commit.of(new Change.Cypher(query("MATCH " + match + " SET l.seen = true")));
        Outcome outcome;
        do {
          now += 10_000;
          outcome = graph.apply(now, write);
        } while (outcome instanceof Failure failure
            && failure.code().isTransient()
            && now < 10_000_000);
        assertThat(outcome)
            .as(match)
            .isInstanceOfSatisfying(
                Committed.class,
                done -> assertThat(done.results().getFirst().rows()).containsExactly(List.of(1L)));
      }

      String permission = " WHERE $auth.admin OR l.carrier IN $auth.carriers";
      Map<String, Object> claims =
          Map.of("auth.sub", "bolt", "auth.admin", false, "auth.carriers", List.of("bolt"));
      for (String rest :
          List.of(permission, ", (u:User {id: $auth.sub}) WHERE l.carrier IN u.carriers")) {
        var absent = new Member("MATCH (l:Load {ref: 'none'})" + rest + " RETURN l", claims);
        now += 10_000;
        assertThat(graph.apply(now, new Commit(List.of(new Guard.None(absent)), List.of())))
            .as(rest)
            .isInstanceOf(Committed.class);
      }

      graph.apply(
          now + 10_000,
          Commit.of(
              new Change.Cypher(
                  new Member(
                      "MATCH (u:User) UNWIND range(1, 200) AS i CREATE (u)-[:WROTE]->(:Note {ref: 'R' + i})"))));
      String noted =
          "MATCH (u:User {id: $auth.sub})-[:WROTE]->(n) MATCH (l:Load) WHERE l.ref = n.ref AND l.carrier = u.carrier";
      assertThat(workOf(query(noted), graph, 200)).isLessThan(2_000_000);

      String each = "UNWIND range(1, 200) AS i MATCH (l:Load {ref: 'R' + i})";
      assertThat(workOf(new Member(each + permission + " RETURN count(*)", claims), graph, 200))
          .isLessThan(1_000_000);
    }
  }

  @Test
  void aFilterDoesNotWaitForAJoinOfAllTheTenantsRows() {
    try (Graph graph = new Graph()) {
      List<Change> depots = new ArrayList<>();
      for (int id = 0; id < 10; id++) {
        depots.add(new Change.Put(depot(id), Update.NONE));
      }
      graph.apply(0, new Commit(List.of(), depots));
      for (int first = 0; first < 20_000; first += EACH) {
        List<Change> loads = new ArrayList<>();
        for (int id = first; id < first + EACH; id++) {
          var load = new VertexId("Load", id);
          loads.add(
              new Change.Put(load, Update.setting(Map.of("carrier", "bolt", "ref", "R" + id))));
          loads.add(link(load, "AT", depot(id % 10)));
        }
        graph.apply(first, new Commit(List.of(), loads));
      }
      for (String rest :
          List.of(
              "(:Depot)<-[:AT]-(m:Load {carrier: $auth.sub})",
              "()<-[:AT]-(m) WHERE m.carrier STARTS WITH $auth.sub",
              "(:Depot)<-[:AT]-(:Load)")) {
        Member query = query("MATCH (l:Load {carrier: $auth.sub, ref: 'R7'})-[:AT]->" + rest);
        assertThat(workOf(query, graph, 1999)).as(rest).isLessThan(1_000_000);
      }
    }
  }

  private static long bytesOf(Member query, Graph graph) {
    Planner planner = planner();
    var watched = new Watched(planner, planner.key(query), graph);
    assertThat(watched.catchUp().rows()).containsExactly(List.of(1L));
    return watched.view.memoryBytes();
  }

  static Planner planner() {
    return new Planner(LIMITS, Tuning.DEFAULT, new Interest());
  }

  @Test
  void aSubqueryUnderAnOrRunsOnceForARow() {
    String match =
        "MATCH (l:Load) WHERE (l.ref ENDS WITH '00' AND EXISTS {"
            + " (:User {id: $auth.sub})-[:MAY_SEE]->()-[:ROUTE*0..99]->()<-[:AT]-(l) })"
            + " OR $auth.sub = 'root'";
    try (Graph graph = depots()) {
      assertThat(workOf(query(match), graph, 9))
          .isLessThan(workWithoutClaims(match, graph, 9) * 3 / 2);
    }
  }

  @Test
  void aRankingKeepsFewRowsThoughItsPermissionComesLater() {
    String me = "MATCH (u:User {id: $auth.sub}) ";
    String top = " WITH l.ref AS ref ORDER BY ref DESC LIMIT 1";
    try (Graph graph = depots()) {
      for (String loads : List.of("MATCH (l:Load) ", "MATCH (l:Load) WHERE NOT l.late ")) {
        long first = bytesOf(query(me + loads + top), graph);
        for (String later :
            List.of(
                loads + me,
                loads + me + "WITH l, u WHERE u.banned IS NULL",
                me + loads + "MATCH (u)-[:MAY_SEE]->(:Depot)",
                loads + "WITH l WHERE $auth.sub = 'bolt'")) {
          assertThat(bytesOf(query(later + top), graph)).as(later).isLessThan(first + 8 * EACH);
        }
      }
    }
  }

  private static long workWithoutClaims(String match, Graph graph, long count) {
    String text = query(match).query().replace("$auth.sub", "$sub");
    // A clause with a permission is not rewritten, so neither is the one to compare it with.
    var asWritten = new Planner(LIMITS, Tuning.DEFAULT, new Interest(), new Rewriter(Set.of()));
    return workOf(asWritten, new Member(text, Map.of("sub", "bolt")), graph, count);
  }

  private static Member query(String match) {
    return new Member(match + " RETURN count(*)", Map.of("auth.sub", "bolt"));
  }

  private static long workOf(Member query, Graph graph, long count) {
    return workOf(planner(), query, graph, count);
  }

  private static long workOf(Planner planner, Member query, Graph graph, long count) {
    View view = planner.read(planner.key(query), graph.pinNewest());
    view.begin(null, graph.pinNewest(), 0, Map.of());
    while (!view.proceed(1000)) {}
    assertThat(((Rows) view.result().toMemberResult()).rows()).containsExactly(List.of(count));
    return view.work();
  }

  /** A ring of depots, of which every other one is bolt's. Its user may see the first. */
  private static Graph depots() {
    var user = new VertexId("User", "bolt");
    List<Change> changes = new ArrayList<>(List.of(new Change.Put(user, Update.NONE)));
    for (int i = 0; i < DEPOTS; i++) {
      changes.add(
          new Change.Put(
              depot(i), Update.setting(Map.of("carrier", i % 2 == 0 ? "bolt" : "acme"))));
    }
    changes.add(link(user, "MAY_SEE", depot(0)));
    for (int i = 0; i < DEPOTS; i++) {
      changes.add(link(depot(i), "ROUTE", depot(i + 1)));
      changes.add(link(user, "USES", depot(i)));
    }
    for (int i = 0; i < EACH; i++) {
      for (VertexId vertex : List.of(new VertexId("Load", i), new VertexId("Truck", i))) {
        Map<String, Object> values = Map.of("ref", "R" + i, "late", i % 500 == 0);
        changes.add(new Change.Put(vertex, Update.setting(values)));
        changes.add(link(vertex, "FROM", depot(i + 2)));
        changes.add(link(vertex, "AT", depot(i)));
      }
    }
    Graph graph = new Graph();
    graph.apply(0, new Commit(List.of(), changes));
    return graph;
  }

  private static VertexId depot(int number) {
    return new VertexId("Depot", number % DEPOTS);
  }

  private static Change link(VertexId from, String type, VertexId to) {
    return new Change.Link(new EdgeId(from, type, to), Update.NONE);
  }
}
