package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.view.terms.ViewLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A condition that reads a claim fails as any other does, in views, guards and writes. Under a
 * policy, no error tells of a hidden row.
 */
final class ClaimErrorsTest {
  private static final String SCENE =
      """
      CREATE (u:User {id: 'ann', carrier: 7, zero: 0})-[:MEMBER {active: 'yes'}]->(c:Carrier {id: 'acme'}),
        (c)-[:OWNS {zero: 0}]->(l:Load {id: 1, carrier: 'acme', price: 5, km: 0}),
        (l)-[:BARRED]->(:Region {id: 'north'})
      """;
  private static final String OWN_LOADS =
      "MATCH (u:User {id: $auth.sub}) MATCH (l:Load {carrier: $auth.carrier}) WHERE ";
  private static final String HOLDS = "holds";
  private static final String GRANT = "g.kind = $kind AND g.scope.carrier = l.carrier";

  private static final Policies NO_LOADS =
      new Policies(Map.of("Load", "this.carrier = $auth.sub"), Map.of());

  /** Each has a test of the user that fails, beside a filter that only the lower bound passes. */
  static Stream<String> failingClaims() {
    return Stream.of(
        "MATCH (l:Load {id: 1}) WHERE l.price > $least AND any(g IN $auth.grants WHERE "
            + GRANT
            + ")",
        "MATCH (l:Load) WHERE any(g IN $auth.grants WHERE l.price > $least AND " + GRANT + ")",
        "UNWIND $auth.grants AS g MATCH (l:Load) WHERE l.price > $least AND g.scope.carrier = l.carrier",
        "MATCH (l:Load) WITH l WHERE l.price > $least AND l.carrier IN $auth.sub",
        "MATCH (l:Load {carrier: $auth.grants[$least * 0].scope.carrier}) WHERE l.price > $least",
        "MATCH (l:Load) WHERE l.price > $least AND $auth.sub",
        "MATCH (l:Load) WHERE (l.price > $least AND l.carrier IN $auth.sub) OR $auth.sub = 'root'",
        "MATCH (u:User {id: $auth.sub}), (l:Load) WHERE l.price > $least AND l.carrier = toLower(u.carrier)",
        "MATCH (u:User {id: $auth.sub}) MATCH (l:Load) WHERE l.price > $least AND l.km < 1 / u.zero",
        "MATCH (u:User {id: $auth.sub}), (l:Load) WHERE l.price > $least AND toLower(u.carrier) = 'all'",
        "MATCH (:User {id: $auth.sub})-[m:MEMBER]->()-[:OWNS]->(l) WHERE l.price > $least AND m.active",
        "MATCH (l:Load) WHERE l.price > $least AND EXISTS { (l)<-[:OWNS]-(c) WHERE c.id IN $auth.sub }",
        "MATCH (l:Load) WHERE l.price > $least"
            + " AND NOT EXISTS { (l)-[:BARRED]->(r) WHERE r.id IN $auth.sub }",
        "MATCH (c:Carrier) WHERE EXISTS { (c)-[:OWNS]->(l) WHERE l.price > $least AND l.carrier IN $auth.sub }",
        "MATCH (:Carrier {id: 'acme'})-[path:OWNS*1..3]->(l) WHERE l.price > $least"
            + " AND all(e IN path WHERE size($auth.sub) / e.zero > 0)");
  }

  /** Each has a filter or a column that fails for the tenant's own load. */
  static Stream<String> failingFilters() {
    return Stream.of(
            "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price / l.km > $least",
            "MATCH (l:Load {carrier: $auth.carrier}) WITH l WHERE l.price / l.km = 1",
            "MATCH (u:User {id: $auth.sub}) WHERE $least / u.zero > 1",
            "MATCH (:User {id: $auth.sub})-->(c {id: $carrier})-[:OWNS]->(l) WHERE l.price / l.km > 1",
            "MATCH (:User {id: $auth.sub})-->(c) MATCH (c)-[o:OWNS]->(l) WHERE l.price / o.zero > 1",
            "MATCH (l:Load {carrier: $auth.carrier}) WITH l WHERE l.owner = $auth.sub OR l.price / l.km > $least",
            "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price / $least > 1 OR l.owner = $auth.sub",
            "MATCH (:User {id: $auth.sub})-->()-[:OWNS]->(l) WHERE l.owner = $auth.sub OR l.price / l.km > 1",
            "MATCH (l:Load) WHERE (l.price / l.km > 1 AND l.carrier = $auth.carrier) OR $auth.sub = 'root'",
            "MATCH (l:Load) WHERE any(c IN [$auth.carrier] WHERE c = l.carrier AND l.price / l.km > 1)",
            "MATCH (l:Load) WHERE size([c IN [$auth.carrier] WHERE c = l.carrier AND l.price / l.km > 1]) > 0",
            "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price > $least"
                + " AND (l.owner = $auth.sub OR l.price / $least > 1)",
            "MATCH (l:Load) WHERE l.price > $least"
                + " AND any(c IN [$auth.carrier] WHERE c = l.carrier AND l.price / $least > 1)",
            "MATCH (l:Load {carrier: $auth.carrier}) WHERE (l.owner = $auth.sub OR l.price / $least > 1)"
                + " AND (l.agent = $auth.sub OR l.price > $least)",
            "MATCH (:Carrier)-[r:OWNS*1..2]->(l:Load {carrier: $auth.carrier}) WHERE all(e IN r WHERE e.zero = $least)"
                + " AND (l.owner = $auth.sub OR l.price / $least > 1)",
            "MATCH (l:Load) WHERE EXISTS { (l)<-[:OWNS]-({id: $auth.carrier})"
                + " WHERE l.price / $least > 1 AND l.price > $least }",
            "MATCH (l:Load) WHERE CASE WHEN l.carrier = $auth.carrier THEN l.price / l.km > $least END",
            "MATCH (l:Load) WHERE EXISTS { (l)<-[:OWNS]-({id: $auth.carrier}) WHERE l.price / l.km > $least }",
            "OWN WITH l WHERE EXISTS { OTHER WHERE k.price > l.price / l.km }",
            "OWN WHERE EXISTS { OTHER WHERE k.price > l.price / l.km }",
            "OWN WHERE NOT EXISTS { OTHER WHERE k.price = l.price / l.km }",
            "OWN WHERE EXISTS { OTHER WITH k, l.price / l.km AS most WHERE k.price > most }",
            "OWN WHERE COUNT { OTHER WHERE k.id = l.id } > l.price / l.km",
            "OWN WHERE COUNT { OTHER WHERE k.price = l.price / $least } < 3",
            "OWN WHERE EXISTS { OTHER WHERE k.price / k.km > 1 AND k.id = l.id }",
            "OWN WHERE EXISTS { OTHER WHERE k.id = l.id WITH k WHERE toLower(k.price) = 'a' }",
            "OWN WHERE l.owner = $auth.sub OR EXISTS { OTHER WHERE k.price > l.price / l.km }",
            "OWN WHERE EXISTS { MATCH (k:Load) WHERE k.carrier IN [$auth.carrier] AND k.price > 1 / l.km }",
            "OWN WHERE EXISTS { (:User {id: $auth.sub})-->()-[:OWNS]->(k) WHERE k.price > 1 / l.km }",
            "MATCH (:User {id: $auth.sub})-->()-[:OWNS]->(l) WHERE EXISTS { OTHER WHERE k.price > 1 / l.km }",
            "OWN OTHER WHERE k.id = l.id AND 1 / k.km > 0 AND l.price > $least",
            "OWN , (k:Load {carrier: $auth.carrier}) WHERE k.id = l.id AND 1 / k.km > 0 AND l.price > $least",
            "MATCH (:User {id: $auth.sub})-->()-[:OWNS]->(l) WITH l"
                + " WHERE EXISTS { OTHER WITH k, l.price / l.km AS most WHERE k.price > most }",
            "MATCH (:User {id: $auth.sub})-->()-[:OWNS]->(l) OTHER"
                + " WHERE k.km < l.price AND k.price / k.km > 1 AND l.price > $least")
        .map(each -> each.replace("OWN ", "MATCH (l:Load {carrier: $auth.carrier}) "))
        .map(each -> each.replace("OTHER", "MATCH (k:Load {carrier: $auth.carrier})"));
  }

  /** These mix claims with parts that fail, or that other parts spare. */
  static Stream<String> mixtures() {
    Stream<String> besideUser =
        Stream.of(
            "l.price < u.zero AND (l.owner = $auth.sub OR l.code = 1 / $least)",
            "l.price < u.zero AND (l.owner = $auth.sub OR l.code IN $least)",
            "l.price < u.zero AND (l.owner = $auth.sub OR any(k IN [$least] WHERE l.code = 1 / k))",
            "l.price < u.zero WITH l WHERE l.owner = $auth.sub OR (l.code IS NULL AND l.km = 1 / $least)",
            "l.price < $least AND CASE WHEN l.owner = u.id THEN true ELSE l.code = 1 / $least END",
            "l.price < $least AND CASE WHEN l.owner <> u.id THEN l.code = 1 / $least ELSE true END");
    Stream<String> conditions =
        Stream.of(
            "l.owner = $auth.sub OR $least = 0 OR l.km > 1 / $least",
            "$auth.sub = 'ann' OR l.km > 1 / $least",
            "l.owner = $auth.sub OR CASE $least WHEN 0 THEN true ELSE l.km > 1 / $least END",
            "l.owner = $auth.sub OR l.km IN $kind OR l.km = 0 OR l.km IN $auth.sub",
            "l.owner = $auth.sub OR l.km = 0 OR ($least > 0 AND l.km > 1 / $least)",
            "l.owner = $auth.sub OR l.price / l.km > 1",
            "(l.price / l.km > 1 AND l.owner = $auth.sub) OR $auth.sub = 'root'",
            "(l.carrier <> $auth.sub AND l.price / l.km > 1) OR $auth.sub = 'root'",
            "any(c IN [$auth.sub] WHERE c = l.owner AND l.price / l.km > 1)",
            "single(c IN [$auth.sub] WHERE c = l.owner AND l.price / l.km > 1)",
            "(l.carrier IN $auth.sub AND l.price / l.km > 1) OR $auth.sub = 'root'",
            "l.carrier = $auth.carrier AND (l.owner = $auth.sub OR (l.public AND l.price / l.km > 1))",
            "l.carrier = $auth.carrier AND (l.owner = $auth.sub OR 'public' IN l.km)",
            "l.carrier = $auth.carrier AND ($auth.sub = 'root' OR toLower(l.km) = 'public')",
            "EXISTS { MATCH (k:Load {carrier: $auth.carrier}) WHERE k.price > l.price / l.km }",
            "l.carrier = $auth.carrier AND EXISTS { (:User {id: $auth.sub})-->()-[o]->(l) WHERE 1 / o.zero > 0 }",
            "l.carrier = $auth.carrier AND EXISTS { (l)-->(r) WHERE $auth.sub IN r.id AND r.id > 1 / l.km }",
            "l.carrier = $auth.carrier AND EXISTS { (u:User {id: $auth.sub}) WHERE 1 / u.zero > 0 }",
            "l.carrier = $auth.carrier AND (l.agent = $auth.sub OR l.price / l.km > 1)",
            "(l.price / l.km > 1 AND l.carrier = $auth.carrier) OR $auth.sub = 'root'",
            "l.carrier = $auth.carrier AND (l.public OR l.agent = $auth.sub OR l.price / l.km > 1)",
            "l.price AND (l.public OR l.carrier = $auth.carrier)");
    Stream<String> clauses =
        Stream.of(
            "MATCH (l:Load) WHERE l.price > $least AND l.carrier IN $auth.sub",
            "MATCH (l:Load) WHERE l.price > $least AND any(g IN $auth.grants WHERE " + GRANT + ")",
            "MATCH (l:Load) WITH l WHERE l.price > $least AND l.carrier IN $auth.sub",
            "MATCH (u:User {id: $auth.sub}), (l:Load) WHERE l.price > $least AND l.carrier IN u.carrier",
            "MATCH (l:Load) WHERE l.price > $least AND ($auth.sub OR l.carrier = $auth.sub)",
            "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price > $least WITH l WHERE l.dept IN $auth.sub",
            "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price > $least MATCH (l)-->(r) WHERE r.id IN $auth.sub",
            "CALL () { MATCH (l:Nothing) RETURN l UNION MATCH (l:Load {carrier: $auth.carrier})"
                + " WHERE l.price > $least WITH l WHERE l.dept IN $auth.sub RETURN l }",
            "MATCH (:Carrier {id: 'acme'}) (()-[r]->() WHERE r.zero IN $auth.sub)+ (l:Load) WHERE l.price > $least",
            "MATCH ANY SHORTEST (:Carrier {id: 'acme'}) STEPS (l:Load) WHERE l.price > $least",
            "MATCH (:Carrier {id: 'acme'}) STEPS (l:Load) WHERE l.price > $least",
            "MATCH (:Carrier {id: 'acme'}) STEPS (l:Load {price: $least + 5})",
            "MATCH ANY SHORTEST (l:Load {price: $least + 5}) (()<-[r]-() WHERE $auth.sub IN r.zero)+ (:Carrier)");
    // Each would fail for a load that only a later clause, or the failing test itself, rejects.
    Stream<String> afterFilter =
        Stream.of(
            "AND 9 / (l.price - 5 - $least) > 0 WITH l WHERE NOT (l)-[:BARRED]->()",
            "WITH l, l.price / l.km AS rate WHERE NOT (l)-[:BARRED]->()",
            "AND l.price IN $least MATCH (l)-->(r) WITH l, r WHERE r.id = $auth.sub",
            "AND l.price IN $least OPTIONAL MATCH (l)-[b:BARRED]->() WITH l, b WHERE b IS NULL",
            "AND l.price IN $least WITH l, COUNT { (l)-[:BARRED]->() } AS bars WHERE bars = 0",
            "WITH l, CASE WHEN $least THEN l.km END AS far WHERE l.dept = $auth.sub",
            "AND (l.owner = $auth.sub OR size(l.km) > 0)",
            "AND (l.owner = $auth.sub OR l.code = l.km + ($least = 0))");
    return Stream.of(
            afterFilter.map(
                each -> "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price > $least " + each),
            failingClaims(),
            failingFilters(),
            besideUser.map(each -> OWN_LOADS + each),
            conditions.map(each -> "MATCH (l:Load) WHERE l.price > $least AND (" + each + ")"),
            clauses.map(
                each -> each.replace("STEPS", "(()-[r:OWNS]->() WHERE $auth.sub IN r.zero)+")))
        .flatMap(each -> each);
  }

  @ParameterizedTest
  @MethodSource("failingClaims")
  void aClaimThatFailsCountsOnlyForARowThatTheOtherConditionsAccept(String clauses) {
    String query = clauses + " RETURN DISTINCT 1 AS found";
    for (FeatureLevel level : List.of(FeatureLevel.SIX, FeatureLevel.NEWEST)) {
      assertThat(answers(level, member(query, 0))).containsOnly(ErrorCode.QUERY_FAILED);
    }
    assertThat(answers(FeatureLevel.NEWEST, member(query, 9))).isEqualTo(answersFor(0));
  }

  @ParameterizedTest
  @MethodSource("failingFilters")
  void aFilterBesideAClaimNeverFailsInSilence(String clauses) {
    assertThat(answers(FeatureLevel.NEWEST, member(clauses + " RETURN 1 AS found", 0)))
        .containsOnly(ErrorCode.QUERY_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l.owner = $auth.sub OR $least = 0 OR l.km > 1 / $least",
        "$auth.sub = 'ann' OR l.km > 1 / $least",
        "l.owner = $auth.sub OR CASE $least WHEN 0 THEN true ELSE l.km > 1 / $least END",
        "l.owner = $auth.sub OR l.km IN $kind OR l.km = 0 OR l.km IN $auth.sub",
        "l.owner = $auth.sub OR l.km = 0 OR ($least > 0 AND l.km > 1 / $least)"
      })
  void aTestThatAnotherSparesFailsNothing(String condition) {
    String query = OWN_LOADS + "l.price > u.zero AND (" + condition + ") RETURN 1";
    assertThat(answers(FeatureLevel.NEWEST, member(query, 0))).isEqualTo(answersFor(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE l.price < $least AND ($auth.sub = 'ann' OR l.carrier IN $auth.sub)",
        "WHERE ($auth.sub = 'bob' AND l.carrier IN $auth.sub) OR l.carrier = $auth.sub",
        "WHERE l.price < $least WITH l WHERE $auth.sub = 'ann' OR l.carrier IN $auth.sub",
        "-->(d) WHERE l.km > $least AND (l.owner = $auth.sub OR $least IN l.price)",
        "-->(d) WHERE l.km > $least AND (l.zone = d.zone OR l.price * $least / l.km > 0)"
      })
  void norDoesOneOnARowThatAnotherRejects(String clauses) {
    String query = "MATCH (l:Load {carrier: $auth.carrier}) " + clauses + " RETURN 1";
    assertThat(answers(FeatureLevel.NEWEST, member(query, 0))).isEqualTo(answersFor(0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l.carrier = $auth.carrier AND (l.agent = $auth.sub OR l.price / l.km > 1)",
        "(l.price / l.km > 1 AND l.carrier = $auth.carrier) OR $auth.sub = 'root'",
        "l.carrier = $auth.carrier AND (l.public OR l.agent = $auth.sub OR l.price / l.km > 1)",
        "l.price AND (l.public OR l.carrier = $auth.carrier)"
      })
  void aConditionFailsOnlyForARowThatAllTheOthersAccept(String condition) {
    Map<String, Object> expected =
        Map.of(
            "l.km <> 0", 0,
            "l.km > $least", 0,
            "NOT (l)-[:BARRED]->() AND l.km >= $least", 0,
            "l.km >= $least", ErrorCode.QUERY_FAILED);
    expected.forEach((filter, answer) -> {
      String query = "MATCH (l:Load) WHERE %s AND (%s) RETURN l".formatted(filter, condition);
      assertThat(answers(FeatureLevel.NEWEST, member(query, 0)))
          .as(query)
          .isEqualTo(answersFor(answer));
    });
  }

  @Test
  void aWriteGetsOnlyTheRowsThatALaterClauseAccepts() {
    String statement =
        OWN_LOADS
            + "l.price > u.zero AND (l.owner = $auth.sub OR l.km < 9 / $least)"
            + " WITH l WHERE l.km > 0 DETACH DELETE l WITH count(*) AS n MATCH (k:Load) RETURN k";
    try (Graph graph = new Graph()) {
      graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE))));
      assertThat(summary(graph.apply(2000, Commit.of(new Change.Cypher(member(statement, 1))))))
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @MethodSource("mixtures")
  void aClaimMeansWhatAParameterDoes(String clauses) {
    String query = clauses + " RETURN DISTINCT 1 AS found";
    for (long least : List.of(0L, 9L)) {
      Member plain = member(query.replace("$auth.", "$claim_"), least);

      assertThat(answers(FeatureLevel.NEWEST, member(query, least)))
          .isEqualTo(answersFor(read(SCENE, plain)));
    }
  }

  @ParameterizedTest
  @MethodSource("mixtures")
  void aHiddenRowCausesNoErrorWhateverTheBound(String clauses) {
    String withoutLoad = SCENE + " DETACH DELETE l";
    for (long least : List.of(0L, 9L)) {
      Member query = member(clauses + " RETURN DISTINCT 1 AS found", least);

      assertThat(answers(FeatureLevel.NEWEST, NO_LOADS.applyTo(query, Policies.Use.NAMED)))
          .isEqualTo(answersFor(read(withoutLoad, query)));
    }
  }

  private static Member member(String query, long least) {
    Map<String, @Nullable Object> params = new HashMap<>();
    params.put("kind", null);
    params.put("least", least);
    params.put("carrier", "acme");
    params.put("auth.sub", "ann");
    params.put("auth.carrier", "acme");
    params.put(
        "auth.grants",
        List.of(
            Map.of("kind", "region", "scope", "north"),
            Map.of("kind", "load", "scope", Map.of("carrier", "bolt"))));
    Map<String, @Nullable Object> both = new HashMap<>(params);
    params.forEach((name, value) -> both.put(name.replace("auth.", "claim_"), value));
    return new Member(query, both);
  }

  /** The number of rows or the error, from a view, a statement and both kinds of guard. */
  private static List<Object> answers(FeatureLevel level, Member query) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level)) {
      assertThat(graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE)))))
          .isInstanceOf(Committed.class);
      var planner = new Planner(ViewLimits.DEFAULT);
      return List.of(
          summary(new Watched(planner, planner.key(query), graph).catchUp().toMemberResult()),
          summary(graph.apply(2000, Commit.of(new Change.Cypher(query)))),
          summary(graph.apply(3000, new Commit(List.of(new Guard.Some(query)), List.of()))),
          summary(graph.apply(4000, new Commit(List.of(new Guard.None(query)), List.of()))));
    }
  }

  /** What those must be for a number of rows, or for an error. */
  private static List<Object> answersFor(Object read) {
    return switch (read) {
      case Integer rows when rows == 0 -> List.of(0, 0, ErrorCode.GUARD_FAILED, HOLDS);
      case Integer rows -> List.of(rows, rows, HOLDS, ErrorCode.GUARD_FAILED);
      default -> List.of(read, read, read, read);
    };
  }

  private static Object read(String scene, Member query) {
    try (Graph graph = new Graph()) {
      assertThat(graph.apply(1000, Commit.of(new Change.Cypher(new Member(scene)))))
          .isInstanceOf(Committed.class);
      var planner = new Planner(ViewLimits.DEFAULT);
      return summary(Watched.read(planner, planner.key(query), graph.pinNewest()).toMemberResult());
    }
  }

  private static Object summary(Object answer) {
    return switch (answer) {
      case Failure failure -> failure.code();
      case Rows rows -> rows.rows().size();
      case Committed done when !done.results().isEmpty() -> summary(done.results().getFirst());
      case Committed _ -> HOLDS;
      default -> answer;
    };
  }
}
