package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A console's own queries take the same work for a guess just above the hidden prices as for one
 * just below. Each way to come to an element {@code v} is tried with each way to use its price.
 */
final class HiddenValuesTest {
  private static final String GRAPH =
      """
      CREATE (u:User {id: 'ann'}), (d:Depot {id: 1, price: 1}), (e:Depot {id: 2, price: 2})
      WITH u, d, e UNWIND range(1, 40) AS i
      CREATE (u)-[:OWNS]->(:Load {id: -i, firm: 1, owner: 'ann', price: i})-[:AT {price: i}]->(d),
        (:Depot {id: -i, price: i})-[:AT {price: i}]->(d),
        (e)<-[:AT {price: 617}]-(:Load {id: i, firm: 1, owner: 'bob', name: 'Lot 617', price: 617})-[:AT {price: 617}]->(d)
      """;

  /** A depot has fewer loads than a user, so a plan comes to a load before it knows the owner. */
  private static final String SMALL_DEPOTS =
      """
      UNWIND range(0, 99) AS i
      MERGE (d:Depot {id: i % 10}) MERGE (u:User {id: CASE WHEN i < 50 THEN 'bob' ELSE 'ann' END})
      CREATE (u)-[:OWNS]->(:Load {id: i, owner: u.id, price: 617})-[:AT]->(d)
      """;

  private static final List<String> WAYS =
      List.of(
          "MATCH (v:Load)",
          "MATCH (:Depot {id: 1})<-[:AT]-(v:Load)",
          "MATCH (:Depot {id: 1})<-[:AT]-(v:Depot)",
          "MATCH (:Depot {id: 1})<-[v:AT]-(:Load)",
          "MATCH (:Depot {id: 1})<-[v:AT]-(:Depot)",
          "MATCH (:Depot)<-[v:AT]-(:Depot)",
          "MATCH (:Depot {id: 1})<-[:AT*1]-(v:Load)",
          "MATCH (:Depot {id: 1})<-[:AT*0..2]-(v)",
          "MATCH (v:Load)<-[:OWNS]-(:User {id: $auth.sub})",
          "MATCH (d:Depot) OPTIONAL MATCH (d)<-[v:AT]-(:Depot)",
          "MATCH (d:Depot) OPTIONAL MATCH (d)<-[:AT]-(v:Load)");

  private static final List<String> USES =
      List.of(
          "WHERE v.price > $guess RETURN count(*)",
          "WHERE v.price = $guess + 1 RETURN count(*)",
          "WHERE search(v.name, toString($guess + 1)) RETURN count(*)",
          "WHERE [v.price, v.id] >= [$guess + 1, 0] RETURN count(*)",
          "WHERE COSTLY RETURN count(*)",
          "WHERE coalesce(COSTLY, true) RETURN v.price ORDER BY v.price DESC LIMIT 1",
          "WHERE v.price <= $guess OR $text CONTAINS 'y' RETURN v.price ORDER BY v.price LIMIT 1",
          "WITH v WHERE v.price > $guess RETURN count(*)",
          "RETURN COSTLY AS k ORDER BY k LIMIT 1",
          "RETURN max(COSTLY)");

  private static final List<String> PATHS =
      List.of(
          "<-[:AT]-(:Load)",
          "<-[:AT]-(:Depot)",
          "<-[:AT*1]-(:Load)",
          "<-[:AT*1]-(:Depot)",
          "-[:AT*2]-(:Depot)",
          "-[:AT*2]-(:Depot {id: 2})",
          "-[:AT*1..2]-()",
          "<-[:AT*]-()");

  private static final List<String> USES_OF_PATHS =
      List.of(
          "WHERE all(v IN relationships(p) WHERE COSTLY) RETURN count(*)",
          "WHERE any(v IN nodes(p) WHERE COSTLY) RETURN count(*)",
          "RETURN any(v IN relationships(p) WHERE COSTLY) AS k ORDER BY k LIMIT 1",
          "RETURN any(v IN nodes(p) WHERE COSTLY) AS k ORDER BY k LIMIT 1");

  private static final String COSTLY =
      "CASE WHEN v.price > $guess THEN all(i IN range(1, v.price) WHERE i > 0) END";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "this.owner = $auth.sub",
        "this.firm = 1 AND this.owner CONTAINS $auth.sub",
        "(this)<-[:OWNS]-(:User {id: $auth.sub})"
      })
  void noWorkDependsOnAHiddenPrice(String visible) {
    Policies policies = policies(visible);
    List<String> telling = new ArrayList<>();
    try (Graph graph = new Graph()) {
      run(GRAPH, graph);
      for (String text : queries()) {
        for (Tuning tuning : List.of(Tuning.DEFAULT, Tuning.small(1))) {
          Object above = work(text, 617, policies, tuning, graph);
          Object below = work(text, 616, policies, tuning, graph);
          if (!above.equals(below)) {
            telling.add(text + ": " + above + " and " + below);
          }
        }
      }
    }
    assertThat(telling).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"this.owner = $auth.sub", "(this)<-[:OWNS]-(:User {id: $auth.sub})"})
  void noViewWakesBecauseAHiddenPriceHasCrossedItsGuess(String visible) {
    List<String> texts = new ArrayList<>();
    for (String way :
        List.of(
            "MATCH (v:Load {id: 1})",
            "MATCH (:Depot {id: 1})<-[:AT]-(v:Load)",
            "MATCH (:Depot {id: 1})<-[:AT]-(v:Load)<-[:OWNS]-(:User {id: $auth.sub})",
            "MATCH (d:Depot {id: 1}) OPTIONAL MATCH (d)<-[:AT]-(v:Load)")) {
      texts.add(way + " WHERE v.price > $guess RETURN v.id");
      texts.add(way + " RETURN v.price > $guess");
    }
    List<String> telling = new ArrayList<>();
    try (Graph graph = new Graph()) {
      run(SMALL_DEPOTS, graph);
      for (String text : texts) {
        for (Tuning tuning : List.of(Tuning.DEFAULT, RowTunings.of(0), Tuning.small(0))) {
          Object crossed = upkeep(text, 650, policies(visible), tuning, graph);
          Object missed = upkeep(text, 750, policies(visible), tuning, graph);
          if (!crossed.equals(missed)) {
            telling.add(text + ": " + crossed + " and " + missed);
          }
        }
      }
    }
    assertThat(telling).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (v:Load) WHERE v.price > $guess RETURN v.id",
        "MATCH (:User {id: $auth.sub})-[:OWNS]->(:Load)-[:AT]->(:Depot {id: 0}) WITH count(*) AS n "
            + "MATCH (v:Load) RETURN n, v.id, v.price > $guess"
      })
  void norDoesAViewThatHasFoundMostOfALabel(String text) {
    Policies policies = policies("(this)<-[:OWNS]-(:User {id: $auth.sub})");
    try (Graph graph = new Graph()) {
      run(SMALL_DEPOTS, graph);
      // With no relays, it watches the loads that it finds, and soon their whole label.
      Tuning tuning = Tuning.small(0);
      assertThat(upkeep(text, 650, policies, tuning, graph))
          .isEqualTo(upkeep(text, 750, policies, tuning, graph));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Depot {id: 1})<-[:AT]-(v:Depot) WHERE v.price > $guess RETURN v.id",
        "MATCH (:Depot {id: 1})<-[v:AT]-(d:Depot) WHERE v.price > $guess RETURN d.id"
      })
  void norDoesAViewOfAnotherLabelWhenAHiddenVertexIsLinked(String text) {
    Policies policies = policies("this.owner = $auth.sub");
    Tuning tuning = Tuning.DEFAULT.withRows(0, 0);
    List<String> writes =
        List.of(
            "MATCH (d:Depot {id: 1}) CREATE (d)<-[:AT {price: 700}]-(:Load {id: 99, price: 700})",
            "MATCH (l:Load {id: 99}) DETACH DELETE l");
    try (Graph graph = new Graph()) {
      run(GRAPH, graph);
      assertThat(upkeep(text, 650, policies, tuning, graph, writes))
          .isEqualTo(upkeep(text, 750, policies, tuning, graph, writes));
    }
  }

  @Test
  void norDoesOneOfManyWhoseSievesAreTooSeldomOfUseToBeAsked() {
    String text = "MATCH (:Depot {id: 1})<-[:AT]-(v:Depot) WHERE v.price > $guess RETURN v.id";
    Policies policies = policies("this.owner = $auth.sub");
    var planner = new Planner(ViewLimits.DEFAULT, Tuning.DEFAULT.withRows(0, 0), new Interest());
    try (Graph graph = new Graph()) {
      run(GRAPH, graph);
      List<Watched> views = new ArrayList<>();
      for (long guess : List.of(650L, 750L)) {
        var query = new Member(text, Map.of("auth.sub", "ann", "guess", guess));
        views.add(
            new Watched(planner, planner.key(policies.applyTo(query, Policies.Use.OWN)), graph));
        views.getLast().copies = 16;
      }
      Consumer<String> write =
          statement -> {
            run(statement, graph);
            views.forEach(view -> {
              var _ = view.catchUp();
            });
          };
      for (int round = 0; round < 1500; round++) {
        write.accept("MATCH (v:Depot {id: -1}) SET v.price = " + (round % 2 == 0 ? 900 : 1));
      }
      for (int round = 0; round < 10; round++) {
        write.accept("MATCH (d:Depot {id: 1}) CREATE (d)<-[:AT]-(:Load {price: 700})");
      }
      assertThat(views.getFirst().advances).isEqualTo(views.getLast().advances);
    }
  }

  /** The advances and the work of a view, while a hidden price rises to 700 and falls back. */
  private static List<Number> upkeep(
      String text, long guess, Policies policies, Tuning tuning, Graph graph) {
    String set = "MATCH (l:Load {id: 1}) SET l.price = ";
    return upkeep(text, guess, policies, tuning, graph, List.of(set + 700, set + 617));
  }

  private static List<Number> upkeep(
      String text, long guess, Policies policies, Tuning tuning, Graph graph, List<String> writes) {
    var query = new Member(text, Map.of("auth.sub", "ann", "guess", guess));
    var planner = new Planner(ViewLimits.DEFAULT, tuning, new Interest());
    var view = new Watched(planner, planner.key(policies.applyTo(query, Policies.Use.OWN)), graph);
    var _ = view.catchUp();
    for (String write : writes) {
      run(write, graph);
      var _ = view.catchUp();
    }
    return List.of(view.advances, view.workWithParts());
  }

  private static void run(String statement, Graph graph) {
    assertThat(graph.apply(0, Commit.of(new Change.Cypher(new Member(statement)))))
        .isInstanceOf(Committed.class);
  }

  private static Policies policies(String ofLoads) {
    return new Policies(
            Map.of("Load", ofLoads, "Depot", "true", "User", "true"),
            Map.of("AT", "true", "OWNS", "true"))
        .whereMixed(Set.of());
  }

  private static List<String> queries() {
    List<String> all = new ArrayList<>();
    WAYS.forEach(way -> USES.forEach(use -> all.add(way + " " + use)));
    for (String path : PATHS) {
      USES_OF_PATHS.forEach(use -> all.add("MATCH p = (:Depot {id: 1})" + path + " " + use));
    }
    return all;
  }

  /** That of a read, and that of a view. */
  private static List<Long> work(
      String text, long guess, Policies policies, Tuning tuning, Graph graph) {
    var query =
        new Member(
            text.replace("COSTLY", COSTLY),
            Map.of("auth.sub", "ann", "guess", guess, "text", "x".repeat(1000)));
    var planner = new Planner(ViewLimits.DEFAULT, tuning, new Interest());
    var key = planner.key(policies.applyTo(query, Policies.Use.OWN));
    View read = planner.read(key, graph.pinNewest());
    Watched.buildIndexes(read, graph);
    read.begin(null, graph.pinNewest(), 0, Map.of());
    while (!read.proceed(1000)) {}
    var watched = new Watched(planner, key, graph);
    var _ = watched.catchUp();
    return List.of(read.work(), watched.workWithParts());
  }
}
