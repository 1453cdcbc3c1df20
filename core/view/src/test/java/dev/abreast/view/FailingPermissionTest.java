package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A permission that fails rejects its row, in views, guards and writes. Other errors count. */
final class FailingPermissionTest {
  private static final String SCENE =
      """
      CREATE (u:User {id: 'ann', carrier: 7, zero: 0})-[:MEMBER {active: 'yes'}]->(c:Carrier {id: 'acme'}),
        (c)-[:OWNS {zero: 0}]->(l:Load {id: 1, carrier: 'acme', price: 5, km: 0}),
        (l)-[:BARRED]->(:Region {id: 'north'})
      """;
  private static final String GRANT = "g.kind = $kind AND g.scope.carrier = l.carrier";

  /** Each has a permission that fails, beside a filter that only the lower bound passes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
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
            + " AND all(e IN path WHERE size($auth.sub) / e.zero > 0)"
      })
  void noBoundTellsThePriceFromLevelSeven(String clauses) {
    String query = clauses + " RETURN DISTINCT 1 AS found";
    for (long least : List.of(0L, 9L)) {
      assertThat(answers(FeatureLevel.SEVEN, member(query, least)))
          .containsExactly(0, 0, ErrorCode.GUARD_FAILED);
    }
    assertThat(answers(FeatureLevel.SIX, member(query, 0)))
        .containsExactly(0, ErrorCode.QUERY_FAILED, ErrorCode.QUERY_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "MATCH (l:Load) WHERE EXISTS { (l)<-[:OWNS]-({id: $auth.carrier}) WHERE l.price / l.km > $least }"
      })
  void anErrorOnARowThatIsAllowedStillCounts(String clauses) {
    assertThat(answers(FeatureLevel.SEVEN, member(clauses + " RETURN 1 AS found", 0)))
        .containsOnly(ErrorCode.QUERY_FAILED);
  }

  /** The claim in the subquery confines its own rows. Something else has allowed the outer one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "MATCH (:User {id: $auth.sub})-->()-[:OWNS]->(l) WHERE EXISTS { OTHER WHERE k.price > 1 / l.km }"
      })
  void soDoesOneInASubqueryWithAClaim(String clauses) {
    anErrorOnARowThatIsAllowedStillCounts(spelled(clauses));
    Member ofGuard = member(Cypher.strictly(spelled(clauses) + " RETURN l"), 0);
    assertThat(answers(FeatureLevel.SEVEN, ofGuard).getFirst()).isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"OWN OTHER", "OWN , (k:Load {carrier: $auth.carrier})"})
  void soDoesOneOnOneSideOfAJoinWhoseOtherSideHasAFilter(String join) {
    soDoesOneInASubqueryWithAClaim(
        join + " WHERE k.id = l.id AND 1 / k.km > 0 AND l.price > $least");
  }

  private static String spelled(String clauses) {
    return clauses
        .replace("OWN ", "MATCH (l:Load {carrier: $auth.carrier}) ")
        .replace("OTHER", "MATCH (k:Load {carrier: $auth.carrier})");
  }

  /** The code fails, and no row passes the other filter. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "l.price < u.zero AND (l.owner = $auth.sub OR l.code = 1 / $least)",
        "l.price < u.zero AND (l.owner = $auth.sub OR l.code IN $least)",
        "l.price < u.zero AND (l.owner = $auth.sub OR any(k IN [$least] WHERE l.code = 1 / k))",
        "l.price < u.zero WITH l WHERE l.owner = $auth.sub OR (l.code IS NULL AND l.km = 1 / $least)",
        "l.price < $least AND CASE WHEN l.owner = u.id THEN true ELSE l.code = 1 / $least END",
        "l.price < $least AND CASE WHEN l.owner <> u.id THEN l.code = 1 / $least ELSE true END"
      })
  void aParameterThatFailsInAPermissionFailsTheQueryWhateverTheRows(String tests) {
    assertThat(answers(FeatureLevel.SEVEN, member(besideUser(tests) + " RETURN 1", 0)))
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
  void oneThatAnotherTestSparesDoesNot(String permission) {
    String query = besideUser("l.price > u.zero AND (" + permission + ") RETURN 1");
    assertThat(answers(FeatureLevel.SEVEN, member(query, 0)).subList(0, 2)).containsOnly(1);
  }

  @Test
  void aParameterAlsoFailsFirstWhereOnlyTheUsersDataAllowTheRow() {
    String query =
        "MATCH (u:User {id: $auth.sub}) MATCH (l:Load) WHERE l.km = u.zero AND l.price < $least"
            + " AND CASE WHEN l.owner = u.id THEN true ELSE l.code = 1 / $least END RETURN 1";
    assertThat(answers(FeatureLevel.SEVEN, member(query, 0))).containsOnly(ErrorCode.QUERY_FAILED);
  }

  @Test
  void aWriteKeepsItsPlaceBehindSuchAParameter() {
    String statement =
        besideUser("l.price > u.zero AND (l.owner = $auth.sub OR l.km < 9 / $least)")
            + " WITH l WHERE l.km > 0 DETACH DELETE l WITH count(*) AS n MATCH (k:Load) RETURN k";
    try (Graph graph = new Graph()) {
      graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE))));
      assertThat(summary(graph.apply(2000, Commit.of(new Change.Cypher(member(statement, 1))))))
          .isEqualTo(1);
    }
  }

  private static String besideUser(String tests) {
    return spelled("MATCH (u:User {id: $auth.sub}) OWN WHERE " + tests);
  }

  /** The code may be a second way to be allowed, so its error must not tell of the price. */
  @ParameterizedTest
  @ValueSource(longs = {0, 9})
  void anErrorThatTheCallerCausesCountsWhateverTheBound(long least) {
    String query =
        "MATCH (l:Load) WHERE l.price > $least AND l.carrier = $auth.carrier"
            + " AND (l.owner = $auth.sub OR l.code = 1 / ($least - $least)) RETURN 1";
    assertThat(answers(FeatureLevel.SEVEN, member(query, least)))
        .containsOnly(ErrorCode.QUERY_FAILED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 9})
  void soDoesOneBesideATestOfTheUser(long least) {
    for (String carrier : List.of("c.id", "$auth.carrier")) {
      String query =
          "MATCH (u:User {id: $auth.sub})-->(c) MATCH (l:Load {carrier: %s}) WHERE l.price > $least"
                  .formatted(carrier)
              + " AND (l.owner = u.id OR l.code = 1 / ($least - $least)) RETURN 1";
      assertThat(answers(FeatureLevel.SEVEN, member(query, least)))
          .containsOnly(ErrorCode.QUERY_FAILED);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(l.owner = $auth.sub OR $least IN l.price)",
        "(l.zone = d.zone OR l.price * $least / l.km > 0)"
      })
  void aFilterProtectsATestThatIsNoWayInForTheCaller(String test) {
    String query =
        "MATCH (l:Load {carrier: $auth.carrier})-->(d)"
            + " WHERE d.id <> $auth.sub AND l.km > $least AND %s RETURN 1".formatted(test);
    assertThat(answers(FeatureLevel.SEVEN, member(query, 0)))
        .containsExactly(0, 0, ErrorCode.GUARD_FAILED);
  }

  /** Such an error would tell whether a row that the caller may not see passes the bound. */
  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "l.carrier = $auth.carrier AND EXISTS { (u:User {id: $auth.sub}) WHERE 1 / u.zero > 0 }"
      })
  void anErrorInsideAPermissionDoesNotCountForARowThatNothingHasAllowed(String permission) {
    String query = "MATCH (l:Load) WHERE l.price > $least AND (" + permission + ") RETURN 1";
    assertThat(answers(FeatureLevel.SEVEN, member(query, 0)))
        .containsExactly(0, 0, ErrorCode.GUARD_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load) WHERE l.price > $least AND l.carrier IN $auth.sub",
        "MATCH (l:Load) WHERE l.price > $least AND any(g IN $auth.grants WHERE " + GRANT + ")",
        "MATCH (l:Load) WITH l WHERE l.price > $least AND l.carrier IN $auth.sub",
        "MATCH (u:User {id: $auth.sub}), (l:Load) WHERE l.price > $least AND l.carrier IN u.carrier",
        "MATCH (l:Load) WHERE l.price > $least AND ($auth.sub OR l.carrier = $auth.sub)",
        "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price > $least WITH l WHERE l.dept IN $auth.sub",
        "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.price > $least MATCH (l)-->(r) WHERE r.id IN $auth.sub",
        "CALL () { MATCH (l:Nothing) RETURN l UNION MATCH (l:Load {carrier: $auth.carrier})"
            + " WHERE l.price > $least WITH l WHERE l.dept IN $auth.sub RETURN l }",
        "MATCH (:Carrier {id: 'acme'}) (()-[r]->() WHERE r.zero IN $auth.sub)+ (l:Load) WHERE l.price > $least"
      })
  void aGuardThatWantsNoRowRefusesWhateverTheBound(String clauses) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.SEVEN)) {
      assertThat(graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE)))))
          .isInstanceOf(Committed.class);
      for (long least : List.of(0L, 9L)) {
        Guard guard = new Guard.None(member(clauses + " RETURN l", least));
        assertThat(summary(graph.apply(2000, new Commit(List.of(guard), List.of()))))
            .isEqualTo(ErrorCode.GUARD_FAILED);
        Member ofLongGuard = member(Cypher.strictly(clauses + " RETURN l"), least);
        assertThat(answers(FeatureLevel.SEVEN, ofLongGuard).getFirst())
            .isEqualTo(ErrorCode.QUERY_FAILED);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE l.price < $least AND ($auth.sub = 'ann' OR l.carrier IN $auth.sub)",
        "WHERE ($auth.sub = 'bob' AND l.carrier IN $auth.sub) OR l.carrier = $auth.sub",
        "WHERE l.price < $least WITH l WHERE $auth.sub = 'ann' OR l.carrier IN $auth.sub"
      })
  void aClaimThatAnotherTestSparesDoesNotRefuse(String clauses) {
    Member query = member(Cypher.strictly("MATCH (l:Load) " + clauses + " RETURN l"), 0);
    assertThat(answers(FeatureLevel.SEVEN, query).getFirst()).isEqualTo(0);
  }

  /** A verdict that differed by the bound would tell the price of a load that is out of reach. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH ANY SHORTEST (:Carrier {id: 'acme'}) STEPS (l:Load) WHERE l.price > $least",
        "MATCH (:Carrier {id: 'acme'}) STEPS (l:Load) WHERE l.price > $least",
        "MATCH (:Carrier {id: 'acme'}) STEPS (l:Load {price: $least + 5})",
        "MATCH ANY SHORTEST (l:Load {price: $least + 5}) (()<-[r]-() WHERE $auth.sub IN r.zero)+ (:Carrier)"
      })
  void aStepsPermissionRefusesWhateverTheBoundOnAnEnd(String clauses) {
    aGuardThatWantsNoRowRefusesWhateverTheBound(
        clauses.replace("STEPS", "(()-[r:OWNS]->() WHERE $auth.sub IN r.zero)+"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l.carrier = $auth.carrier AND (l.agent = $auth.sub OR l.price / l.km > 1)",
        "(l.price / l.km > 1 AND l.carrier = $auth.carrier) OR $auth.sub = 'root'",
        "l.carrier = $auth.carrier AND (l.public OR l.agent = $auth.sub OR l.price / l.km > 1)",
        "l.price AND (l.public OR l.carrier = $auth.carrier)"
      })
  void aGuardThatWantsNoRowFailsOnlyForARowThatAllItsConditionsAccept(String permission) {
    Map<String, Boolean> fails =
        Map.of(
            "l.km <> 0", false,
            "l.km > $least", false,
            "NOT (l)-[:BARRED]->() AND l.km >= $least", false,
            "l.km >= $least", true);
    fails.forEach((filter, isError) -> {
      String query = "MATCH (l:Load) WHERE %s AND (%s) RETURN l".formatted(filter, permission);
      Object expected = isError ? ErrorCode.QUERY_FAILED : 0;
      for (String text : List.of(query, Cypher.strictly(query))) {
        assertThat(answers(FeatureLevel.SEVEN, member(text, 0)).getFirst())
            .as(text)
            .isEqualTo(expected);
      }
      try (Graph graph = new Graph()) {
        graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE))));
        var guarded = new Commit(List.of(new Guard.None(member(query, 0))), List.of());
        assertThat(graph.apply(2000, guarded) instanceof Failure failure ? failure.code() : 0)
            .as(query)
            .isEqualTo(expected);
      }
    });
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 9})
  void aPermissionThatFailsForbidsItsStep(long least) {
    Member query =
        member(
            "MATCH ANY SHORTEST (:Carrier) (()-[:OWNS]->(l) WHERE l.price > $least"
                + " AND any(g IN $auth.grants WHERE "
                + GRANT
                + "))+ (z) RETURN z",
            least);
    try (Graph graph = new Graph()) {
      graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE))));
      var planner = new Planner(ViewLimits.DEFAULT);
      assertThat(
              summary(
                  Watched.read(planner, planner.key(query), graph.pinNewest()).toMemberResult()))
          .isEqualTo(0);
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
    return new Member(query, params);
  }

  /** The number of rows or the error, from a view, a statement and a guard. */
  private static List<Object> answers(FeatureLevel level, Member query) {
    try (Graph graph = new Graph(GraphOptions.DEFAULT, level)) {
      assertThat(graph.apply(1000, Commit.of(new Change.Cypher(new Member(SCENE)))))
          .isInstanceOf(Committed.class);
      var planner = new Planner(ViewLimits.DEFAULT);
      return List.of(
          summary(new Watched(planner, planner.key(query), graph).catchUp().toMemberResult()),
          summary(graph.apply(2000, Commit.of(new Change.Cypher(query)))),
          summary(graph.apply(3000, new Commit(List.of(new Guard.Some(query)), List.of()))));
    }
  }

  private static Object summary(Object answer) {
    return switch (answer) {
      case Failure failure -> failure.code();
      case Rows rows -> rows.rows().size();
      case Committed done when !done.results().isEmpty() -> summary(done.results().getFirst());
      default -> answer;
    };
  }
}
