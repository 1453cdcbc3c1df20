package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query with a permission filters its loads and its trucks before it pairs them. */
final class TwoHalvesTest {
  private static final int EACH = 1000;
  private static final VertexId USER = new VertexId("User", "bolt");
  private static final VertexId DEPOT = new VertexId("Depot", 1);

  private static final String MINE = "(u:User {id: $auth.sub})-[:MAY_SEE]->(d:Depot)";
  private static final String LATE = MINE + "<-[:AT]-(l:Load {late: true})";

  @ParameterizedTest
  @ValueSource(
      strings = {
        LATE + ", (d)<-[:PARKED]-(t:Truck {idle: true}) WHERE t.tons >= l.tons",
        LATE + ", (d)<-[:PARKED]-(t:Truck) WHERE t.tons = l.tons AND t.idle",
        LATE + ", (u)-[:OWNS]->(t:Truck {idle: true}) WHERE t.tons >= l.tons",
        LATE + ", (d)<-[:PARKED]-(:Truck {idle: true})",
        LATE + ", (d)<-[:PARKED]-(t:Truck {idle: true, carrier: $auth.sub})",
        MINE + "<-[:AT]-(:Load {late: true}), (d)<-[:PARKED]-(:Truck {idle: true})",
        MINE + "<-[:AT]-(l:Load), (d)<-[:PARKED]-(t:Truck) WHERE l.ref =~ 'R[0-4]' AND t.idle",
        "(l:Load {carrier: $auth.sub}), (t:Truck {carrier: $auth.sub}) WHERE l.late AND t.idle",
        "(l:Load {carrier: $auth.sub}), (:Truck {carrier: $auth.sub, idle: true}) WHERE l.late",
        "(l:Load {carrier: $auth.sub})-[:AT]->(d)<-[:PARKED]-(t:Truck {carrier: $auth.sub})"
            + " WHERE l.late AND t.idle",
        "(u:User {id: $auth.sub})-[:OWNS]->(l:Load)-[:AT]->(d)<-[:PARKED]-(t:Truck)<-[:OWNS]-(u)"
            + " WHERE l.late AND t.idle"
      })
  void neitherAReadNorAStatementBuildsEveryPair(String pattern) {
    Member query = new Member("MATCH " + pattern + " RETURN count(*)", Map.of("auth.sub", "bolt"));
    try (Graph graph = depot()) {
      var planner =
          new Planner(new ViewLimits(1000, 1 << 30, 1 << 28), Tuning.DEFAULT, new Interest());
      View view = planner.read(planner.key(query), graph.pinNewest());
      view.begin(null, graph.pinNewest(), 0, Map.of());
      while (!view.proceed(1000)) {}
      assertThat(((Rows) view.result().toMemberResult()).rows()).containsExactly(List.of(25L));
      assertThat(view.work()).isLessThan(EACH * EACH / 10);

      assertThat(graph.apply(10_000, Commit.of(new Change.Cypher(query))))
          .isInstanceOfSatisfying(
              Committed.class,
              done -> assertThat(done.results().getFirst().rows()).containsExactly(List.of(25L)));
    }
  }

  /** Five of its loads are late, and five of its trucks are idle. */
  private static Graph depot() {
    List<Change> changes = new ArrayList<>();
    changes.add(new Change.Put(USER, Update.NONE));
    changes.add(new Change.Put(DEPOT, Update.NONE));
    changes.add(link(USER, "MAY_SEE", DEPOT));
    for (int i = 0; i < EACH; i++) {
      Update values =
          Update.setting(
              Map.of("carrier", "bolt", "late", i < 5, "idle", i < 5, "tons", 9L, "ref", "R" + i));
      for (VertexId vertex : List.of(new VertexId("Load", i), new VertexId("Truck", i))) {
        changes.add(new Change.Put(vertex, values));
        changes.add(link(USER, "OWNS", vertex));
        changes.add(link(vertex, vertex.label().equals("Load") ? "AT" : "PARKED", DEPOT));
      }
    }
    Graph graph = new Graph();
    graph.apply(0, new Commit(List.of(), changes));
    return graph;
  }

  private static Change link(VertexId from, String type, VertexId to) {
    return new Change.Link(new EdgeId(from, type, to), Update.NONE);
  }
}
